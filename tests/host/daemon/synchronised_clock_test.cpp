#include "daemon/synchronised_clock.h"

#include <gtest/gtest.h>

#include "gnss/time.h"

namespace canopy::daemon {
namespace {

TEST(SynchronisedClock, CountsOnlyIfAServiceHasCorrectedItSinceTheLastSuspend) {
  const gnss::GpsTime time = gnss::parse_utc("2024-03-01T08:00:00Z");
  timex kernel{};
  kernel.time = {std::llround(gnss::unix_from_gps(time)), 250'000};
  kernel.maxerror = 30'000;
  kernel.offset = -10'000;
  SynchronisedClock clock;
  const auto read = [&](std::int64_t suspended_ns) {
    return clock.gps_zero_ns({}, kernel, {0, kNsPerMs}, suspended_ns);
  };
  const auto zero = read(0).value_or(SynchronisedClock::Interval{});
  EXPECT_EQ(zero.least_ns + time.seconds * kNsPerSecond, -290 * kNsPerMs);
  EXPECT_EQ(zero.most_ns + time.seconds * kNsPerSecond, -209 * kNsPerMs);

  EXPECT_FALSE(read(kNsPerSecond));
  kernel.maxerror = 5000;
  EXPECT_TRUE(read(kNsPerSecond));
  kernel.status = STA_UNSYNC;
  EXPECT_FALSE(read(kNsPerSecond));
}

TEST(SynchronisedClock, CountsFromTheStartOnAMachineThatOnceSlept) {
  timex kernel{};
  kernel.time = {1'709'280'000, 0};
  kernel.maxerror = 30'000;
  SynchronisedClock clock;
  EXPECT_TRUE(clock.gps_zero_ns({}, kernel, {0, kNsPerMs}, 5 * kNsPerSecond));
  EXPECT_FALSE(clock.is_sure());
  kernel.maxerror = 5000;
  EXPECT_TRUE(clock.gps_zero_ns({}, kernel, {0, kNsPerMs}, 5 * kNsPerSecond));
  EXPECT_TRUE(clock.is_sure());
}

}  // namespace
}  // namespace canopy::daemon
