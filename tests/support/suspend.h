// The clocks of a machine that has been suspended: CLOCK_BOOTTIME leaps, and CLOCK_MONOTONIC does not. The
// test must link with --wrap=clock_gettime, and include this in one file alone.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <ctime>

namespace canopy::testing {

// Shared with the processes that this one forks.
inline std::atomic<int>& slept_s() {
  static void* const page =
      ::mmap(nullptr, sizeof(std::atomic<int>), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return *static_cast<std::atomic<int>*>(page);
}

// Mapped before any test forks.
inline std::atomic<int>& slept_so_far_s = slept_s();

inline void suspend(int seconds) { slept_so_far_s += seconds; }

}  // namespace canopy::testing

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker chooses these names.
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);

extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int result = __real_clock_gettime(clock, time);
  if (clock == CLOCK_BOOTTIME) time->tv_sec += canopy::testing::slept_s();
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
