// A pool's grids are moved to this device's height by the barometers. Where those are missing or in doubt,
// the pool's signal gives the pool's height, and says less about this device's.
#pragma once

#include "positioning/fix.h"

namespace canopy::device {

// Whether the rise from the pool to this device is less sure than two venues' barometers make it.
bool is_rise_in_doubt(const Setting& setting, const Sums& sums);

// The height of the fix over the reference. `sum` is the one of `sums` that has the larger weight in it.
double up_m(const Setting& setting, const Sums& sums, const Sum& sum);

// The error that 95% of such heights stay within, however wrong the barometers are.
double height95_by_signals_m(const Setting& setting, const Sums& sums, const Sum& sum);

}  // namespace canopy::device
