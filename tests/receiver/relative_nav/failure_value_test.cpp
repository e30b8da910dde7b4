#include <gtest/gtest.h>

#include "relative_nav/measurements/survey.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

// How many ranges a device reports after these distances, each to another peer.
std::size_t reported(const std::vector<double>& distances_m) {
  constexpr LocalNs kNow = 10 * kNsPerSecond;
  hal::Readings readings;
  for (DeviceId peer = 2; const double distance_m : distances_m) {
    hal::RangingResult& result = readings.ranging.emplace_back();
    result.peer = peer++;
    result.token = result.sent = kNow - 100 * kNsPerMs;
    result.distance_m = distance_m;
  }
  Survey survey(1);
  survey.add_readings(readings, kNow);
  return survey.take_report(kNow).rangings.size();
}

TEST(FailureValue, AConstantForManyPeersIsNoRange) {
  EXPECT_EQ(reported({1, 1, 1, 1, 1, 31.2, 1, 1, 1, 18.4, 1}), 2);
}

TEST(FailureValue, OpenNorAreItsFirstResults) {
  const std::size_t ranges = reported({1, 1, 31.2});
  testing::expect_failure("ranges", [&] { EXPECT_EQ(ranges, 1); });
}

TEST(FailureValue, ARadioMayRoundToWholeMetres) {
  EXPECT_EQ(reported({3, 3, 4, 3, 3, 3, 3, 3, 3, 3}), std::min<std::size_t>(kMaxReportRangings, 10));
}

}  // namespace
}  // namespace canopy::relative_nav
