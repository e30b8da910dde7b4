#include <gtest/gtest.h>

#include "check/verdict.h"
#include "device/epoch_plan.h"
#include "device/signal_needs.h"
#include "support/expected_failure.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// One of forty devices whose peers all take as much signal as it asks for.
class Sleep : public ::testing::Test {
 protected:
  Sleep() {
    fusion_.fix.emplace().bound_h_m = 35;
    fusion_.peers_weight = 0.9;
    fusion_.findings.ranges.resize(20);
    own_.slices.emplace_back().id = {gnss::System::kGalileo, 1};
  }

  double gap_after(int epochs) {
    const std::vector<const NamedGrid*> grids(40, &peer_);
    for (int k = 0; k < epochs; ++k) {
      own_.looks = (1 - gap_s()) / gnss::kBitS;
      peer_.grid.looks = std::clamp(cycle_.request(), 10U, 43U);
      for (auto& range : fusion_.findings.ranges) range.deflection = deflection_ * peer_.grid.looks / 43;
      for (const unsigned blocks : requests_) cycle_.hear({.signal_blocks = blocks});
      cycle_.observe({fusion_, fusion_.fix.has_value(), grids, &own_, ride_evidence_ * own_.looks / 50});
    }
    return gap_s();
  }
  double gap_s(bool waits_for_signal = false) const {
    const HeadStarts head_starts{.own_s = kSendByS - first_part_s_};
    return plan_epoch({.head_starts = head_starts, .enough = cycle_.enough(waits_for_signal)}, {}).gap_s;
  }

  static constexpr double kLongestGapS = 0.66;
  SignalNeeds cycle_;
  Fusion fusion_;
  NamedGrid peer_;
  Grid own_;
  double first_part_s_ = 0.86;
  std::vector<unsigned> requests_;
  // With whole windows.
  double deflection_ = 90;
  double ride_evidence_ = 20;
};

TEST_F(Sleep, DeepensByStepsAndIsNotEndedByTheNoiseThatItAdds) {
  EXPECT_LT(gap_after(1), 0.3);
  EXPECT_DOUBLE_EQ(gap_after(10), kLongestGapS);
  EXPECT_DOUBLE_EQ(gap_after(30), kLongestGapS);
  EXPECT_EQ(cycle_.request(), 0U);
}

TEST_F(Sleep, LeavesEarlyPartsTheirSignal) {
  gap_after(10);
  first_part_s_ = 0.5;
  EXPECT_DOUBLE_EQ(gap_s(), 0.3);
  first_part_s_ = 0.2;
  EXPECT_EQ(gap_s(), 0);
}

TEST_F(Sleep, EndsAtOnceWhenTheSignalWeakensAndThePeersAreTold) {
  gap_after(10);
  deflection_ = 14;
  EXPECT_EQ(gap_after(1), 0);
  EXPECT_GE(cycle_.request(), 43U);
}

TEST_F(Sleep, FollowsTheNeediestPeerWhateverTheOthersSayAndDoesNotEchoIt) {
  gap_after(10);
  requests_ = {0, 30, 1, 1};
  EXPECT_DOUBLE_EQ(gap_after(1), 0.26);
  EXPECT_EQ(cycle_.request(), 0U);
  requests_.clear();
  EXPECT_DOUBLE_EQ(gap_after(1), 0.26) << "its message may have been lost";
  EXPECT_DOUBLE_EQ(gap_after(1), kLongestGapS);
}

TEST_F(Sleep, OfAFaintDeviceEndsWithoutWakingItsPeers) {
  ride_evidence_ = 2;
  EXPECT_EQ(gap_after(10), 0);
  EXPECT_EQ(cycle_.request(), 0U);
}

TEST_F(Sleep, NeedsPeersThatCarryTheFix) {
  fusion_.peers_weight = 0.3;
  EXPECT_EQ(gap_after(20), 0);
}

TEST_F(Sleep, NeedsPilotsToWatchTheTime) {
  own_.slices.back().id.system = gnss::System::kGps;
  EXPECT_EQ(gap_after(20), 0);
}

TEST_F(Sleep, NeedsAFixWithANarrowBound) {
  gap_after(10);
  fusion_.fix->bound_h_m = 72;
  EXPECT_EQ(gap_after(4), 0);
  fusion_.fix->bound_h_m = 35;
  ASSERT_DOUBLE_EQ(gap_after(15), kLongestGapS);
  fusion_.fix.reset();
  EXPECT_EQ(gap_after(1), 0);
  EXPECT_DOUBLE_EQ(gap_s(true), kLongestGapS);
}

TEST_F(Sleep, EndsIfSingleGoodFixesKeepGettingLost) {
  for (int loss = 0; loss < 12; ++loss) {
    fusion_.fix->bound_h_m = 35;
    gap_after(3);
    fusion_.fix->bound_h_m = 80;
    gap_after(1);
  }
  EXPECT_EQ(gap_s(), 0);
}

TEST_F(Sleep, IsNotEndedByANewcomerUntilItHasHadTimeToJoin) {
  fusion_.fix.reset();
  gap_after(8);
  EXPECT_EQ(cycle_.request(), 0U);
  gap_after(4);
  EXPECT_EQ(cycle_.request(), 50U);
}

// A fade wakes the devices, and their front ends must then deliver the whole window again.
TEST(SleepingCluster, KeepsItsFixesThroughAFadeOnSamples) {
  const world::World world(world::parse_scenario(R"(duration_s = 36
    venue = [{devices = 12, cn0_dbhz = [26, 30], churn_per_min = 0}]
    event = [{kind = "fade", at_s = 31, for_s = 3, db = 8}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kSamples}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.available.value(), 0.98);
  testing::expect_failure("tally.available", [&] { EXPECT_EQ(verdict.tally.available.value(), 1); });
}

TEST(SleepingCluster, AllowsForAHopThatLiesWhollyInTheGap) {
  const world::World world(world::parse_scenario(R"(duration_s = 22
    venue = [{devices = 12, cn0_dbhz = [26, 30], radius_m = 50, churn_per_min = 0}]
    event = [{kind = "carry", at_s = 19.44, for_s = 0.2, share = 0.1, speed_m_s = 100}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
}

// Its companions stay in the tunnel, so none of them can find the signal for it.
TEST(SearchingInTurns, CostsADeviceWhoseSignalReturnsAloneAtMostThreeSeconds) {
  const world::World world(world::parse_scenario(R"(duration_s = 46
    venue = [{name = "rest", devices = 12, cn0_dbhz = [22, 24], radius_m = 20, churn_per_min = 0},
             {name = "one", devices = 1, cn0_dbhz = [22, 24], radius_m = 20, churn_per_min = 0}]
    event = [{kind = "fade", venue = "rest", at_s = 12, for_s = 99, db = 99},
             {kind = "fade", venue = "one", at_s = 12, for_s = 25, db = 99}])"));
  sweep::SecondsByDevice devices;
  const check::Summary summary =
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  // Alone it has a fix in the third window.
  for (int second = 37 + 2 + 3; second < 45; ++second)
    EXPECT_TRUE(devices.at(13).at(world.first_epoch() + second).fix) << second;
}

}  // namespace
}  // namespace canopy::device
