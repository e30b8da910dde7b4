// How far a level ride can have parted devices whose accelerometers are calm. docs/derivations.md derives it.
#pragma once

#include "relative_nav/bound/doubts.h"
#include "relative_nav/layout/steadiness.h"

namespace canopy::relative_nav {

// As UnseenRide. A reach is infinite where the accelerometers show nothing.
struct CalmRide {
  double by_fix_m = INFINITY;
  double by_signal_m = INFINITY;
  std::optional<BySlot<float>> parted_m;  // for Steadiness::note()
};

// With no tie, a ride parts by `untied_m`.
CalmRide calm_ride(const Problem& problem, Doubts doubts, const Steadiness& steadiness, double untied_m,
                   const Effort& effort);

}  // namespace canopy::relative_nav
