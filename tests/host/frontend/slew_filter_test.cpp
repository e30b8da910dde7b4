#include "frontend/slew_filter.h"

#include <gtest/gtest.h>

namespace canopy::frontend {
namespace {

struct Driver {
  // A second passes. Returns how far the filtered time has moved against the count in all.
  double pass(int moved_ms, int slewed_ms) {
    constexpr gnss::GpsTime kStart{1'393'315'200, 0};
    ++second;
    moved_s += moved_ms * 1e-3;
    slewed_ns += slewed_ms * kNsPerMs;
    std::optional<hal::Assistance> assistance(std::in_place);
    assistance->at = second * kNsPerSecond;
    assistance->time = kStart + (second + moved_s);
    filter.apply(assistance, second * kNsPerSecond, slewed_ns);
    return (assistance.value_or(hal::Assistance{}).time - kStart) - second;
  }

  SlewFilter filter;
  int second = 0;
  double moved_s = 0;
  std::int64_t slewed_ns = 0;
};

TEST(SlewFilter, LetsALossThroughAtOnceAndTheSlewAfterItsEnd) {
  for (const int slew_ms : {-83, 83}) {
    Driver driver;
    driver.pass(0, 0);
    for (int k = 0; k < 8; ++k) EXPECT_NEAR(driver.pass(slew_ms, slew_ms), 0, 1e-6);
    EXPECT_NEAR(driver.pass(slew_ms + 60, slew_ms), 0.06, 1e-6);
    EXPECT_NEAR(driver.pass(slew_ms, slew_ms), 0.06, 1e-6);
    driver.pass(0, 0);
    EXPECT_NEAR(driver.pass(0, 0), 0.06 + slew_ms * 1e-2, 1e-6);
  }
}

TEST(SlewFilter, LeavesATimeThatDoesNotMoveWithTheSlew) {
  Driver driver;
  for (int k = 0; k < 8; ++k) EXPECT_NEAR(driver.pass(0, 83), 0, 1e-6);
}

}  // namespace
}  // namespace canopy::frontend
