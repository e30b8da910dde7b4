#include "standalone/arrival_clock.h"

#include <algorithm>
#include <utility>

#include "frontend/time_keeper.h"

namespace canopy::standalone {
namespace {

// Less than this over a whole window is jitter or drift.
constexpr std::int64_t kLeastLossNs = 20 * kNsPerMs;
// A delay that falls by this much in half a window is a backlog that drains, and not jitter.
constexpr std::int64_t kLeastDrainNs = 10 * kNsPerMs;
constexpr std::int64_t kLongestBufferNs = 700 * kNsPerMs;
// The earliest origin of this many windows is good to about a millisecond, and 100 ppm adds under one more.
constexpr std::ptrdiff_t kSlipWindows = 3;
constexpr std::int64_t kLeastSlipNs = 3 * kNsPerMs;
// Several buffers of a radio, so that one of them is usually prompt, and a small part of a window.
constexpr std::int64_t kLatestFrames = 256;

}  // namespace

std::int64_t ArrivalClock::arrive(std::int64_t host_ns, std::int64_t slewed_ns) {
  slew_.arrive(host_ns, slewed_ns);
  host_ns -= slew_.followed_ns();
  slewed_ns -= slew_.followed_ns();
  if (next_ == 0) {
    origin_ns_ = host_ns - kNsPerMs;
    slews_ns_.fill(slewed_ns);
  }
  // After a stall, what waited in buffers gets a whole window to catch up before it counts as lost.
  const std::int64_t gap_ns = host_ns - std::exchange(last_ns_, host_ns);
  const bool restarts = next_ == 0 || is_stall(gap_ns);
  const std::int64_t delay_ns = host_ns - origin_ns_ - (next_ + 1) * kNsPerMs;
  if (restarts) window_start_ns_ = host_ns;
  least_delay_ns_ = std::max<std::int64_t>(restarts ? delay_ns : std::min(least_delay_ns_, delay_ns), 0);
  if (delay_ns < 0) {
    origin_ns_ += delay_ns;
    gained_ns_ -= delay_ns;
  }
  if (host_ns - window_start_ns_ <= kWindowNs / 2) early_delay_ns_ = least_delay_ns_;
  if (host_ns - window_start_ns_ >= kWindowNs) end_window(host_ns, slewed_ns);
  if (gained_ns_ > frontend::kMostBacklogNs) {
    throw InputError(
        "samples arrive faster than real time: --rate or --format is wrong, or this is a recording, which "
        "needs "
        "--time");
  }
  note_overdue(host_ns, slewed_ns);
  return next_++;
}

// A radio's buffers may come as far apart, but then they do so each time.
bool ArrivalClock::is_stall(std::int64_t gap_ns) {
  const std::int64_t usual_ns = std::ranges::max(longest_gaps_ns_);
  if (gap_ns <= kLongestBufferNs) longest_gaps_ns_[0] = std::max(longest_gaps_ns_[0], gap_ns);
  return gap_ns > std::max(kWindowNs / 4, usual_ns + usual_ns / 4);
}

void ArrivalClock::note_overdue(std::int64_t host_ns, std::int64_t slewed_ns) {
  const std::int64_t implied_ns = host_ns - (next_ + 1) * kNsPerMs;
  while (!latest_origins_.empty() && latest_origins_.back().first >= implied_ns) latest_origins_.pop_back();
  latest_origins_.emplace_back(implied_ns, next_);
  while (latest_origins_.front().second <= next_ - kLatestFrames) latest_origins_.pop_front();
  const std::int64_t overdue_ns =
      latest_origins_.front().first - origin_ns_ - std::max<std::int64_t>(slewed_ns - slews_ns_[1], 0);
  overdue_ms_ = overdue_ns >= kLeastLossNs ? overdue_ns / kNsPerMs : 0;
}

// The hardware's clock may be the wrong one of the two, so a slew only ever excuses the samples.
void ArrivalClock::end_window(std::int64_t host_ns, std::int64_t slewed_ns) {
  const bool is_draining = early_delay_ns_ - least_delay_ns_ >= kLeastDrainNs;
  // A window's least delay is from its start, so it holds the slew of the window before.
  const std::int64_t excused_ns = std::clamp<std::int64_t>(slewed_ns - slews_ns_[1], 0, least_delay_ns_);
  origin_ns_ += excused_ns;
  excused_ns_ += excused_ns;
  least_delay_ns_ -= excused_ns;
  gained_ns_ += std::min<std::int64_t>(slewed_ns - slews_ns_[0], 0);
  slews_ns_ = {slewed_ns, slews_ns_[0]};
  if (!is_draining && least_delay_ns_ >= kLeastLossNs) {
    next_ += least_delay_ns_ / kNsPerMs;
  } else if (!is_draining) {
    origin_ns_ += least_delay_ns_;
  }
  count_slip();
  // What was taken for lost may yet come, and a fast oscillator gains without end.
  gained_ns_ -= is_draining ? 0 : least_delay_ns_;
  gained_ns_ -= std::clamp<std::int64_t>(gained_ns_, 0, frontend::kMostGainNs * (kWindowNs / kNsPerSecond));
  longest_gaps_ns_ = {0, longest_gaps_ns_[0]};
  window_start_ns_ = host_ns;
  least_delay_ns_ = std::numeric_limits<std::int64_t>::max();
}

void ArrivalClock::count_slip() {
  origins_ns_.push_back(origin_ns_ - excused_ns_);
  if (std::ssize(origins_ns_) < 2 * kSlipWindows) return;
  const auto middle = origins_ns_.begin() + kSlipWindows;
  const std::int64_t slip_ns =
      *std::min_element(middle, origins_ns_.end()) - *std::min_element(origins_ns_.begin(), middle);
  const bool slipped = slip_ns >= kLeastSlipNs;
  if (slipped) slipped_ms_ += (slip_ns + kNsPerMs / 2) / kNsPerMs;
  origins_ns_.erase(origins_ns_.begin(), slipped ? middle : origins_ns_.begin() + 1);
}

}  // namespace canopy::standalone
