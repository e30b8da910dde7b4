// A search finds one frequency, which is the sum of the oscillator's error and the tuner's offset. These tell
// the two apart.
#pragma once

#include "steering/tracker.h"

namespace canopy::device {

// Gives the tuner all of a frequency that the oscillator cannot have.
Reference split_by_limit(Reference found, const hal::Assistance& assistance);
// For a find of the signal that was `expected` by a find of the epoch before. If its code has run from its
// carrier by more than noise would, the tuner is off by this much more. Otherwise it is zero.
double run_hz(const Reference& found, const Reference& expected);
// Gives the tuner that much, for a second find of the tracker's signal.
Reference split_by_run(Reference found, const Tracker& tracker);

}  // namespace canopy::device
