#include "simulation/wall_clock.h"

#include <dlfcn.h>

#include <algorithm>
#include <ctime>
#include <optional>

#include "base/types.h"

namespace canopy::simulation {
namespace {

thread_local std::optional<std::int64_t> simulated_ns;

}  // namespace

WallClock::WallClock(std::int64_t unix_ns) { simulated_ns = std::max<std::int64_t>(unix_ns, 0); }
WallClock::~WallClock() { simulated_ns.reset(); }

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (clock == CLOCK_REALTIME && simulated_ns) {
    *now = {*simulated_ns / kNsPerSecond, *simulated_ns % kNsPerSecond};
    return 0;
  }
  static auto* const real =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  return real(clock, now);
}

}  // namespace canopy::simulation
