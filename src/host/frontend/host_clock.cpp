#include "frontend/host_clock.h"

#include <algorithm>

namespace canopy::frontend {
namespace {

// One is kept for each second. Older ones are merged, which can only bring a deadline forward.
constexpr std::size_t kMostFormers = 128;
// A second of GPS time on a host's clock that is 100 ppm slow.
constexpr std::int64_t kShortestSecondNs = kNsPerSecond - 100'000;
constexpr Epoch kMostCountedEpochs = 3600;

}  // namespace

void HostClock::follow(const ClockReading& clock, std::int64_t host_ns) {
  if (clock_) {
    remember(std::max({latest_, extrapolated(host_ns), formers_.empty() ? 0 : formers_.back().until}));
    behind_ns_ += clock.monotonic_ns - clock_->monotonic_ns_at(clock.local);
  }
  clock_ = clock;
}

void HostClock::remember(LocalNs until) {
  while (!formers_.empty() && formers_.back().behind_ns >= behind_ns_) formers_.pop_back();
  if (!formers_.empty() && formers_.back().until / kNsPerSecond == until / kNsPerSecond) {
    formers_.back().until = until;
  } else {
    formers_.push_back({until, behind_ns_});
  }
  if (formers_.size() > kMostFormers) {
    formers_[1].behind_ns = formers_[0].behind_ns;
    formers_.pop_front();
  }
}

LocalNs HostClock::local(std::int64_t host_ns) { return latest_ = std::max(latest_, extrapolated(host_ns)); }

LocalNs HostClock::extrapolated(std::int64_t host_ns) const {
  const ClockReading clock = clock_.value_or(ClockReading{});
  const std::int64_t elapsed_ns = host_ns - clock.monotonic_ns;
  const LocalNs gained_ns = std::llround(static_cast<double>(elapsed_ns) * clock.rate_ppm * 1e-6);
  return clock.local + elapsed_ns + gained_ns;
}

std::int64_t HostClock::deadline_ns(const hal::Output& output, LocalNs due) {
  const std::int64_t stated_ns = host_time_ns(due);
  while (!formers_.empty() && formers_.front().until < output.time_shown_at) formers_.pop_front();
  std::int64_t safe_ns = stated_ns;
  if (!formers_.empty()) safe_ns -= std::max<std::int64_t>(behind_ns_ - formers_.front().behind_ns, 0);
  // True deadlines are a second apart, so a safe deadline gives a safe one for each later epoch. A device
  // that has allowed for the jump itself therefore does not pay for it twice.
  if (last_ && output.epoch >= last_->epoch && output.epoch - last_->epoch <= kMostCountedEpochs)
    safe_ns =
        std::clamp(last_->host_ns + (output.epoch - last_->epoch) * kShortestSecondNs, safe_ns, stated_ns);
  last_ = {output.epoch, safe_ns};
  return safe_ns;
}

}  // namespace canopy::frontend
