#include "realtime/clock.h"

#include <chrono>
#include <cmath>
#include <thread>

#include "os/descriptor.h"

namespace canopy::realtime {
namespace {

std::int64_t wall_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

Clock::Clock(double start_unix_s) : start_ns_(std::llround(start_unix_s * 1e9) - wall_minus_monotonic_ns()) {}

Clock Clock::behind(double lag_s) const {
  Clock later = *this;
  later.start_ns_ = monotonic_ns(lag_s);
  return later;
}

double Clock::now_s() const { return time_s(os::monotonic_ns()); }

double Clock::time_s(std::int64_t monotonic_ns) const {
  return static_cast<double>(monotonic_ns - start_ns_) * 1e-9;
}

std::int64_t Clock::monotonic_ns(double time_s) const { return start_ns_ + std::llround(time_s * 1e9); }

void Clock::sleep_until(double time_s) const {
  std::this_thread::sleep_for(std::chrono::nanoseconds(monotonic_ns(time_s) - os::monotonic_ns()));
}

double unix_now_s() { return static_cast<double>(wall_ns()) * 1e-9; }

std::int64_t wall_minus_monotonic_ns() {
  constexpr std::int64_t kUndisturbedNs = 5000;
  std::int64_t difference_ns = 0;
  for (int attempt = 0; attempt < 10; ++attempt) {
    const std::int64_t before_ns = os::monotonic_ns();
    difference_ns = wall_ns() - before_ns;
    if (os::monotonic_ns() - before_ns < kUndisturbedNs) break;
  }
  return difference_ns;
}

}  // namespace canopy::realtime
