// What a device that is short of CPU leaves undone in an epoch. docs/architecture.md has the order.
#pragma once

#include <optional>

namespace canopy::device {

struct Shedding {
  bool searches = false;
  bool fine_bounds = false;  // a bound for each count of wrong peers, and long searches for rides
  bool signal = false;       // of the start of its window
  std::optional<std::size_t> most_peers{};
  bool own_part = false;  // the signal after the part that its peers get
};

}  // namespace canopy::device
