// How far a vehicle can have taken a device before its ranges show it.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// The most that a ride which the layout has not followed can add to the lever.
double unseen_ride_m(const Problem& problem);

}  // namespace canopy::relative_nav
