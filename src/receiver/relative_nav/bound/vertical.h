// The error that the peers' relative heights add to a fix.
#pragma once

#include "relative_nav/bound/geometry_error.h"
#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// It holds however many barometers are wrong, and by whatever amounts.
Term bound_height(const Weights& weights, const LayoutTracker& tracker,
                  const BySlot<std::optional<double>>& heights_m);

}  // namespace canopy::relative_nav
