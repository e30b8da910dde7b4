// Finds the constant that a ranging driver gives for an exchange that failed. A measured distance scatters,
// and differs from peer to peer.
#pragma once

#include <deque>

#include "hal/hardware.h"

namespace canopy::relative_nav {

class FailureValue {
 public:
  // True if this result shows which the constant is. Earlier ones with its distance have then failed too.
  bool note(const hal::RangingResult& result);
  // Whether the distance is that constant, or may be and its peer's last distance does not bear it out.
  bool is_in(const hal::RangingResult& result) const;

 private:
  bool looks_constant(DeviceId peer, double distance_m) const;
  bool shows_coarse_steps() const;
  bool is_borne_out(DeviceId peer, double distance_m) const;

  std::deque<std::pair<DeviceId, double>> distances_m_;
  std::optional<double> value_m_;
};

}  // namespace canopy::relative_nav
