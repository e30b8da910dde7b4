// Decides which devices have changed, given which new measurements disagree with what was expected.
#pragma once

#include "relative_nav/measurements/slots.h"

namespace canopy::relative_nav {

struct Check {
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  bool failed = false;
  LocalNs at = 0;
};

struct Change {
  int slot = 0;
  LocalNs first_failed_at = 0;
};

// Blames the device with the most failures, sets its checks aside, and goes on while some device has at least
// `least_failures`, making up `least_share` of its checks. Of equals, this device is blamed last.
std::vector<Change> find_changes(std::span<const Check> checks, int least_failures, double least_share);

}  // namespace canopy::relative_nav
