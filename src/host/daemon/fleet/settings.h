// Where and how a device reports its health to its operator.
#pragma once

#include <string>

namespace canopy::daemon {

inline constexpr std::string_view kVenueFromBulletin = "auto";

struct PushSettings {
  // Shows a fleet's good fixes and waits in one Prometheus. It is off because it needs the operator's server,
  // which sees each device's network address. Set it where riders have agreed to that. See
  // journal/system/fleet-health.md.
  std::string url;
  // A name, or kVenueFromBulletin. Without it nothing tells where the device is.
  std::string venue;
  double period_s = 300;
};

// Throws InputError.
void check(const PushSettings& settings);

}  // namespace canopy::daemon
