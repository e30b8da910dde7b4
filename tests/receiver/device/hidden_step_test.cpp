// A step of the oscillator that neither the signal nor the assistance shows when it happens.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// A device that held its time through the tunnel named 13 wrong epochs, which Galileo's pilots seemed to
// confirm.
TEST(HiddenStep, OfASecondInATunnelNamesNoWrongEpoch) {
  const world::World world(world::parse_scenario(R"(seed = 7
    duration_s = 42
    assist = {time_ms = 20}
    venue = [{devices = 1, cn0_dbhz = [19, 23], churn_per_min = 0}]
    event = [{kind = "fade", at_s = 16, for_s = 10, db = 99},
             {kind = "clock_jump", at_s = 18.4, jump_us = 1000000},
             {kind = "bad_assist", at_s = 18.4, for_s = 100, time_s = 1.0}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GE(verdict.tally.fixes, 20U);
}

}  // namespace
}  // namespace canopy::device
