#include "device/duty_cycle.h"

#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

class Sleep : public ::testing::Test {
 protected:
  Sleep() {
    peer_.grid.looks = 43;
    fusion_.fix.emplace().bound_h_m = 35;
    set_sigmas(55);
  }

  void set_sigmas(double sigmas) { fusion_.findings.powers.assign(20, {1, 1, 1 / sigmas}); }
  // Whether it sleeps after so many more epochs.
  bool sleeps_after(int epochs, double window_s = 0.86) {
    const NamedGrid* const grids = &peer_;
    for (int k = 0; k < epochs; ++k) cycle_.observe(fusion_, fusion_.fix.has_value(), {&grids, 1});
    return cycle_.sleeps(window_s);
  }

  DutyCycle cycle_;
  Fusion fusion_;
  NamedGrid peer_;
};

TEST_F(Sleep, WaitsForCalmEpochsAndALongWindow) {
  EXPECT_FALSE(sleeps_after(2));
  ASSERT_TRUE(sleeps_after(1));
  EXPECT_FALSE(sleeps_after(1, 0.7));
}

TEST_F(Sleep, IsNotEndedByTheNoiseThatItAdds) {
  ASSERT_TRUE(sleeps_after(10));
  peer_.grid.looks = 18;
  set_sigmas(35);
  EXPECT_TRUE(sleeps_after(10));
  EXPECT_FALSE(cycle_.needs_signal());
}

TEST_F(Sleep, EndsAtOnceWhenTheSignalWeakensAndThePeersAreTold) {
  ASSERT_TRUE(sleeps_after(10));
  set_sigmas(30);
  EXPECT_FALSE(sleeps_after(1));
  EXPECT_TRUE(cycle_.needs_signal());
}

TEST_F(Sleep, EndsAtOnceForAPeerWhoNeedsTheSignal) {
  ASSERT_TRUE(sleeps_after(10));
  peer_.grid.needs_signal = true;
  EXPECT_FALSE(sleeps_after(1));
  EXPECT_FALSE(cycle_.needs_signal());
}

TEST_F(Sleep, NeedsAFixWithANarrowBound) {
  fusion_.fix->bound_h_m = 60;
  EXPECT_FALSE(sleeps_after(10));
  fusion_.fix.reset();
  EXPECT_FALSE(sleeps_after(10));
}

// A fade wakes the devices, and their front ends must then deliver the whole window again.
TEST(SleepingCluster, KeepsItsFixesThroughAFadeOnSamples) {
  const world::World world(world::parse_scenario(R"(duration_s = 36
    venue = [{devices = 12, cn0_dbhz = [26, 30], churn_per_min = 0}]
    event = [{kind = "fade", at_s = 31, for_s = 3, db = 8}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kSamples}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_EQ(verdict.tally.available.value(), 1);
}

}  // namespace
}  // namespace canopy::device
