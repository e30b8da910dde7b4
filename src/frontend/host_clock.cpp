#include "frontend/host_clock.h"

#include <algorithm>

namespace canopy::frontend {
namespace {

constexpr std::int64_t kLeastJumpNs = kNsPerMs;
// Long enough for the device to lose its old time, or find the new one, in the weakest signal.
constexpr std::int64_t kJumpDoubtedNs = 60 * kNsPerSecond;
constexpr std::size_t kMostFormers = 16;
// A second of GPS time on a host's clock that is 100 ppm slow.
constexpr std::int64_t kShortestSecondNs = kNsPerSecond - 100'000;
constexpr Epoch kMostCountedEpochs = 3600;

}  // namespace

void HostClock::follow(const ClockReading& clock, std::int64_t host_ns) {
  const std::int64_t back_ns = clock.monotonic_ns - clock_.monotonic_ns_at(clock.local);
  if (assisted_clock_ && back_ns > kLeastJumpNs) {
    if (formers_.size() == kMostFormers) formers_.erase(formers_.begin());
    formers_.push_back({clock_, host_ns + kJumpDoubtedNs});
  }
  clock_ = clock;
}

void HostClock::note_assistance(const ClockReading& clock, double time_limit_s) {
  assisted_clock_ = clock;
  time_limit_s_ = std::fmax(time_limit_s, 0);
}

LocalNs HostClock::local(std::int64_t host_ns) {
  const std::int64_t elapsed_ns = host_ns - clock_.monotonic_ns;
  const LocalNs gained_ns = std::llround(static_cast<double>(elapsed_ns) * clock_.rate_ppm * 1e-6);
  return latest_ = std::max(latest_, clock_.local + elapsed_ns + gained_ns);
}

// All of a jump until the next assistance, and then as much of it as the assistance's own error could hide.
std::int64_t HostClock::unknown_jump_ns(LocalNs due) const {
  const auto since_ns = [&](const ClockReading& clock) {
    return host_time_ns(due) - clock.monotonic_ns_at(due);
  };
  std::int64_t hidden_ns = 0;
  for (const Former& former : formers_) hidden_ns = std::max(hidden_ns, since_ns(former.clock));
  hidden_ns = std::llround(std::fmin(static_cast<double>(hidden_ns), 2 * time_limit_s_ * kNsPerSecond));
  return std::max(hidden_ns, since_ns(assisted_clock_.value_or(clock_)));
}

std::int64_t HostClock::deadline_ns(Epoch epoch, LocalNs due, std::int64_t host_ns) {
  std::erase_if(formers_, [&](const Former& former) { return former.until_ns <= host_ns; });
  const std::int64_t safe_ns = host_time_ns(due) - unknown_jump_ns(due);
  if (formers_.empty()) undoubted_ = {epoch, safe_ns};
  if (!undoubted_ || epoch < undoubted_->epoch || epoch - undoubted_->epoch > kMostCountedEpochs)
    return safe_ns;
  // Deadlines are a second apart, so a device that has allowed for the jump itself need not pay for it twice.
  const std::int64_t counted_ns = undoubted_->host_ns + (epoch - undoubted_->epoch) * kShortestSecondNs;
  return std::clamp(counted_ns, safe_ns, host_time_ns(due));
}

}  // namespace canopy::frontend
