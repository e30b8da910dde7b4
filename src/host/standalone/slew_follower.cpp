#include "standalone/slew_follower.h"

#include <algorithm>
#include <cstdlib>

#include "frontend/slew_filter.h"

namespace canopy::standalone {
namespace {

constexpr std::int64_t kWindowNs = 2 * kNsPerSecond;
// Of a window's earliest arrival.
constexpr std::int64_t kJitterNs = 4 * kNsPerMs;
// Several times the error of a reading of the slew.
constexpr std::int64_t kLeastJudgedNs = kNsPerMs / 2;

}  // namespace

void SlewFollower::arrive(std::int64_t host_ns, std::int64_t slewed_ns) {
  compare_clocks(host_ns, slewed_ns);
  const std::int64_t slew_ns = slewed_ns - judged_slew_ns_;
  if (std::abs(slew_ns) < kLeastJudgedNs) return;
  if (is_hardware_steady_ && frontend::is_fast_slew(slew_ns, host_ns - judged_at_ns_))
    followed_ns_ += slew_ns;
  judged_at_ns_ = host_ns;
  judged_slew_ns_ = slewed_ns;
}

void SlewFollower::compare_clocks(std::int64_t host_ns, std::int64_t slewed_ns) {
  const std::int64_t origin_ns = host_ns - frames_ * kNsPerMs;
  const Window fresh{host_ns, origin_ns, origin_ns - slewed_ns};
  if (frames_++ == 0) window_ = fresh;
  window_.origin_ns = std::min(window_.origin_ns, fresh.origin_ns);
  window_.raw_origin_ns = std::min(window_.raw_origin_ns, fresh.raw_origin_ns);
  if (host_ns - window_.start_ns < kWindowNs) return;
  if (last_window_) {
    is_hardware_steady_ = std::abs(window_.raw_origin_ns - last_window_->raw_origin_ns) <=
                          std::abs(window_.origin_ns - last_window_->origin_ns) + kJitterNs;
  }
  last_window_ = window_;
  window_ = fresh;
}

}  // namespace canopy::standalone
