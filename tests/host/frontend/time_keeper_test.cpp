#include "frontend/time_keeper.h"

#include <gtest/gtest.h>

#include "os/descriptor.h"
#include "support/expected_failure.h"

namespace canopy::frontend {
namespace {

constexpr std::int64_t kS = kNsPerSecond;
constexpr std::int64_t kMs = kNsPerMs;

// At first the count reads the same as the host's clock, and epoch n is due at n + 1.25 s.
class Keeping : public ::testing::Test {
 protected:
  Keeping() { keeper_.follow({0, 0, 0}, 0); }

  void fall_behind(std::int64_t at_ns, std::int64_t behind_ns) {
    keeper_.follow({at_ns, at_ns - behind_ns, 0}, at_ns);
  }
  Deadline state(hal::Status status, Epoch epoch, LocalNs due, LocalNs shown_at = 0) {
    hal::Output output;
    output.status = status;
    output.epoch = epoch;
    output.time_shown_at = shown_at;
    output.due_doubt_ns = doubt_ns_;
    return keeper_.deadline(output, due);
  }
  Deadline fix(Epoch epoch, LocalNs due, LocalNs shown_at = 0) {
    return state(hal::Status::kFix, epoch, due, shown_at);
  }
  Deadline no_fix(Epoch epoch, LocalNs due, LocalNs shown_at = 0) {
    return state(hal::Status::kNoFix, epoch, due, shown_at);
  }

  TimeKeeper keeper_;
  LocalNs doubt_ns_ = 0;
};

TEST_F(Keeping, JumpsBackThatTheDeviceNeverSeesAddUpWithoutLimit) {
  for (int step = 1; step <= 1000; ++step) {
    const std::int64_t host_ns = step * kS;
    fall_behind(host_ns, step * 900'000LL);
    ASSERT_EQ(no_fix(step, host_ns + 100 * kMs).monotonic_ns, host_ns + 100 * kMs);
  }
}

TEST_F(Keeping, DeviceThatAllowsForAJumpBackKeepsItsDeadline) {
  EXPECT_EQ(no_fix(0, 1250 * kMs).monotonic_ns, 1250 * kMs);
  fall_behind(2 * kS, 300 * kMs);
  EXPECT_EQ(no_fix(9, 10250 * kMs).monotonic_ns, 10250 * kMs);
  // Counted seconds allow for a host's clock that is 100 ppm slow.
  EXPECT_EQ(no_fix(19, 19950 * kMs).monotonic_ns, 20249 * kMs);
}

TEST_F(Keeping, CountsOnNoFurtherThanASlewedClockAllows) {
  no_fix(0, 1250 * kMs);
  fall_behind(2 * kS, 300 * kMs);
  keeper_.watch({10 * kS, 0, -40 * kMs});
  EXPECT_EQ(no_fix(10, 10950 * kMs).monotonic_ns, 11209 * kMs);
}

TEST_F(Keeping, JumpBeforeTheSignalShowedTheTimeCostsNothing) {
  fall_behind(2 * kS, 120 * kMs);
  const Deadline deadline = no_fix(9, 10130 * kMs, 3 * kS);
  EXPECT_EQ(deadline.monotonic_ns, 10250 * kMs);
  EXPECT_EQ(deadline.doubt_ns, 0);
}

TEST_F(Keeping, TheDoubtCoversAJumpEitherWayAndAnEarlierFixNarrowsIt) {
  doubt_ns_ = 2 * kMs;
  fall_behind(kS, -100 * kMs);
  const Deadline first = no_fix(1, 2250 * kMs);
  EXPECT_EQ(first.monotonic_ns, 2150 * kMs);
  EXPECT_EQ(first.doubt_ns, 102 * kMs);
  EXPECT_EQ(fix(3, 4350 * kMs, 3 * kS).doubt_ns, 2 * kMs);
  doubt_ns_ = 5 * kS;
  EXPECT_LT(no_fix(4, 5350 * kMs, 3 * kS).doubt_ns, 30 * kMs);
}

// The signal then shows a time that is 300 ms earlier at each count.
TEST_F(Keeping, SamplesThatGrowLaterThanStatedMoveNoDeadlineUntilTheyCatchUp) {
  keeper_.set_dated_by_arrival(true);
  doubt_ns_ = 50 * kMs;
  fix(0, 1200 * kMs);
  for (Epoch epoch = 5; epoch < 100; ++epoch) {
    keeper_.watch({epoch * kS + 1450 * kMs});
    const Deadline deadline = fix(epoch, epoch * kS + 1500 * kMs);
    EXPECT_LE(deadline.monotonic_ns, epoch * kS + 1200 * kMs);
    EXPECT_EQ(deadline.why_missed, hal::Reason::kSamplesLate);
  }
  const Deadline deadline = fix(101, 102'200 * kMs);
  EXPECT_EQ(deadline.monotonic_ns, 102'200 * kMs);
  EXPECT_EQ(deadline.why_missed, hal::Reason::kNone);
}

// The device finds the time 200 ms ahead of the count, before the driver has moved the count past the loss.
TEST_F(Keeping, AFixBetweenALossAndItsRepairMakesNoLaterSamplesSeemLate) {
  keeper_.set_dated_by_arrival(true);
  keeper_.note_overdue(200 * kMs);
  keeper_.watch({kS});
  fix(0, 1050 * kMs);
  keeper_.note_overdue(0);
  EXPECT_EQ(fix(9, 10250 * kMs, 4 * kS).monotonic_ns, 10250 * kMs);
}

// The host's clock gains 200 ms, and the driver moves the origin on only after the fix.
TEST_F(Keeping, AFixDuringAFastSlewMakesNoLaterSamplesSeemLate) {
  keeper_.set_dated_by_arrival(true);
  fall_behind(kS, 0);
  keeper_.watch({4 * kS, 0, 200 * kMs});
  fix(3, 4250 * kMs);
  fall_behind(5 * kS, 200 * kMs);
  EXPECT_EQ(fix(19, 20250 * kMs, 14 * kS).monotonic_ns, 20450 * kMs);
}

// At 8%, the host's clock loses 8 ms more in the 100 ms from the last reading to the deadline.
TEST_F(Keeping, AllowsForASlowClockToGoOnLosingUntilTheDeadline) {
  for (LocalNs local = 0; local <= 3150 * kMs; local += 50 * kMs) {
    const std::int64_t host_ns = local * 92 / 100;
    keeper_.watch({host_ns, 0, host_ns - local});
    keeper_.follow({host_ns, local, 0}, host_ns);
  }
  EXPECT_LE(fix(2, 3250 * kMs).monotonic_ns, 3250 * kMs * 92 / 100);
}

TEST_F(Keeping, AFirstDeadlineThatALossLeavesVagueIsNotPlacedUntilTheSignalShowsTheTime) {
  fall_behind(26 * kS, 25 * kS);
  keeper_.watch({31 * kS});
  EXPECT_FALSE(no_fix(30, 6250 * kMs).is_placed);
  keeper_.watch({61 * kS});
  const Deadline deadline = fix(60, 36250 * kMs, 30 * kS);
  EXPECT_TRUE(deadline.is_placed);
  EXPECT_EQ(deadline.monotonic_ns, 61250 * kMs);
}

TEST_F(Keeping, ADeadlineThatALeapLeavesVagueIsNotPlacedEither) {
  EXPECT_TRUE(fix(0, 1250 * kMs).is_placed);
  doubt_ns_ = 2 * kS;
  for (const Epoch epoch : {1, 2}) {
    keeper_.watch({epoch * kS + 1100 * kMs});
    EXPECT_FALSE(no_fix(epoch, epoch * kS - 750 * kMs).is_placed);
  }
}

// The stated delay is 0.3 s, and the true one stands still for the first fixes. It then falls by 10 ms a
// second.
TEST_F(Keeping, ADelayThatFallsCostsFixesOnlyOnceItHasFallenByMoreThanWasStated) {
  keeper_.set_dated_by_arrival(true);
  doubt_ns_ = 300 * kMs;
  for (Epoch epoch = 0; epoch < 60; ++epoch) {
    const std::int64_t gained_ns = std::max<Epoch>(epoch - 5, 0) * 10 * kMs;
    const LocalNs local = epoch * kS + 900 * kMs;
    fall_behind(local - gained_ns, -gained_ns);
    keeper_.watch({local - gained_ns});
    const hal::Reason why = fix(epoch, local + 50 * kMs, local).why_missed;
    EXPECT_EQ(why, gained_ns <= 320 * kMs ? hal::Reason::kNone : hal::Reason::kSamplesLate) << epoch;
  }
}

// The next run's count begins at 10 s, with samples that are 2 s old.
TEST_F(Keeping, SamplesThatWaitedThroughARestartAreLateUnlessTheHostHasSlept) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  const TimeKeeper::Held held = keeper_.held().value_or(TimeKeeper::Held{});
  for (const auto& [late_ns, suspended_ns, why] : {std::tuple{2 * kS, 0 * kS, hal::Reason::kSamplesLate},
                                                   {0, 0, hal::Reason::kNone},
                                                   {60 * kS, 0, hal::Reason::kNone},
                                                   {2 * kS, 600 * kS, hal::Reason::kNone}}) {
    keeper_ = TimeKeeper({10 * kS, suspended_ns});
    keeper_.recall(held);
    keeper_.set_dated_by_arrival(true);
    keeper_.follow({10 * kS, 0, 0}, 10 * kS);
    keeper_.watch({21200 * kMs + late_ns, suspended_ns});
    EXPECT_EQ(fix(20, 11250 * kMs + late_ns).why_missed, why);
  }
}

TEST_F(Keeping, ALongBacklogIsLateAfterARestartOrFromTheStartIfTheAssistanceSpeaksForIt) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  const TimeKeeper::Held held = keeper_.held().value_or(TimeKeeper::Held{});
  // The assistance agrees with the host's clock, is ahead of it, agrees with the samples, or is far behind.
  for (const auto& [assisted_s, why] : {std::pair{10.4, hal::Reason::kSamplesLate},
                                        {15.0, hal::Reason::kSamplesLate},
                                        {2.0, hal::Reason::kNone},
                                        {-1e8, hal::Reason::kNone}}) {
    for (const bool has_record : {true, false}) {
      keeper_ = TimeKeeper({10 * kS});
      has_record ? keeper_.recall(held) : keeper_.note_synchronised({{-200 * kMs, 200 * kMs}});
      keeper_.set_dated_by_arrival(true);
      keeper_.follow({10 * kS, 0, 0}, 10 * kS);
      keeper_.note_assisted(assisted_s, 0);
      keeper_.watch({29200 * kMs});
      EXPECT_EQ(fix(20, 19250 * kMs).why_missed, why) << assisted_s << ' ' << has_record;
    }
  }
}

// The backlog is 8 s, and the wall clock 5 s slow. Its twin is the record of a signal that was 8 s ahead.
TEST_F(Keeping, OpenALongBacklogIsLateAfterARestartUnderASlowWallClock) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  const TimeKeeper::Held held = keeper_.held().value_or(TimeKeeper::Held{});
  keeper_ = TimeKeeper({10 * kS});
  keeper_.recall(held);
  keeper_.set_dated_by_arrival(true);
  keeper_.follow({10 * kS, 0, 0}, 10 * kS);
  keeper_.note_assisted(5, 0);
  keeper_.watch({29200 * kMs});
  const hal::Reason why = fix(20, 19250 * kMs).why_missed;
  testing::expect_failure("why", [&] { EXPECT_EQ(why, hal::Reason::kSamplesLate); });
}

TEST_F(Keeping, ATimeServerThatLeapsFarAheadAfterAFixCostsNone) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  keeper_.note_synchronised({{-18200 * kMs, -17800 * kMs}});
  keeper_.note_assisted(28, 10 * kS);
  keeper_.watch({11200 * kMs});
  EXPECT_EQ(fix(10, 11250 * kMs).why_missed, hal::Reason::kNone);
}

// The samples fall behind as fast as the clock is held back, so on that clock they seem as prompt as ever.
TEST_F(Keeping, ABackwardSlewHidesNoBacklog) {
  constexpr Epoch kUp = 3600;
  for (const std::int64_t slew_ns : {83 * kMs, 10 * kMs, 2 * kMs}) {
    keeper_ = TimeKeeper();
    keeper_.set_dated_by_arrival(true);
    keeper_.follow({0, 0, 0}, 0);
    for (Epoch k = 0; k * slew_ns < kS; ++k) {
      const LocalNs due = (kUp + k) * kS + 1250 * kMs;
      keeper_.watch({due - 100 * kMs, 0, -k * slew_ns});
      const bool is_timely = fix(kUp + k, due).why_missed == hal::Reason::kNone;
      ASSERT_TRUE(k > 0 || is_timely);
      ASSERT_TRUE(k * slew_ns < 150 * kMs || !is_timely) << slew_ns << " in second " << k;
    }
  }
}

TEST_F(Keeping, ABackwardSlewWhileTheDaemonIsDownHidesNoBacklog) {
  constexpr Epoch kUp = 3600;
  keeper_.set_dated_by_arrival(true);
  fix(kUp, kUp * kS + 1250 * kMs);
  const TimeKeeper::Held held = keeper_.held().value_or(TimeKeeper::Held{});
  for (const auto& [down_s, late_ns, why] : {std::tuple{17, kS, hal::Reason::kSamplesLate},
                                             {3600, kS, hal::Reason::kSamplesLate},
                                             {17, 0, hal::Reason::kNone}}) {
    const std::int64_t slewed_ns = -1250 * kMs;
    const std::int64_t start_ns = (kUp + down_s) * kS + slewed_ns + late_ns;
    keeper_ = TimeKeeper({start_ns, 0, slewed_ns});
    keeper_.recall(held);
    keeper_.set_dated_by_arrival(true);
    keeper_.follow({start_ns, 0, 0}, start_ns);
    keeper_.watch({start_ns + 1200 * kMs, 0, slewed_ns});
    EXPECT_EQ(fix(kUp + down_s, 1250 * kMs).why_missed, why) << down_s;
  }
}

// As in some virtual machines, the hardware's clock is 1% fast.
TEST_F(Keeping, ASlewThatHasLastedSinceTheBootMakesNoSamplesSeemLate) {
  keeper_.set_dated_by_arrival(true);
  for (Epoch epoch = 100; epoch < 1000; ++epoch) {
    const LocalNs due = epoch * kS + 1250 * kMs;
    keeper_.watch({due - 100 * kMs, 0, -due / 100});
    ASSERT_EQ(fix(epoch, due).why_missed, hal::Reason::kNone) << epoch;
  }
}

TEST_F(Keeping, ARecordShowsABacklogAfterALongTimeDown) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  const TimeKeeper::Held held = keeper_.held().value_or(TimeKeeper::Held{});
  for (const auto& [down_s, late_ms, why] :
       {std::tuple{600, 260, hal::Reason::kSamplesLate},
        {7200, 2000, hal::Reason::kSamplesLate},
        {7200, 700, hal::Reason::kNone}}) {  // a clock that is 97 ppm fast
    const std::int64_t start_ns = down_s * kS + late_ms * kMs;
    keeper_ = TimeKeeper({start_ns});
    keeper_.recall(held);
    keeper_.set_dated_by_arrival(true);
    keeper_.follow({start_ns, 0, 0}, start_ns);
    keeper_.watch({start_ns + 1200 * kMs});
    EXPECT_EQ(fix(down_s, 1250 * kMs).why_missed, why) << down_s;
  }
}

TEST_F(Keeping, ADeadlineThatIsCountedOnThroughANightIsTooVagueForALine) {
  constexpr Epoch kNight = Epoch{8} * 3600;
  keeper_.set_dated_by_arrival(true);
  ASSERT_TRUE(fix(0, 1250 * kMs).is_placed);
  keeper_.watch({2 * kS, kNight * kS});
  keeper_.watch({6200 * kMs, kNight * kS});
  const Deadline deadline = no_fix(kNight + 5, 6250 * kMs);
  EXPECT_GE(deadline.monotonic_ns + deadline.doubt_ns, 6250 * kMs);
  EXPECT_FALSE(deadline.is_placed);
  EXPECT_TRUE(fix(kNight + 6, 7250 * kMs).is_placed);
}

TEST_F(Keeping, ASynchronisedClockShowsSamplesThatAreLateFromTheStart) {
  keeper_.set_dated_by_arrival(true);
  keeper_.note_synchronised({{-200 * kMs, 200 * kMs}});
  keeper_.watch({2200 * kMs});
  const Deadline deadline = fix(0, 2250 * kMs);
  EXPECT_EQ(deadline.why_missed, hal::Reason::kSamplesLate);
  EXPECT_EQ(deadline.monotonic_ns, 1050 * kMs);
  EXPECT_EQ(fix(2, 3250 * kMs).why_missed, hal::Reason::kNone);
}

// Its twin has prompt samples, on a machine that was started a second sooner.
TEST_F(Keeping, OpenSamplesThatAreLateFromTheStartGiveNoLateDeadlineWithoutATimeService) {
  keeper_.set_dated_by_arrival(true);
  const std::int64_t stated_ns = fix(0, 2250 * kMs).monotonic_ns;
  testing::expect_failure("stated_ns", [&] { EXPECT_LE(stated_ns, 1250 * kMs); });
}

// The true delay is zero at first, and then 0.3 s.
TEST_F(Keeping, OpenADelayThatGrowsWithinTheLongestLimitCostsNoFix) {
  keeper_.set_dated_by_arrival(true);
  keeper_.set_delay(500 * kMs, 0);
  doubt_ns_ = 500 * kMs;
  ASSERT_EQ(fix(0, 750 * kMs).why_missed, hal::Reason::kNone);
  keeper_.watch({11000 * kMs});
  const hal::Reason why = fix(10, 11050 * kMs).why_missed;
  testing::expect_failure("why", [&] { EXPECT_EQ(why, hal::Reason::kNone); });
}

// The samples are prompt, and the wall clock has gained a second in its sleep.
TEST_F(Keeping, OpenAStartAfterASuspendThatWasCountedTooLongHasFixes) {
  keeper_.set_dated_by_arrival(true);
  keeper_.note_synchronised({{-1200 * kMs, -800 * kMs}}, false);
  keeper_.watch({1200 * kMs});
  const hal::Reason why = fix(0, 1250 * kMs).why_missed;
  testing::expect_failure("why", [&] { EXPECT_EQ(why, hal::Reason::kNone); });
}

TEST_F(Keeping, ASynchronisedClockEndsTheRefusalAfterASignalThatWasAhead) {
  keeper_.set_dated_by_arrival(true);
  fix(3, 1250 * kMs);
  keeper_.watch({11200 * kMs});
  EXPECT_EQ(fix(10, 11250 * kMs).why_missed, hal::Reason::kSamplesLate);
  keeper_.note_synchronised({{-200 * kMs, 200 * kMs}});
  EXPECT_EQ(fix(11, 12250 * kMs).why_missed, hal::Reason::kNone);
}

// The clock has lost a second in a suspend, and the samples are as late.
TEST_F(Keeping, AClockThatMayHaveSleptSinceItsCorrectionEndsNoRefusal) {
  keeper_.set_dated_by_arrival(true);
  fix(0, 1250 * kMs);
  keeper_.watch({12200 * kMs});
  keeper_.note_synchronised({{800 * kMs, 1200 * kMs}}, false);
  EXPECT_EQ(fix(10, 12250 * kMs).why_missed, hal::Reason::kSamplesLate);
}

TEST_F(Keeping, ASynchronisedClockOfAnotherDayThanTheSignalChangesNothing) {
  for (const std::int64_t zero_ns : {-86400 * kS, 86400 * kS}) {
    keeper_ = TimeKeeper();
    keeper_.set_dated_by_arrival(true);
    keeper_.note_synchronised({{zero_ns, zero_ns}});
    EXPECT_EQ(fix(0, 1250 * kMs).why_missed, hal::Reason::kNone);
    keeper_.watch({4200 * kMs});
    EXPECT_EQ(fix(1, 4250 * kMs).why_missed, hal::Reason::kSamplesLate);
  }
}

TEST_F(Keeping, TheWaitForTheFirstSampleLeavesNoDoubt) {
  keeper_ = TimeKeeper();
  keeper_.follow({std::int64_t{1} << 61, 0, 0}, 0);
  fall_behind(kS, kS);
  EXPECT_EQ(fix(0, 1250 * kMs, -5 * kS).doubt_ns, 0);
}

TEST_F(Keeping, TheDeadlinesOfARecordingMoveEitherWay) {
  fix(0, 1250 * kMs);
  EXPECT_EQ(fix(1, 2050 * kMs).monotonic_ns, 2050 * kMs);
  EXPECT_EQ(fix(2, 3550 * kMs).monotonic_ns, 3550 * kMs);
}

TEST_F(Keeping, AfterASuspendCountsOnFromTheLastDeadlineUntilTheSignalBearsOutTheTime) {
  keeper_.set_dated_by_arrival(true);
  keeper_.watch({9 * kS, os::kSuspendedSlackNs});
  EXPECT_EQ(fix(10, 10 * kS).why_missed, hal::Reason::kNone);
  keeper_.watch({10 * kS, 600 * kS});
  EXPECT_EQ(fix(11, 11 * kS).why_missed, hal::Reason::kLate);
  const auto seconds = [](const Deadline& deadline) {
    EXPECT_EQ(deadline.boottime_ns - deadline.monotonic_ns, 600 * kS);
    return static_cast<double>(deadline.boottime_ns + deadline.doubt_ns) * 1e-9;
  };
  const Deadline counted_on = no_fix(12, 12 * kS);
  EXPECT_NEAR(counted_on.boottime_ns, 12 * kS, kMs);
  EXPECT_NEAR(seconds(counted_on), 12.021, 0.001);  // with a loss that the last fix could not see
  EXPECT_NEAR(seconds(no_fix(613, 13 * kS)), 612.95, 0.05);
  // A recording goes on from where it was.
  EXPECT_EQ(seconds(fix(14, 14 * kS)), 614);
  EXPECT_EQ(seconds(no_fix(15, 15 * kS)), 615);
}

}  // namespace
}  // namespace canopy::frontend
