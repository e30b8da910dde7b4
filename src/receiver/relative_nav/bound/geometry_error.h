// The error that the relative geometry adds to a fix. docs/geometry-bound.md derives it.
#pragma once

#include "relative_nav/orientation.h"

namespace canopy::relative_nav {

// The shares of one fix.
struct Weights {
  BySlot<double> peers{};
  double strangers = 0;  // devices that hold no slot
  double travel_s = 0;   // from the solved instant to the fix's
  double walked_m = 0;   // by this device in that time
};

GeometryError bound_geometry(const Weights& weights, const Faults& faults, const LayoutTracker& tracker,
                             const Orientation& orientation, const BySlot<std::optional<double>>& heights_m);

}  // namespace canopy::relative_nav
