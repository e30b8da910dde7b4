// What a device's processor affords in one epoch.
#pragma once

#include "device/shedding.h"

namespace canopy::device {

struct Budget {
  Shedding shedding{};
  // It has lately been behind for any reason, so that its steps may come very late.
  bool is_short = false;
  // Its own computing has lately been too slow, so that its whole timetable may move earlier.
  bool is_hurried = false;
  // By which its answers have lately been late, without the waits for a crowded core.
  double lateness_s = 0;

  // The answers of the devices that share a core are spread over a span that ends at the usual time.
  struct Slot {
    double span_s = 0;
    double place = 1;              // from 0 for the first answer to 1 for the last
    double usual_span_s = span_s;  // over the last ten seconds or so
  };
  // Nothing if the device has a core whenever it wants one.
  std::optional<Slot> slot{};
};

}  // namespace canopy::device
