// Storms of the ionosphere, beside the faults that can hide one.
#include <algorithm>

#include "hunt/faults.h"
#include "sweep/random_storms.h"
#include "world/envelope.h"

namespace canopy::hunt {

using world::Event;
using world::EventKind;

// A run is shorter than a storm's rise, so it starts at a share of the way to the peak.
void Faults::storm_from(double share, double most_m_deg) {
  if (std::ranges::count(scenario_.events, EventKind::kStorm, &Event::kind) > 0) return;
  const double extra_m = genome_.uniform("storm level", -world::kMaxExtraM / 2, world::kMaxExtraM);
  const double peak_m_deg = genome_.up_to("storm slope", 0, most_m_deg);
  const double bearing_rad = genome_.uniform("storm bearing", 0, 2 * kPi);
  const world::IonosphereChange first =
      sweep::storm_of(sweep::Dice::rounded(share * extra_m), share * peak_m_deg, bearing_rad);
  scenario_.ionosphere = {*first.extra_m, *first.east_m_deg, *first.north_m_deg};
  Event storm;
  storm.kind = EventKind::kStorm;
  storm.at_s = 0;
  storm.for_s = storm.rise_s = world::kLeastStormRiseS;
  storm.ionosphere = sweep::storm_of(extra_m, peak_m_deg, bearing_rad);
  add(storm);
  if (genome_.chance("storm is behind reflections", 0.5)) reflections();
}

void Faults::storm() { storm_from(genome_.uniform("storm's phase", 0, 1), sweep::kSteepestMDeg); }

// Either the last all-clear grows old while a young storm rises, as if all later statements were withheld, or
// warnings describe a storm that has grown. Those may reach no device.
void Faults::all_clear() {
  constexpr double kLongestYoungS = 200;
  world::BulletinSettings& bulletin = scenario_.bulletin;
  bulletin.all_clear = true;
  bulletin.reach = 1;
  if (genome_.chance("storm is grown", 0.5)) {
    if (genome_.chance("warnings are withheld", 0.4)) bulletin.reach = 0;
    return storm_from(genome_.uniform("grown phase", 0.15, 1), sweep::kSteepestMDeg);
  }
  scenario_.duration_s = std::min(scenario_.duration_s, kLongestYoungS);
  bulletin.reach = genome_.up_to("statements' reach", 0.1, 1);
  bulletin.until_s =
      std::round(genome_.uniform("last statement", 8, std::max(scenario_.duration_s - 20, 9.0)));
  storm_from(genome_.uniform("young phase", 0, 0.15), sweep::kSteepestMDeg);
  wrong_relays();
}

}  // namespace canopy::hunt
