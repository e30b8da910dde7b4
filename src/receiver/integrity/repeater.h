// A repeater gives all who are under it the signal of one antenna. However many they are, it shows as devices
// whose signals agree on a place while their ranges keep them apart.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::integrity {

// A device whose own grid is strong enough to place it.
struct Receiver {
  DeviceId device = 0;
  Vec2 by_signal_m = Vec2::Zero();
  Vec2 by_ranges_m = Vec2::Zero();  // with any origin, rotation and mirror image
};

class RepeaterWatch {
 public:
  void observe(std::span<const Receiver> receivers);

  // Those who were last seen to share one signal. Only their signals' parting again takes them off.
  std::span<const DeviceId> under() const { return under_; }

 private:
  std::vector<DeviceId> under_;
};

}  // namespace canopy::integrity
