// Says how much of a fast slew of the host's clock to take out of the samples' arrivals at once. A time
// service may instead be making up for a wrong hardware clock, so the samples say which clock is steady.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::standalone {

class SlewFollower {
 public:
  // The next frame has arrived. The arguments are ArrivalClock's.
  void arrive(std::int64_t host_ns, std::int64_t slewed_ns);
  // Since the first frame.
  std::int64_t followed_ns() const { return followed_ns_; }

 private:
  // The earliest origin that the arrivals of some seconds imply, on the host's clock and on the hardware's.
  struct Window {
    std::int64_t start_ns = 0;
    std::int64_t origin_ns = 0;
    std::int64_t raw_origin_ns = 0;
  };

  void compare_clocks(std::int64_t host_ns, std::int64_t slewed_ns);

  std::int64_t frames_ = 0;
  Window window_;
  std::optional<Window> last_window_;
  bool is_hardware_steady_ = false;
  std::int64_t judged_at_ns_ = 0;
  std::int64_t judged_slew_ns_ = 0;
  std::int64_t followed_ns_ = 0;
};

}  // namespace canopy::standalone
