// The error that relative geometry adds to a pooled fix, term by term. docs/geometry.md derives them.
#pragma once

#include "neighbourhood/orientation.h"

namespace canopy::neighbourhood {

// A fix is travel - sum(weight * offset), so its geometric part is the way from the weighted middle of the
// pool to this device.
struct Pool {
  BySlot<double> weights{};
  double stranger_weight = 0;  // of devices that are in no slot
  double travel_s = 0;
  double walked_m = 0;  // by this device, in that time
};

GeometryError budget_error(const Pool& pool, const Shape& shape, const Bearing& bearing);

}  // namespace canopy::neighbourhood
