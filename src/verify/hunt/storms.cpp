// Storms of the ionosphere, beside the faults that can hide one.
#include <algorithm>

#include "hunt/faults.h"
#include "sweep/random_storms.h"
#include "world/envelope.h"

namespace canopy::hunt {

using world::Event;
using world::EventKind;

// A run is shorter than a storm's rise, so it starts at a drawn share of the way to the peak.
void Faults::storm_up_to(double slope_m_deg) {
  if (std::ranges::count(scenario_.events, EventKind::kStorm, &Event::kind) > 0) return;
  const double extra_m = genome_.uniform("storm level", -10, world::kMaxExtraM);
  const double peak_m_deg = genome_.up_to("storm slope", 0, slope_m_deg);
  const double bearing_rad = genome_.uniform("storm bearing", 0, 2 * kPi);
  const double share = genome_.chance("storm is young", 0.5) ? genome_.uniform("storm's first phase", 0, 0.2)
                                                             : genome_.uniform("storm's later phase", 0.2, 1);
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

void Faults::storm() { storm_up_to(sweep::kSteepestUnwarnedMDeg); }

}  // namespace canopy::hunt
