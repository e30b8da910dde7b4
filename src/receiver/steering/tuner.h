// A search finds one frequency, which is the sum of the oscillator's error and the tuner's offset. These tell
// the two apart.
#pragma once

#include "steering/tracker.h"

namespace canopy::device {

// Gives the tuner all of a frequency that the oscillator cannot have.
Reference split_by_limit(Reference found, const hal::Assistance& assistance);

}  // namespace canopy::device
