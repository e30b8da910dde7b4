// True time since the run's start, on the host's monotonic clock.
#pragma once

#include <cstdint>

namespace canopy::realtime {

class Clock {
 public:
  // The wall clock is read once, so a later step of it does not disturb the run.
  explicit Clock(double start_unix_s);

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

}  // namespace canopy::realtime
