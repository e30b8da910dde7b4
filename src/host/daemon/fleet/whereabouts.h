// Which of its bulletin's venues a device is in.
#pragma once

#include "bulletin/venues.h"
#include "hal/hardware.h"

namespace canopy::daemon {

// The latest output that had a position, in its fix or its estimate.
struct LastPlace {
  gnss::Geodetic position;
  std::int64_t boottime_ns = 0;
};

// The smallest venue that holds the device, or kOutside. A recent place counts, or else a narrow assistance.
std::string_view venue_of(const bulletin::Venues& venues, const std::optional<LastPlace>& last,
                          const std::optional<hal::Assistance>& assistance, std::int64_t boottime_ns);

}  // namespace canopy::daemon
