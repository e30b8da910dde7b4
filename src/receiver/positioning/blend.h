// Weighs the own grid's position against the pool's.
#pragma once

#include "fusion/accuracy.h"
#include "integrity/protection_level.h"

namespace canopy::device {

struct Blend {
  double pool_weight = 0;  // from 0 for the own grid's position to 1 for the pool's
  ErrorModel model;        // of the blended position
};

// The weight that gives the least expected horizontal error, for positions that lie `apart_m` from one
// another. `geometry` is what the bound allows for the step from the pool to this device.
Blend blend(const ErrorModel& own, const ErrorModel& pool, const integrity::Allowance& geometry,
            double apart_m, bool own_signal_is_doubted);

}  // namespace canopy::device
