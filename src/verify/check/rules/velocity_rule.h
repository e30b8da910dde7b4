// Holds a stated velocity against the truth.
#pragma once

#include "check/rules/device_history.h"

namespace canopy::check {

// For a covered fix. `seconds` has the truth of its window and of those before.
void check_velocity(const OutputLine& fix, const Seconds& seconds, const RunInfo& run, Tally& tally);

}  // namespace canopy::check
