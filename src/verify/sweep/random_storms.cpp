#include "sweep/random_storms.h"

#include <algorithm>

#include "world/envelope.h"

namespace canopy::sweep {

world::IonosphereChange storm_of(double extra_m, double slope_m_deg, double bearing_rad) {
  const auto part = [&](double share) {
    return std::clamp(Dice::rounded(slope_m_deg * share), -world::kMaxSlopeMDeg, world::kMaxSlopeMDeg);
  };
  return {extra_m, part(std::sin(bearing_rad)), part(std::cos(bearing_rad))};
}

void draw_storm(Dice& dice, world::Event& event) {
  const double extra_m = dice.uniform(-10, world::kMaxExtraM);
  const double slope_m_deg = dice.uniform(0, kSteepestMDeg);
  event.ionosphere = storm_of(extra_m, slope_m_deg, dice.uniform(0, 2 * kPi));
  event.rise_s = dice.chance(0.7) ? world::kLeastStormRiseS : dice.scale(world::kLeastStormRiseS, 3000);
  event.for_s = dice.scale(20, 1000);
  event.share = 1;
  event.venue.clear();
}

}  // namespace canopy::sweep
