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
  bool is_ranged = true;
};

class RepeaterWatch {
 public:
  // `devices` counts this one and its neighbours.
  void observe(std::span<const Receiver> receivers, std::size_t devices);

  // Those who were last seen to share one signal. Only their signals' parting again takes them off.
  std::span<const DeviceId> under() const { return under_; }
  // Whether nearly all signals agree, and the ranges have yet to show whether their devices do.
  bool is_undecided() const { return is_undecided_; }
  // Whether this epoch's signals put a device well away from those who are under the repeater.
  bool is_clear(DeviceId device) const;

 private:
  void search(std::span<const Receiver> ranged);

  std::vector<Receiver> receivers_;
  std::vector<DeviceId> under_;
  bool is_undecided_ = false;
  int epochs_ = 0;  // in which there were enough receivers to tell
};

}  // namespace canopy::integrity
