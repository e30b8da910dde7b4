#include <gtest/gtest.h>

#include "relative_nav/measurements/survey.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

// How many ranges a device reports after these distances, to so many peers in turn.
std::size_t reported(const std::vector<double>& distances_m, DeviceId peers = 99, bool has_site = false) {
  constexpr LocalNs kNow = 10 * kNsPerSecond;
  hal::Readings readings;
  if (has_site) readings.site = std::make_shared<hal::Site>();
  for (DeviceId turn = 0; const double distance_m : distances_m) {
    hal::RangingResult& result = readings.ranging.emplace_back();
    result.peer = 2 + turn++ % peers;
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

TEST(FailureValue, NorAreItsFirstResults) {
  EXPECT_EQ(reported({1, 1, 31.2}), 1);
  for (const double failed_m : {-10.0, -2.0, 0.1, double{0.1F}, 10.0, 100.0})
    EXPECT_EQ(reported({131.2, failed_m, failed_m}), 1) << failed_m;
  EXPECT_EQ(reported({65.535, 65.535, 65.535, 131.2}), 2);
}

TEST(FailureValue, NorIsItForOnePeerOrBesideANearOne) {
  EXPECT_EQ(reported({31.2, 1, 30.7, 1, 1, -2, -3, 10}, 1), 2);
  EXPECT_EQ(reported({2.3, 31.2, 2.1, 1, 2.2, 1}, 2), 4);
}

TEST(FailureValue, NorAreTheRepeatsOfALongOneWithAFraction) {
  EXPECT_EQ(reported({131.2, 131.1, 65.535, 65.535, 131.3, 65.535}, 1), 4);
}

TEST(FailureValue, OpenNorIsALongOneWithAFraction) {
  const std::size_t ranges = reported({131.2, 65.535, 130.7, 65.535}, 1);
  testing::expect_failure("ranges", [&] { EXPECT_EQ(ranges, 2); });
}

TEST(FailureValue, NorIsItForAPeerThatAlwaysFails) {
  FailureValue guard;
  for (int round = 0; round < 20; ++round) {
    const hal::RangingResult sound{.peer = 2, .distance_m = 31.2 + 0.01 * round};
    const hal::RangingResult failed{.peer = 3, .distance_m = 65.535};
    guard.note(sound);
    EXPECT_FALSE(guard.is_in(sound));
    guard.note(failed);
    EXPECT_TRUE(round == 0 || guard.is_in(failed)) << round;
  }
}

TEST(FailureValue, OpenNorIsItBeforeTheRadioHasScattered) {
  const std::size_t ranges = reported({31.2, 65.535, 31.1, 65.535, 31.3, 65.535}, 2);
  testing::expect_failure("ranges", [&] { EXPECT_EQ(ranges, 3); });
}

TEST(FailureValue, ANewPeerOrAPathThatClearsCostsNoRange) {
  EXPECT_EQ(reported({31.21, 31.25, 31.25, 18.43, 18.47, 18.47}, 1), 6);
  FailureValue guard;
  guard.note({.peer = 2, .distance_m = 31.21});
  guard.note({.peer = 2, .distance_m = 31.25});
  guard.note({.peer = 3, .distance_m = 18.43});
  const hal::RangingResult second{.peer = 3, .distance_m = 18.47};
  guard.note(second);
  EXPECT_FALSE(guard.is_in(second));
}

TEST(FailureValue, ANearPeerCostsOneRange) {
  EXPECT_EQ(reported({0.8, 1.3, 1, -0.2, 0.8}, 1), 4);
  EXPECT_EQ(reported({19.6, 20, 20, 20.3}, 1), 4);
}

TEST(FailureValue, OpenASteadyNearPeerIsRanged) {
  const std::size_t ranges = reported({1.5, 1.5, 1.5}, 1);
  testing::expect_failure("ranges", [&] { EXPECT_EQ(ranges, 3); });
}

TEST(FailureValue, ASurveysDistancesAreConstants) {
  EXPECT_EQ(reported({1, 12.3, 10, 1, 12.3, 10}, 3, true), 6);
  EXPECT_EQ(reported({10, 10, 10, 10, 10, 10, 10, 10, 10}, 3, true), 9);
}

TEST(FailureValue, ARadioMayCountTicksOfAnyLength) {
  constexpr double kTickM = 3.747;
  const std::vector<std::pair<DeviceId, int>> ticks{{2, 5}, {3, 5}, {4, 8}, {5, 8}, {6, 11}, {7, 11}};
  FailureValue guard;
  for (int round = 0; round < 4; ++round) {
    for (const auto& [peer, count] : ticks) {
      const hal::RangingResult result{.peer = peer, .distance_m = count * kTickM};
      guard.note(result);
      EXPECT_TRUE(round < 2 || !guard.is_in(result)) << peer;
    }
  }
}

TEST(FailureValue, ARadioMayRoundToWholeMetres) {
  EXPECT_EQ(reported({3, 3, 4, 3, 3, 3, 3, 3, 3, 3}), std::min<std::size_t>(kMaxReportRangings, 10));
}

}  // namespace
}  // namespace canopy::relative_nav
