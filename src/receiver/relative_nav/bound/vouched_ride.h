// How far a ride can have taken a device that has no window of its own. A longer ride than its tie to a peer
// allows has taken that peer along, and then shows in the peer's window. docs/derivations.md has the
// argument.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// `reaches_m` has what each peer's own window leaves open, if it has said, and `by_signal_m` is as in
// UnseenRide. The result is infinite if too few peers vouch.
double vouched_ride_m(const Problem& problem, const BySlot<std::optional<double>>& reaches_m,
                      double by_signal_m, const Effort& effort);

}  // namespace canopy::relative_nav
