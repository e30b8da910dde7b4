#include "device/epoch_guard.h"

#include "base/invariant.h"
#include "base/safeguard.h"
#include "device/timetable.h"

namespace canopy::device {
namespace {

// Nothing is logged under the name of an epoch while the time is in more doubt than this.
constexpr double kMostNamingDoubtS = 0.6;
// A reading that is later than expected by this much may be a leap of the oscillator.
constexpr double kLeapS = 0.2;
// A reading of the oscillator is good to this, as hal::Hardware says.
constexpr double kReadingErrorS = 1e-3;
// While the time is in more doubt than this, there is no fix, and haste would only lose peers' grids.
constexpr double kMostHurriedDoubtS = 0.2;
// A greater doubt than this says nothing, and might not fit a count of nanoseconds.
constexpr double kMostStatedDoubtS = 1e6;

bool is_leap(LocalNs gain_ns) { return static_cast<double>(gain_ns) * 1e-9 > kLeapS; }

}  // namespace

// The host's clock is read first, so a wait between the two readings passes for a leap and cannot hide one.
LocalNs EpochGuard::read(hal::Hardware& hardware) {
  const std::optional<std::int64_t> host_ns = hardware.host_now_ns();
  const LocalNs now = hardware.now();
  const std::optional<std::int64_t> ahead_ns = host_ns ? std::optional(now - *host_ns) : std::nullopt;
  if (ahead_ns && last_ahead_ns_ && is_leap(*ahead_ns - *last_ahead_ns_) && is_leap(now - expected_))
    outran_host_at_ = now;
  last_ahead_ns_ = ahead_ns;
  return watch(now, expects_waits_ ? host_ns : std::nullopt);
}

LocalNs EpochGuard::watch(LocalNs now, std::optional<std::int64_t> host_ns) {
  const bool has_kept_pace =
      host_ns && ahead_of_host_ns_ && !is_leap(std::abs(now - *host_ns - *ahead_of_host_ns_));
  ahead_of_host_ns_ = host_ns ? std::optional(now - *host_ns) : std::nullopt;
  if (is_leap(now - expected_) && !has_kept_pace) leapt_at_ = now;
  return expected_ = now;
}

std::optional<double> EpochGuard::assisted_time_error_s() const {
  const TimeRange assisted = tracker_.assisted_range();
  return tracker_.knows_time() ? std::optional((assisted.least_s + assisted.most_s) / 2) : std::nullopt;
}

TimeRange EpochGuard::present() const {
  const TimeRange sampled = tracker_.sample_range().value_or(tracker_.time().range().value_or(TimeRange{}));
  const double slack_s = tracker_.timestamps().drift_s() + kReadingErrorS;
  return {sampled.least_s - slack_s, sampled.most_s + tracker_.sample_delay_s() + slack_s};
}

double EpochGuard::lead_s() const {
  const TimeRange range = tracker_.time().range().value_or(TimeRange{});
  const double offset_s = tracker_.sample_range().value_or(range).most_s - range.most_s;
  const bool is_hopeless =
      range.most_s - std::min(range.least_s, 0.0) >= kMostHurriedDoubtS || offset_s > hal::kMostSampleDelayS;
  return is_hopeless ? 0 : std::max(present().most_s, std::clamp(offset_s, -StampOffset::kMostWaitS, 0.0));
}

LocalNs EpochGuard::deadline(Epoch epoch) const {
  return tracker_.clock(epoch).local_at(kDeadlineS - present().most_s);
}

LocalNs EpochGuard::deadline_doubt_ns() const {
  const TimeRange range = present();
  CANOPY_INVARIANT(range.least_s <= range.most_s);
  return std::llround(std::min(range.most_s - range.least_s, kMostStatedDoubtS) * 1e9);
}

bool EpochGuard::can_log(const Reference& clock) const {
  const bool moved =
      std::abs(tracker_.clock(clock.epoch).since_middle_s(clock.middle)) > Tracker::kMostFixDoubtS;
  const std::optional<TimeRange> range = tracker_.sample_range();
  return !may_have_leapt() && !moved && range && range->limit_s() <= kMostNamingDoubtS;
}

bool EpochGuard::has_begun(const Reference& clock, LocalNs now) const {
  return now >= tracker_.clock(clock.epoch).local_at(-tracker_.sample_range().value_or(TimeRange{}).least_s);
}

// An earlier run logged its last grid before this one started, and not before the shortest window had passed
// by a clock that was at most its doubt and an unnoticed leap ahead.
Epoch EpochGuard::oldest_unused(LocalNs now) {
  const double limit_s =
      std::max(tracker_.time_range().limit_s(), tracker_.sample_range().value_or(TimeRange{}).limit_s());
  const double slack_s = limit_s + tracker_.sample_delay_s() + kMostNamingDoubtS + kLeapS - kShortestWindowS;
  if (!oldest_unused_)
    oldest_unused_ = tracker_.epoch_at(std::min(started_, now) + std::llround(slack_s * 1e9)) + 1;
  return CANOPY_SAFEGUARD(skip_epochs_before_start, *oldest_unused_);
}

hal::Reason EpochGuard::objection(Epoch epoch) const {
  if (may_have_leapt()) return hal::Reason::kClockJump;
  return started_ > tracker_.clock(epoch).local_at(0) ? hal::Reason::kStarting : hal::Reason::kNone;
}

bool EpochGuard::can_place_deadline() const {
  const std::optional<TimeRange> range = tracker_.sample_range();
  return range && range->most_s < kDeadlineS;
}

// Behind late samples, or timestamps that may be ahead, the window can have ended sooner than the clock says.
LocalNs EpochGuard::window_end(Epoch epoch) const {
  const TimeRange range = tracker_.time().range().value_or(TimeRange{});
  const double sooner_s =
      tracker_.sample_delay_s() + tracker_.sample_range().value_or(range).most_s - range.most_s;
  return tracker_.clock(epoch).local_at(1 - range.least_s - sooner_s);
}

std::optional<LocalNs> EpochGuard::due(Epoch epoch, LocalNs now) const {
  const std::optional<TimeRange>& range = tracker_.time().range();
  if (!range || !can_place_deadline() || tracker_.is_clock_suspect()) return std::nullopt;
  // By an oscillator that has leapt, epochs seem over that have not begun.
  if (tracker_.assistance().at < outran_host_at_) return std::nullopt;
  const LocalNs due = deadline(epoch);
  if (now < window_end(epoch) || (now > due && !tracker_.knows_time())) return std::nullopt;
  return due;
}

}  // namespace canopy::device
