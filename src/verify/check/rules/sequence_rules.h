// The figures and promises that depend on the sequence of one device's seconds.
#pragma once

#include "check/rules/device_history.h"

namespace canopy::check {

void check_sequence(DeviceId device, const Seconds& seconds, const RunInfo& run, Tally& tally);

// Whether any of the window that begins `since_start_s` into the run lies in the event.
inline bool lasts_at(const EventInfo& event, double since_start_s) {
  return since_start_s + 1 > event.at_s && since_start_s < event.at_s + event.for_s;
}

// The event's devices are sorted.
bool drew(const EventInfo& event, DeviceId device);

}  // namespace canopy::check
