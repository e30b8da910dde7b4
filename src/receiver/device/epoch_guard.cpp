#include "device/epoch_guard.h"

#include "device/schedule.h"

namespace canopy::device {
namespace {

// Nothing is logged under the name of an epoch while the time is in more doubt than this.
constexpr double kMostNamingDoubtS = 0.6;
// A reading that is later than expected by this much may be a leap of the oscillator.
constexpr double kLeapS = 0.2;

}  // namespace

LocalNs EpochGuard::watch(LocalNs now) {
  if (static_cast<double>(now - expected_) * 1e-9 > kLeapS) leapt_at_ = now;
  return expected_ = now;
}

bool EpochGuard::can_log(const Reference& clock) const {
  const bool moved =
      std::abs(tracker_.clock(clock.epoch).since_middle_s(clock.middle)) > Tracker::kMostFixDoubtS;
  const std::optional<TimeRange>& range = tracker_.time().range();
  return !may_have_leapt() && !moved && range && range->limit_s() <= kMostNamingDoubtS;
}

// An earlier run logged its last grid before this one started, and not before the shortest window had passed
// by a clock that was at most its doubt and an unnoticed leap ahead.
Epoch EpochGuard::oldest_unused(LocalNs now) {
  const double slack_s = tracker_.time_range().limit_s() + kMostNamingDoubtS + kLeapS - kShortestWindowS;
  if (!oldest_unused_)
    oldest_unused_ = tracker_.epoch_at(std::min(started_, now) + std::llround(slack_s * 1e9)) + 1;
  return *oldest_unused_;
}

hal::Reason EpochGuard::objection(Epoch epoch) const {
  if (may_have_leapt()) return hal::Reason::kClockJump;
  return started_ > tracker_.clock(epoch).local_at(0) ? hal::Reason::kStarting : hal::Reason::kNone;
}

std::optional<LocalNs> EpochGuard::due(Epoch epoch, LocalNs now) const {
  const std::optional<TimeRange>& range = tracker_.time().range();
  if (!range) return std::nullopt;
  const Reference clock = tracker_.clock(epoch);
  const LocalNs due = clock.local_at(kDeadlineS - range->most_s);
  if (now < clock.local_at(1 - range->least_s) || (now > due && !tracker_.knows_time())) return std::nullopt;
  return due;
}

}  // namespace canopy::device
