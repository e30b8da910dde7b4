// The rough position that a driver gives among its sensor lines, as from a cell or an access point.
#pragma once

#include "hal/hardware.h"

namespace canopy::standalone {

struct RoughPosition {
  LocalNs at = 0;  // negative if it is from before the first sample
  double lat_deg = 0;
  double lon_deg = 0;
  std::optional<double> height_m{};
  double limit_m = 0;  // on its error at that instant
};

// `constant` is the assistance by the settings. The result has the reading's place, and a limit that covers
// any ride since the reading. It never claims to follow the device, because such a place stays behind in a
// tunnel and then jumps.
hal::Assistance with_position(hal::Assistance constant, const std::optional<RoughPosition>& reading);

}  // namespace canopy::standalone
