// How far a vehicle can have parted the devices before their ranges show it. docs/geometry-bound.md derives
// it.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// The most that a ride which the layout has not followed adds to the lever, whichever devices ride. The ride
// may go on until `until_s` past the solved instant.
double unseen_ride_m(const Problem& problem, double until_s);

}  // namespace canopy::relative_nav
