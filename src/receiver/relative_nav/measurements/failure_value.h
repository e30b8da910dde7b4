// Finds the constant that a ranging driver gives for an exchange that failed. A measured distance scatters,
// and differs from peer to peer.
#pragma once

#include <deque>

#include "hal/hardware.h"

namespace canopy::relative_nav {

class FailureValue {
 public:
  void note(const hal::RangingResult& result);
  bool is_in(const hal::RangingResult& result) const { return value_m_ && result.distance_m == value_m_; }

 private:
  std::deque<std::pair<DeviceId, double>> distances_m_;
  std::optional<double> value_m_;
};

}  // namespace canopy::relative_nav
