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

TEST(FailureValue, NorIsALongOneWithAFraction) { EXPECT_EQ(reported({131.2, 65.535, 130.7, 65.535}, 1), 2); }

// The second peer is out of reach throughout.
TEST(FailureValue, NorIsOneThatARadioWithFineStepsGivesAgainAndAgain) {
  EXPECT_EQ(reported({31.21, 65.535, 31.24, 65.535, 31.18, 65.535}, 2), 3);
}

TEST(FailureValue, ARepeatKeepsItsVerdictWhenTheEvidenceHasBeenForgotten) {
  const auto is_failed_at_last = [](std::vector<double> distances_m) {
    distances_m.resize(200, distances_m.back());
    FailureValue guard;
    for (const double distance_m : distances_m) guard.note({.peer = 2, .distance_m = distance_m});
    return guard.is_in({.peer = 2, .distance_m = distances_m.back()});
  };
  EXPECT_TRUE(is_failed_at_last({65.535, 131.2, 65.535}));
  // A driver that smooths its distances may hold one for long.
  EXPECT_FALSE(is_failed_at_last({31.21, 31.22}));
}

// A ride of 66 m towards the peer gives the same two distances, and must not be hidden.
TEST(FailureValue, OpenNorIsTheFirstOfALongOneWithAFraction) {
  const std::size_t ranges = reported({131.2, 65.535}, 1);
  testing::expect_failure("ranges", [&] { EXPECT_EQ(ranges, 1); });
}

TEST(FailureValue, ADistanceThatARideHasShortenedMayStay) {
  EXPECT_EQ(reported({131.2, 131.3, 65.4, 65.4, 65.4}, 1), 5);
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

TEST(FailureValue, APreciseRadioMayRepeatItself) {
  EXPECT_EQ(reported({31.2, 18.4, 31.3, 18.4, 31.2, 18.4}, 2), 6);
}

TEST(FailureValue, ARadioMayRoundToWholeMetres) {
  EXPECT_EQ(reported({3, 3, 4, 3, 3, 3, 3, 3, 3, 3}), std::min<std::size_t>(kMaxReportRangings, 10));
}

}  // namespace
}  // namespace canopy::relative_nav
