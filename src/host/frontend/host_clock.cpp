#include "frontend/host_clock.h"

#include <algorithm>

namespace canopy::frontend {
namespace {

constexpr std::int64_t kLeastJumpNs = kNsPerMs;
// Long enough for the device to lose its old time, or find the new one, in the weakest signal.
constexpr std::int64_t kJumpDoubtedNs = 60 * kNsPerSecond;
// A young device is still learning the time, so it has no deadline to count from, or only an early one. All
// of a jump then comes off, which can be too much for any line. That lasts for two subframes, and then leaves
// it time to answer.
constexpr std::int64_t kYoungNs = 20 * kNsPerSecond;
constexpr std::int64_t kEarlyJumpDoubtedNs = 15 * kNsPerSecond;
constexpr std::int64_t kSpareNs = 40 * kNsPerMs;
constexpr std::size_t kMostFormers = 128;
// A second of GPS time on a host's clock that is 100 ppm slow.
constexpr std::int64_t kShortestSecondNs = kNsPerSecond - 100'000;
constexpr Epoch kMostCountedEpochs = 3600;

}  // namespace

void HostClock::follow(const ClockReading& clock, std::int64_t host_ns) {
  const std::int64_t back_ns = clock.monotonic_ns - clock_.monotonic_ns_at(clock.local);
  // Small jumps add up, so the clock is also kept each second.
  const bool is_due = formers_.empty() || host_ns - formers_.back().at_ns >= kNsPerSecond;
  if (assisted_clock_ && (back_ns > kLeastJumpNs || is_due)) {
    if (formers_.size() == kMostFormers) formers_.erase(formers_.begin());
    born_ns_ = born_ns_.value_or(host_ns);
    formers_.push_back({clock_, host_ns, !undoubted_ || host_ns < *born_ns_ + kYoungNs});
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

std::int64_t HostClock::jump_since_ns(const ClockReading& clock, LocalNs due) const {
  return host_time_ns(due) - clock.monotonic_ns_at(due);
}

std::int64_t HostClock::deadline_ns(Epoch epoch, LocalNs due, std::int64_t host_ns) {
  std::erase_if(formers_, [&](const Former& former) { return former.at_ns + kJumpDoubtedNs <= host_ns; });
  std::int64_t jump_ns = 0;
  for (const Former& former : formers_) {
    const bool eased = former.early && former.at_ns + kEarlyJumpDoubtedNs <= host_ns;
    const std::int64_t since_ns = jump_since_ns(former.clock, due);
    jump_ns = std::max(jump_ns, eased ? std::min(since_ns, kSpareNs) : since_ns);
  }
  // All of a jump until the next assistance, and then as much of it as the assistance's own error could hide.
  const std::int64_t hidden_ns =
      std::llround(std::fmin(static_cast<double>(jump_ns), 2 * time_limit_s_ * kNsPerSecond));
  const std::int64_t safe_ns =
      host_time_ns(due) - std::max(hidden_ns, jump_since_ns(assisted_clock_.value_or(clock_), due));
  if (jump_ns <= kLeastJumpNs) undoubted_ = {epoch, safe_ns};
  if (!undoubted_ || epoch < undoubted_->epoch || epoch - undoubted_->epoch > kMostCountedEpochs)
    return safe_ns;
  // Deadlines are a second apart, so a device that has allowed for the jump itself need not pay for it twice.
  const std::int64_t counted_ns = undoubted_->host_ns + (epoch - undoubted_->epoch) * kShortestSecondNs;
  return std::clamp(counted_ns, safe_ns, host_time_ns(due));
}

}  // namespace canopy::frontend
