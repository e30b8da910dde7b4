// How far a vehicle can have taken a device before its ranges show it.
#pragma once

#include "neighbourhood/bound/term.h"

namespace canopy::neighbourhood {

// The most that a ride which the layout has not followed can add to the lever.
double unseen_ride_m(const Problem& problem);

}  // namespace canopy::neighbourhood
