// The promises that one output line can break by itself.
#pragma once

#include "check/tally.h"

namespace canopy::check {

// A breach by a device in an epoch.
void breach_at(Tally& tally, std::string_view promise, DeviceId device, Epoch epoch, std::string_view what);

void check_line(const OutputLine& line, const RunInfo& run, Tally& tally);

}  // namespace canopy::check
