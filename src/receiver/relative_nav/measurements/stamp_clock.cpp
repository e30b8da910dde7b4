#include "relative_nav/measurements/stamp_clock.h"

#include <algorithm>

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kResults = 16;                // two seconds' worth
constexpr LocalNs kEarliestNs = 40 * kNsPerMs;      // `now` is coarse, and may have stepped back
constexpr LocalNs kLatestNs = 6 * kNsPerSecond;     // of a fresh result
constexpr LocalNs kOvertakenNs = 3 * kNsPerSecond;  // results come in order, to within this
constexpr LocalNs kWrapErrorNs = kNsPerSecond;      // a wrap is measured between two arrivals
// A driver outlives the daemon, so its backlog can be older than the start.
constexpr LocalNs kInheritedNs = 60 * kNsPerSecond;
// Two cheap crystals part by one part in this many.
constexpr LocalNs kDriftParts = 5000;

// The age that the last results show to be lasting. The quickest tells it best, unless it came before a
// backlog began. One late result is no backlog.
LocalNs lasting_age_ns(const std::deque<LocalNs>& ages_ns) {
  const LocalNs latest_ns = std::min(ages_ns.back(), ages_ns[std::max<std::size_t>(ages_ns.size(), 2) - 2]);
  LocalNs least_ns = latest_ns;
  for (const LocalNs age_ns : ages_ns) {
    if (age_ns > latest_ns - kWrapErrorNs) least_ns = std::min(least_ns, age_ns);
  }
  return least_ns;
}

}  // namespace

void StampClock::listen(LocalNs now) { listening_since_ = std::min(listening_since_.value_or(now), now); }

void StampClock::observe(LocalNs stamp, LocalNs now) {
  listen(now);
  judge(stamp, now);
  date(stamp, now);
}

void StampClock::judge(LocalNs stamp, LocalNs now) {
  const bool is_ahead = now - stamp <= -kEarliestNs;
  const bool is_fresh = !is_ahead && now - stamp < kLatestNs;
  const LocalNs oldest =
      newest_ ? std::min(*newest_, now) - kOvertakenNs : listening_since_.value_or(now) - kInheritedNs;
  if (!is_fresh && (is_ahead || stamp < oldest)) {
    if (++impossible_ >= kResults || !newest_) is_foreign_ = true;
    return;
  }
  impossible_ = 0;
  newest_ = std::clamp(newest_.value_or(stamp), stamp, std::max(stamp, now));
  // A backlog makes the stamps of a clock that leads look fresh. If the clock is set right, they step back.
  const LocalNs lead_ns = -offset_ns_.value_or(0);
  const bool has_led = is_foreign_ && ages_ns_.size() == kResults && lead_ns >= kEarliestNs;
  if (has_led && stamp > last_stamp_ - lead_ns / 2) return;
  is_foreign_ &= !is_fresh;
  has_been_fresh_ |= is_fresh;
}

void StampClock::date(LocalNs stamp, LocalNs now) {
  const LocalNs lag_ns = now - stamp;
  LocalNs offset_ns = offset_ns_ ? *offset_ns_ + std::abs(now - last_now_) / kDriftParts : lag_ns;
  if (offset_ns_ && stamp < last_stamp_ - kOvertakenNs) {
    // One such stamp may be a straggler's. After two the count has wrapped, and a backlog outlasts that.
    if (at_) return at_.reset();
    const LocalNs age_ns = lasting_age_ns(ages_ns_);
    wrap_ns_ = std::max(lag_ns - age_ns - offset_ns, kOvertakenNs);
    offset_ns = lag_ns - age_ns;
  }
  // The count has wrapped unseen while nobody was in reach.
  if (wrap_ns_ && lag_ns - offset_ns > *wrap_ns_ - kWrapErrorNs) offset_ns = lag_ns;
  offset_ns_ = offset_ns = std::min(offset_ns, lag_ns);
  last_stamp_ = stamp;
  last_now_ = now;
  at_ = stamp + offset_ns;
  if (ages_ns_.size() == kResults) ages_ns_.pop_front();
  ages_ns_.push_back(lag_ns - offset_ns);
}

}  // namespace canopy::relative_nav
