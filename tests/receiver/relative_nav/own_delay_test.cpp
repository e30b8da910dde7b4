#include "relative_nav/clocks/own_delay.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

constexpr int kWrong = 2;

// A device with ten peers, of which two get their signal as late as it does.
class OwnDelayTest : public testing::Test {
 protected:
  void pass(double delay_m, const Faults& faults = {.peers = kWrong, .own_ride_m = 12}, int peers = 10) {
    now += kNsPerSecond;
    std::vector<SignalTime> times;
    for (int slot = 0; slot <= peers; ++slot)
      times.push_back({slot, now + (slot <= kWrong ? std::llround(delay_m / kLightSpeed * 1e9) : 0), 25});
    delay.observe(times, now);
    delay.observe_residual(residual);
    delay.note(faults);
  }
  void stand(int epochs) {
    for (int epoch = 0; epoch < epochs; ++epoch) pass(0);
  }
  IfRepeated of_last(int seconds) const { return delay.if_repeated(kWrong, now - seconds * kNsPerSecond); }

  OwnDelay delay;
  LocalNs now = 0;
  std::optional<SkyPlace> residual = SkyPlace{Vec2::Zero(), 9};
};

TEST_F(OwnDelayTest, WrongPeersWithTheSameDelayDoNotHideIt) {
  pass(400);
  EXPECT_NEAR(of_last(0).distance_m.value_or(0), 410, 1);
}

TEST_F(OwnDelayTest, AShortDelayLimitsTheWayOnlyAsFarBackAsItWasSeen) {
  stand(11);
  EXPECT_LT(of_last(10).way_m, 30);
  EXPECT_EQ(of_last(11).way_m, INFINITY);
}

TEST_F(OwnDelayTest, ASlowRideUpToTheRepeaterAndPastItCountsInFull) {
  for (int east_m = -80; east_m <= 20; east_m += 10) pass(std::abs(east_m));
  EXPECT_GE(of_last(10).way_m, 100);
}

TEST_F(OwnDelayTest, ARideThatAWindowLeftOpenCounts) {
  stand(10);
  pass(0, {.peers = kWrong, .own_ride_m = 70});
  stand(3);
  EXPECT_GE(of_last(10).way_m, 70);
  pass(0, {.peers = kWrong, .own_ride_m = 12, .older_ride_before_s = -0.43});
  stand(3);
  EXPECT_EQ(of_last(10).way_m, INFINITY);
}

TEST_F(OwnDelayTest, TheLastWindowsLimitTheWayWhateverCameBefore) {
  stand(5);
  pass(0, {.peers = kWrong, .own_ride_m = 90});
  stand(2);
  EXPECT_NEAR(of_last(10).parted_m(-0.2, 100), 13, 0.1);
  // A ride of 22 m/s may have gone on through both windows.
  EXPECT_GT(of_last(10).parted_m(-1.4, 100), 22 * 1.4);
  EXPECT_LT(of_last(10).parted_m(-1.4, 100), 40);
  EXPECT_GT(of_last(10).parted_m(-1.5, 100), 90);
  EXPECT_EQ(of_last(10).parted_m(-3, 100), INFINITY);
}

TEST_F(OwnDelayTest, ARideMayFillTheGapBeforeAWindowOrCrossTheLineToADistantRepeater) {
  stand(3);
  pass(0, {.peers = kWrong, .own_ride_m = 12, .own_gap_s = 0.4});
  EXPECT_GT(of_last(10).parted_m(-0.43, 100), 40);
  pass(900);
  EXPECT_GT(of_last(10).parted_m(-0.2, 100), 90);
}

TEST_F(OwnDelayTest, PeersThatHaveMovedAgainstTheOwnSignalHavePartedFromIt) {
  residual->position_m = {0, 80};
  stand(11);
  residual->position_m = {0, 0};
  stand(1);
  EXPECT_GE(of_last(10).parted_m(-0.2, 100), 80);
  EXPECT_GE(of_last(10).way_m, 80);
  residual.reset();
  stand(1);
  EXPECT_EQ(of_last(10).parted_m(-0.2, 100), INFINITY);
}

TEST_F(OwnDelayTest, AMissedEpochEndsTheHistory) {
  stand(10);
  now += kNsPerSecond;
  stand(3);
  EXPECT_EQ(of_last(10).way_m, INFINITY);
}

TEST_F(OwnDelayTest, PeersThatMayAllBeWrongProveNoShortDelay) {
  stand(10);
  for (int epoch = 0; epoch < 5; ++epoch) pass(0, {.peers = kWrong, .own_ride_m = 12}, kWrong);
  EXPECT_GT(of_last(10).way_m, 5 * 12);
}

TEST_F(OwnDelayTest, WithoutTimestampsNothingIsKnown) {
  pass(0, {.own_ride_m = 12}, 0);
  EXPECT_FALSE(of_last(0).distance_m);
  EXPECT_EQ(of_last(0).way_m, INFINITY);
}

// A ride along a tangent, for as long as its path to the repeater changes by under 5 m/s, and at most 1 s.
TEST(IfRepeated, CoversEveryRideAcrossTheLineToTheRepeater) {
  for (const double distance_m : {10, 50, 200, 1000, 5000}) {
    for (int speed_m_s = 10; speed_m_s <= 100; speed_m_s += 10) {
      int half_m = 0;
      while (2 * (half_m + 1) <= speed_m_s && speed_m_s * (half_m + 1) < 5 * distance_m) ++half_m;
      EXPECT_GE(IfRepeated::ride_m(0, distance_m), 2 * half_m) << distance_m << " m, " << speed_m_s;
    }
  }
}

}  // namespace
}  // namespace canopy::relative_nav
