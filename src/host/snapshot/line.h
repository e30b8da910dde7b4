// A snapshot's fix as a device would state it: for a whole second of GPS time.
#pragma once

#include "hal/output.h"
#include "snapshot/fit.h"

namespace canopy::snapshot {

// What a fit says of its snapshot's middle. Its satellites are as they were recorded, at the first sample.
hal::Fix fix_as_recorded(const Fit& fit, std::span<const Measurement> found);

// The same for the end of `epoch`, with the receiver's clock taken out of its satellites. The bounds grow by
// as far as the receiver can have gone in between.
hal::Fix fix_of_epoch(const View& view, const Fit& fit, std::span<const Measurement> found, Epoch epoch);

}  // namespace canopy::snapshot
