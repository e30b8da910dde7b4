// The promises that one output line can break by itself.
#pragma once

#include "check/tally.h"

namespace canopy::check {

// A breach by a device in an epoch.
void breach_at(Tally& tally, std::string_view promise, DeviceId device, Epoch epoch, std::string_view what);

void check_line(const OutputLine& line, const RunInfo& run, Tally& tally);
// `wrong_time` says that an event has made the device's assistance time wrong.
void check_timing(const OutputLine& line, bool wrong_time, Tally& tally);

}  // namespace canopy::check
