#include "frontend/time_keeper.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "frontend/slew_filter.h"
#include "os/clock_limits.h"
#include "os/descriptor.h"

namespace canopy::frontend {
namespace {

// Older seconds are merged, which can only widen an interval.
constexpr std::size_t kMostSeconds = 128;
// In each second. A host's clock is taken to be at most 100 ppm slow. One that seemed too fast would cost
// fixes, so it may be as fast as NTP tolerates.
constexpr std::int64_t kMostSlowNs = 100'000;
constexpr std::int64_t kMostFastNs = 500'000;
// A driver that dates samples by their arrival takes a smaller loss for jitter, for some seconds.
constexpr std::int64_t kUnseenLossNs = 20 * kNsPerMs;
// From a radio's last buffer to the deadline. A slew is taken to go on for so long.
constexpr std::int64_t kSlewAheadNs = 400 * kNsPerMs;
constexpr std::int64_t kFarNs = std::int64_t{1} << 61;
constexpr std::int64_t kWindowToDeadlineNs = 1250 * kNsPerMs;
// A client waits out so much of a doubt, and a window ends 0.25 s before its deadline.
constexpr std::int64_t kAwaitedDoubtNs = 500 * kNsPerMs;
constexpr std::int64_t kMostPlacedDoubtNs = kAwaitedDoubtNs + 250 * kNsPerMs;

}  // namespace

TimeKeeper::Interval TimeKeeper::Interval::hull(const Interval& other) const {
  return {std::min(least_ns, other.least_ns), std::max(most_ns, other.most_ns)};
}

void TimeKeeper::follow(const ClockReading& reading, std::int64_t monotonic_ns) {
  if (reading_) {
    // A driver that waits for its first sample holds the count at zero, by an origin that is yet to come.
    if (extrapolated(monotonic_ns) >= 0) remember_origin(monotonic_ns);
    const std::int64_t moved_ns = reading.monotonic_ns - reading_->monotonic_ns_at(reading.local);
    origin_ns_ += moved_ns;
    if (moved_ns < 0) gain_slewed_ns_ = host_.slewed_ns;
  }
  reading_ = reading;
}

void TimeKeeper::watch(const HostTime& host) {
  const bool has_slept = host.suspended_ns > host_.suspended_ns + os::kSuspendedSlackNs;
  host_ = {host.monotonic_ns, has_slept ? host.suspended_ns : host_.suspended_ns, host.slewed_ns};
  if (has_slept) {
    wake_ = {host.monotonic_ns, local(host.monotonic_ns)};
    sleep_error_ns_ += os::kMostSleepErrorNs;
  }
  if (overdue_ns_ > 0) remember_origin(host.monotonic_ns);
}

LocalNs TimeKeeper::local(std::int64_t monotonic_ns) {
  return latest_ = std::max(latest_, extrapolated(monotonic_ns));
}

double TimeKeeper::take_fell_behind_s() {
  const std::int64_t origin_ns = origin_ns_ - host_.slewed_ns;
  return static_cast<double>(origin_ns - std::exchange(told_origin_ns_, origin_ns)) * 1e-9;
}

LocalNs TimeKeeper::extrapolated(std::int64_t monotonic_ns) const {
  const ClockReading reading = reading_.value_or(ClockReading{});
  const std::int64_t elapsed_ns = monotonic_ns - reading.monotonic_ns;
  return reading.local + elapsed_ns + std::llround(static_cast<double>(elapsed_ns) * reading.rate_ppm * 1e-6);
}

void TimeKeeper::remember_origin(std::int64_t monotonic_ns) {
  Second second{
      std::max(latest_, extrapolated(monotonic_ns)), {origin_ns_, origin_ns_ + overdue_ns_}, host_.slewed_ns};
  if (!seconds_.empty() && second.until / kNsPerSecond <= seconds_.back().until / kNsPerSecond) {
    second = {std::max(second.until, seconds_.back().until), second.origins.hull(seconds_.back().origins),
              seconds_.back().slewed_ns};
    seconds_.pop_back();
  }
  CANOPY_INVARIANT(seconds_.empty() || seconds_.back().until < second.until);
  seconds_.push_back(second);
  if (seconds_.size() <= kMostSeconds) return;
  seconds_[1].origins = seconds_[1].origins.hull(seconds_[0].origins);
  seconds_.pop_front();
}

TimeKeeper::Interval TimeKeeper::origins_since(LocalNs since) const {
  Interval origins{origin_ns_, origin_ns_ + overdue_ns_};
  // An origin that has moved on in step with a fast slew of the host's clock shows no loss.
  std::int64_t followed_ns = 0;
  Second next{0, origins, host_.slewed_ns};
  for (auto second = seconds_.rbegin(); second != seconds_.rend() && second->until >= since;
       next = *second++) {
    const std::int64_t moved_ns = next.origins.least_ns - second->origins.least_ns;
    const std::int64_t slew_ns = next.slewed_ns - second->slewed_ns;
    if (slew_ns > 0 && follows_fast_slew(moved_ns, slew_ns, kNsPerSecond))
      followed_ns += std::min(moved_ns, slew_ns);
    origins = origins.hull({second->origins.least_ns + followed_ns, second->origins.most_ns});
  }
  return origins;
}

TimeKeeper::Interval TimeKeeper::slews_since(LocalNs since) const {
  Interval slews{0, 0};
  for (auto second = seconds_.rbegin(); second != seconds_.rend() && second->until >= since; ++second)
    slews = slews.hull({host_.slewed_ns - second->slewed_ns, host_.slewed_ns - second->slewed_ns});
  return slews;
}

// A reading that moves the origin earlier is of a prompt buffer, so it holds the slew until then.
std::int64_t TimeKeeper::slewed_sooner_ns(LocalNs due) const {
  constexpr std::int64_t kFastestOneIn = 10;  // that the kernel allows
  const std::int64_t ahead_ns = std::max<std::int64_t>(monotonic_ns_at(due) - host_.monotonic_ns, 0);
  const std::int64_t unread_ns = std::max<std::int64_t>(gain_slewed_ns_ - host_.slewed_ns, 0);
  return std::min(-slews_since(due - kSlewAheadNs).least_ns, unread_ns + ahead_ns / kFastestOneIn);
}

// One gain is jitter, or a backlog that has gone. A drain that has lasted may stop for a while, and go on.
bool TimeKeeper::is_catching_up() const {
  return is_dated_by_arrival_ && (gains_in_last(4) >= 2 || gains_in_last(12) >= 5);
}

int TimeKeeper::gains_in_last(std::size_t seconds) const {
  int gains = 0;
  for (std::size_t k = std::max(seconds_.size(), seconds + 1) - seconds; k < seconds_.size(); ++k) {
    const Second& before = seconds_[k - 1];
    const std::int64_t slewed_ns = std::min<std::int64_t>(host_.slewed_ns - before.slewed_ns, 0);
    gains += before.origins.least_ns - seconds_[k].origins.least_ns + slewed_ns > kMostGainNs ? 1 : 0;
  }
  return gains;
}

std::int64_t TimeKeeper::gained_ns() const {
  std::int64_t gained_ns = 0;
  for (const Second& second : seconds_) {
    const std::int64_t slewed_ns = std::min<std::int64_t>(host_.slewed_ns - second.slewed_ns, 0);
    gained_ns = std::max(gained_ns, second.origins.least_ns - origin_ns_ + slewed_ns);
  }
  return gained_ns;
}

// A longer backlog than any driver should hold counts unless the assistance's time is nearer to the samples'.
// After a fix, the old interval would show it.
bool TimeKeeper::may_be_backlog(Epoch epoch, const Interval& due, const Interval& shown) const {
  const std::int64_t backlog_ns = shown.least_ns - due.most_ns;
  if (backlog_ns <= kMostBacklogNs) return true;
  if (!assisted_ || is_vouched_) return false;
  const std::int64_t at_ns = monotonic_ns_at(assisted_->at) + host_.suspended_ns;
  const double error_s = static_cast<double>(at_ns + kWindowToDeadlineNs - due.most_ns) * 1e-9 +
                         (static_cast<double>(epoch) - assisted_->gps_s);
  return 2 * error_s < static_cast<double>(backlog_ns) * 1e-9;
}

void TimeKeeper::take_recalled(Epoch epoch, const Interval& shown) {
  std::optional<Held> held = std::exchange(recalled_, {});
  if (!held || !is_dated_by_arrival_ ||
      std::abs(held->host.suspended_ns - host_.suspended_ns) > os::kSuspendedSlackNs ||
      !may_be_backlog(epoch, counted_on(*held, epoch), shown))
    return;
  // No fix has renewed it for all the time down, in which the allowance for a very fast clock would hide
  // seconds.
  const Epoch seconds = std::abs(epoch - held->epoch);
  const Interval due = counted_on(*held, epoch);
  held_ = {epoch, {due.least_ns, due.most_ns - seconds * (kMostFastNs - kMostSlowNs)}, host_};
  is_vouched_ =
      held->due.most_ns - held->due.least_ns < kMostBacklogNs && seconds * kMostSlowNs <= kUnseenLossNs;
}

// Nothing if no backlog explains the difference, as for a recording that is played into a pipe.
std::optional<TimeKeeper::Interval> TimeKeeper::by_wall_clock(Epoch epoch, const Interval& shown) const {
  if (!gps_zero_ns_ || !is_dated_by_arrival_) return std::nullopt;
  const std::int64_t due_ns = epoch * kNsPerSecond + kWindowToDeadlineNs;
  const Interval due{gps_zero_ns_->least_ns + due_ns, gps_zero_ns_->most_ns + due_ns};
  if (!may_be_backlog(epoch, due, shown) || shown.most_ns < due.least_ns) return std::nullopt;
  return due;
}

// A time service may have slewed the host's clock towards the truth or away from it. Only a slew that has
// lasted since the boot is taken to make up for a fast hardware clock. Any other would hide a backlog.
TimeKeeper::Interval TimeKeeper::counted_on(const Held& held, Epoch epoch) const {
  const Epoch seconds = epoch - held.epoch;
  const std::int64_t slewed_ns = host_.slewed_ns - held.host.slewed_ns;
  const double awake_s = static_cast<double>(held.due.least_ns - held.host.suspended_ns) * 1e-9;
  const double lasting_ns = std::clamp<double>(
      static_cast<double>(-held.host.slewed_ns) / std::max(awake_s, 1.0), 0, os::kMostLastingSlewNs);
  const std::int64_t made_up_ns = std::llround(lasting_ns * static_cast<double>(std::abs(seconds)));
  return {held.due.least_ns + seconds * kNsPerSecond - std::abs(seconds) * kMostSlowNs +
              std::min<std::int64_t>(slewed_ns, 0),
          held.due.most_ns + seconds * kNsPerSecond + std::abs(seconds) * kMostFastNs +
              std::max(slewed_ns, std::min<std::int64_t>(slewed_ns + made_up_ns, 0))};
}

TimeKeeper::Interval TimeKeeper::narrow(const Interval& old, const Interval& shown, std::int64_t by_count_ns,
                                        const hal::Output& output) {
  // The old interval may rest on a recording that has since lacked samples, so the count has the last word.
  const std::int64_t least_ns = std::clamp(old.least_ns, shown.least_ns, by_count_ns);
  const std::int64_t most_ns = old.most_ns < least_ns ? kFarNs : old.most_ns;
  // Only a fix has had its time tested well enough to be held against later samples.
  const bool is_fix = output.status == hal::Status::kFix;
  held_ = {
      output.epoch, {least_ns, is_fix ? std::min(most_ns, shown.most_ns + kUnseenLossNs) : most_ns}, host_};
  sleep_error_ns_ = 0;
  return {least_ns, std::min(most_ns, shown.most_ns)};
}

Deadline TimeKeeper::deadline(const hal::Output& output, LocalNs due) {
  const std::int64_t read_ns = monotonic_ns_at(due) + host_.suspended_ns;
  // While a time service runs the host's clock slow, the deadline comes sooner on it than the last reading
  // says. While it runs it fast, a driver that goes by arrivals moves the origin on only seconds later.
  const std::int64_t by_count_ns = read_ns - slewed_sooner_ns(due);
  const Interval origins = origins_since(output.time_shown_at);
  const Interval shown{by_count_ns + origins.least_ns - origin_ns_,
                       read_ns + origins.most_ns - origin_ns_ + slews_since(output.time_shown_at).most_ns +
                           output.due_doubt_ns};
  take_recalled(output.epoch, shown);

  const bool slept_through = wake_ && monotonic_ns_at(due) - kWindowToDeadlineNs < wake_->monotonic_ns;
  const auto is_of_older_generation = [&] { return held_ && held_->host.suspended_ns != host_.suspended_ns; };
  // A device that has been told of the suspend gives no fix until it has allowed for it.
  const bool has_woken = wake_ && is_of_older_generation() && !slept_through &&
                         (output.status == hal::Status::kFix || output.time_shown_at >= wake_->local);
  const std::optional<Interval> wall = by_wall_clock(output.epoch, shown);
  const bool was_false = wall && is_wall_clock_sure_ && held_ &&
                         counted_on(*held_, output.epoch).most_ns < std::min(wall->least_ns, shown.least_ns);
  if (has_woken || was_false) {
    held_.reset();
    is_placed_ = is_vouched_ = false;
  }
  const Interval old = held_ ? counted_on(*held_, output.epoch) : Interval{-kFarNs, kFarNs};

  Interval stated = shown;
  hal::Reason why = hal::Reason::kLate;
  grown_delay_ns_ = 0;
  const bool crosses_suspend = is_of_older_generation() || slept_through;
  if (crosses_suspend) {
    // Where a wrong measure of the sleep explains why they differ, either may be right.
    const bool may_be_shown = shown.least_ns - sleep_error_ns_ <= old.most_ns;
    if (held_ && old.least_ns < shown.least_ns)
      stated = {old.least_ns, may_be_shown ? shown.most_ns : old.most_ns};
    // The device may not have heard of the sleep, and then only its measure places the deadline.
    if (held_ && slept_through)
      stated = {stated.least_ns - sleep_error_ns_, stated.most_ns + sleep_error_ns_};
  } else if (is_dated_by_arrival_ && shown.least_ns + added_delay_ns_ > old.most_ns) {
    stated = old;
    why = hal::Reason::kSamplesLate;
  } else if (wall && shown.least_ns > wall->most_ns) {
    stated = *wall;
    why = hal::Reason::kSamplesLate;
    is_placed_ = false;
  } else if (is_catching_up() && (!is_vouched_ || gained_ns() > output.due_doubt_ns + kUnseenLossNs)) {
    // No fix vouches for the stated delay, or the gain refutes it. The old interval may then be as late.
    stated =
        narrow({-kFarNs, old.most_ns}, {shown.least_ns - kMostBacklogNs, shown.most_ns}, by_count_ns, output);
    why = hal::Reason::kSamplesLate;
  } else {
    const std::int64_t unallowed_ns =
        is_dated_by_arrival_ ? shown.least_ns + stated_delay_ns_ - old.most_ns : -kFarNs;
    grown_delay_ns_ = std::max<std::int64_t>(unallowed_ns + added_delay_ns_, 0);
    stated = narrow(old, {shown.least_ns - std::max<std::int64_t>(unallowed_ns, 0), shown.most_ns},
                    by_count_ns, output);
    why = unallowed_ns > 0 ? hal::Reason::kSamplesLate : hal::Reason::kClockJump;
    is_vouched_ = is_vouched_ || output.status == hal::Status::kFix;
  }
  CANOPY_INVARIANT(stated.least_ns <= by_count_ns && stated.least_ns <= stated.most_ns);

  const std::int64_t monotonic_ns = stated.least_ns - host_.suspended_ns;
  if (slept_through || local(host_.monotonic_ns) > due) {
    why = hal::Reason::kLate;
  } else if (host_.monotonic_ns <= monotonic_ns) {
    why = hal::Reason::kNone;
  }
  const std::int64_t doubt_ns = stated.most_ns - stated.least_ns;
  const bool follows_on = is_placed_ && stated.least_ns > old.least_ns - (kWindowToDeadlineNs - kNsPerSecond);
  is_placed_ = crosses_suspend ? doubt_ns <= kAwaitedDoubtNs
                               : follows_on || doubt_ns <= kMostPlacedDoubtNs || why == hal::Reason::kNone;
  return {monotonic_ns, stated.least_ns, doubt_ns, why, is_placed_};
}

}  // namespace canopy::frontend
