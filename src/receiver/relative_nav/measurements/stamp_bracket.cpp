#include "relative_nav/measurements/stamp_bracket.h"

#include <algorithm>
#include <cmath>

#include "base/invariant.h"
#include "relative_nav/measurements/dead_reckoning.h"

namespace canopy::relative_nav {
namespace {

// Two seconds' worth, among which even a busy radio starts one exchange in time.
constexpr std::size_t kResults = 16;
// Lost samples put the stamps ahead by less than empties the intersection. A deadline rests on how far ahead
// they are, so that end comes from half a second's worth.
constexpr std::size_t kRecentResults = 4;
// Two cheap crystals part by one part in this many.
constexpr LocalNs kDriftParts = 5000;

}  // namespace

LocalNs StampBracket::drift_ns(const Interval& interval) const {
  const Interval& last = intervals_.back();
  return std::abs(last.asked.value_or(last.arrived) - interval.asked.value_or(interval.arrived)) /
         kDriftParts;
}

std::optional<LocalNs> StampBracket::least_ns(std::size_t count) const {
  std::optional<LocalNs> least;
  for (std::size_t k = intervals_.size() - std::min(count, intervals_.size()); k < intervals_.size(); ++k) {
    const Interval& each = intervals_[k];
    if (each.asked) least = std::max(least, std::optional(*each.asked - each.stamp - drift_ns(each)));
  }
  return least;
}

LocalNs StampBracket::most_ns() const {
  LocalNs most = std::numeric_limits<LocalNs>::max();
  for (const Interval& each : intervals_)
    most = std::min(most, each.arrived + delay_ns_ - each.stamp + drift_ns(each));
  return most;
}

void StampBracket::add(const hal::RangingResult& result, LocalNs now, double delay_s) {
  if (result.distance_m || result.sent < 0) return;
  delay_ns_ = std::llround(std::max(0.0, delay_s) * 1e9);
  if (intervals_.size() == kResults) intervals_.pop_front();
  intervals_.push_back(
      {result.sent, result.token, std::max(now, result.token.value_or(now)), result.sent_is_local});
  while (least_ns(kResults) > most_ns() + hal::kReadingErrorNs) intervals_.pop_front();
  CANOPY_INVARIANT(!intervals_.empty());
}

bool StampBracket::is_exact() const {
  const std::size_t count = std::min(kRecentResults, intervals_.size());
  return count > 0 && std::all_of(intervals_.end() - static_cast<std::ptrdiff_t>(count), intervals_.end(),
                                  [](const Interval& each) {
                                    return each.is_said_local && each.asked &&
                                           std::abs(*each.asked - each.stamp) <= hal::kReadingErrorNs;
                                  });
}

std::optional<StampBracket::Offset> StampBracket::offset() const {
  if (intervals_.empty()) return std::nullopt;
  const std::optional<LocalNs> least = least_ns(kRecentResults);
  LocalNs asked_at = intervals_.back().arrived;
  for (std::size_t k = 1; k <= std::min(kRecentResults, intervals_.size()); ++k)
    asked_at = std::min(asked_at, intervals_[intervals_.size() - k].asked.value_or(asked_at));
  if (is_exact() && delay_ns_ == 0) return Offset{0, 0, asked_at};
  LocalNs most = most_ns();
  // Results wait for the device's next step, so their arrival is a loose limit. Stamps that follow their
  // requests as closely as a radio must start are limited by that promise too.
  const LocalNs start_ns = hal::kLatestRangingStartNs + delay_ns_;
  if (const auto quickest = least_ns(kResults);
      quickest && *quickest >= -start_ns && *quickest <= hal::kReadingErrorNs)
    most = std::min(most, *quickest + start_ns);
  return Offset{least ? seconds(*least) : -INFINITY, seconds(std::max(most, least.value_or(most))), asked_at};
}

// A later request may have been answered after a wrap, so only the earlier ones count.
LocalNs StampBracket::earliest_of_last() const {
  CANOPY_INVARIANT(!intervals_.empty() && intervals_.back().asked);
  const Interval& last = intervals_.back();
  const LocalNs asked = last.asked.value_or(0);
  LocalNs earliest = asked;
  for (const Interval& each : intervals_) {
    if (each.asked && *each.asked < asked)
      earliest = std::max(earliest, *each.asked + (last.stamp - each.stamp) - drift_ns(each));
  }
  return earliest;
}

}  // namespace canopy::relative_nav
