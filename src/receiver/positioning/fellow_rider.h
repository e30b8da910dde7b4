// Whether this device moves as its pool does, by its own carriers. A layout takes many seconds to follow a
// train that starts gently, and until then has all its devices at one velocity.
#pragma once

#include "positioning/sum.h"

namespace canopy::device {

// The log odds of the own grid for the pool's velocity, against any that a fix may not state in its place.
double fellow_rider_log_odds(const Contribution& own, const Sum& pool, const Sky& sky);

}  // namespace canopy::device
