#include "integrity/anchor_speed.h"

#include <utility>

namespace canopy::integrity {
namespace {

// Over a longer time, the accelerometer's errors add more speed than the longer baseline takes away.
constexpr double kLongestBaselineS = 7;

}  // namespace

void AnchorSpeed::feel(Epoch epoch, const FeltRide& felt) {
  if (std::exchange(epoch_, epoch) != epoch - 1 || felt.until_s < 1) places_.clear();
  most_m_s_ = kFastestMS;
  for (const auto& [place, age_s, bend_m] : places_) {
    const Earlier& last = places_.back();
    if (last.age_s > 0 || age_s == 0) break;
    const double way_m = horizontal_m(place.ecef, last.place.ecef) + place.level_m + last.place.level_m;
    most_m_s_ = std::min(most_m_s_, (way_m + bend_m) / age_s + felt.change_m_s);
  }
  for (Earlier& earlier : places_) earlier.bend_m += ++earlier.age_s * felt.change_m_s;
  std::erase_if(places_, [](const Earlier& earlier) { return earlier.age_s > kLongestBaselineS; });
}

}  // namespace canopy::integrity
