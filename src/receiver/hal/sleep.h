// When a front end may sleep, to save power and work.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace canopy::hal {

// Of samples or of frames. It is empty unless `first` is before `end`.
struct Interval {
  std::int64_t first = 0;
  std::int64_t end = 0;

  bool holds(std::int64_t index) const { return first <= index && index < end; }
};

// What no one will ask for.
struct SleepPlan {
  std::array<Interval, 3> intervals{};

  // Null if that one is needed.
  const Interval* around(std::int64_t index) const {
    const auto found =
        std::ranges::find_if(intervals, [&](const Interval& each) { return each.holds(index); });
    return found == intervals.end() ? nullptr : &*found;
  }
};

}  // namespace canopy::hal
