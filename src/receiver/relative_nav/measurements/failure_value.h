// Finds the constant that a ranging driver gives for an exchange that failed. A measured distance scatters,
// and differs from peer to peer.
#pragma once

#include <deque>

#include "hal/hardware.h"

namespace canopy::relative_nav {

class FailureValue {
 public:
  // True if this result shows that its distance is such a constant. Earlier ones with its distance have then
  // failed too.
  bool note(const hal::RangingResult& result);
  // Whether the distance is that constant, or may be and its peer's last distance does not bear it out.
  bool is_in(const hal::RangingResult& result) const;

 private:
  // What is known of one distance to one peer. Its exact repeats inherit that.
  enum class Verdict : std::uint8_t { kOpen, kBorneOut, kFailed };
  struct Kept {
    DeviceId peer;
    double distance_m;
    Verdict verdict;
  };

  Verdict judge(DeviceId peer, double distance_m) const;
  bool is_common(double latest_m) const;
  bool looks_constant(DeviceId peer, double distance_m) const;
  bool shows_coarse_steps() const;
  bool is_borne_out(DeviceId peer, double distance_m) const;

  std::deque<Kept> distances_m_;
  bool has_fine_steps_ = false;
  std::optional<double> value_m_;
};

}  // namespace canopy::relative_nav
