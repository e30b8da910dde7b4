// True time since the run's start, on the host's monotonic clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace canopy::realtime {

class Clock {
 public:
  // The wall clock is read once, so a later step of it does not disturb the run.
  explicit Clock(double start_unix_s);

  // The same clock, started this much later.
  Clock behind(double lag_s) const;

  double now_s() const;
  double time_s(std::int64_t monotonic_ns) const;
  std::int64_t monotonic_ns(double time_s) const;
  void sleep_until(double time_s) const;

 private:
  std::int64_t start_ns_;
};

double unix_now_s();
// The wall clock's present reading minus the monotonic clock's, to a few microseconds.
std::int64_t wall_minus_monotonic_ns();

// Moves the kernel's stamps, which are on the wall clock, to the monotonic clock.
class WallStamps {
 public:
  // Called before each batch of stamps is read.
  void follow(std::int64_t difference_ns) { before_ns_ = std::exchange(latest_ns_, difference_ns); }
  // Called after each read, since the clock may also step while a batch is being read.
  void allow_for(std::int64_t difference_ns) { before_ns_ = std::min(before_ns_, difference_ns); }
  // If the wall clock has just stepped, a stamp may be from either side of the step. The later time accuses
  // no sender of having sent early.
  std::int64_t monotonic_ns(std::int64_t wall_ns) const { return wall_ns - std::min(before_ns_, latest_ns_); }

 private:
  std::int64_t latest_ns_ = wall_minus_monotonic_ns();
  std::int64_t before_ns_ = latest_ns_;
};

}  // namespace canopy::realtime
