// An interval of time, as an offset from some clock.
#pragma once

#include <algorithm>
#include <cmath>

namespace canopy::device {

// GPS time is the clock's time plus something from `least_s` to `most_s`.
struct TimeRange {
  double least_s = 0;
  double most_s = 0;

  double limit_s() const { return std::max(std::abs(least_s), std::abs(most_s)); }
  bool holds(double error_s, double slack_s) const {
    return error_s >= least_s - slack_s && error_s <= most_s + slack_s;
  }
  // After the clock has been advanced by this much.
  TimeRange shifted(double seconds) const { return {least_s - seconds, most_s - seconds}; }
  TimeRange hull(const TimeRange& other) const {
    return {std::min(least_s, other.least_s), std::max(most_s, other.most_s)};
  }
  friend bool operator==(const TimeRange&, const TimeRange&) = default;
};

inline constexpr TimeRange kAnyTime{-INFINITY, INFINITY};

}  // namespace canopy::device
