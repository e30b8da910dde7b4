// In real time, a preloaded library gives canopyd its device's wall clock. This does the same in virtual
// time, so that device code which reads the system's clock meets the same errors and steps, and a run stays
// repeatable.
#pragma once

#include <cstdint>

namespace canopy::simulation {

// While it lives, clock_gettime(CLOCK_REALTIME), and so std::chrono::system_clock, read this on its thread.
class WallClock {
 public:
  explicit WallClock(std::int64_t unix_ns);
  WallClock(const WallClock&) = delete;
  WallClock& operator=(const WallClock&) = delete;
  ~WallClock();
};

}  // namespace canopy::simulation
