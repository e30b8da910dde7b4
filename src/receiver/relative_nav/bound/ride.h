// How far a vehicle can have parted the devices before their ranges show it. docs/geometry-bound.md derives
// it.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// The most that a ride which the layout has not followed adds to the lever, whichever devices ride.
struct UnseenRide {
  double by_fix_m;
  double by_signal_m;  // if it does not go on after the devices took their signal
};

UnseenRide unseen_ride(const Problem& problem);

}  // namespace canopy::relative_nav
