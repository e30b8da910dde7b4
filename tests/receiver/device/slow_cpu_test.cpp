// Whole clusters under the event `slow_cpu`, with every claim checked.
#include <gtest/gtest.h>

#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

TEST(SlowCpu, ACrowdWhoseAnswersTakeTwiceTheirMarginKeepsItsPooledFixes) {
  const world::World world(world::parse_scenario(R"(
    duration_s = 24
    venue = [{devices = 14, cn0_dbhz = [24, 28], churn_per_min = 0}]
    event = [{kind = "slow_cpu", at_s = 10, for_s = 20, factor = 70}])"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  int pooled = 0;
  for (const auto& [id, seconds] : devices) {
    for (int second = 14; second < 24; ++second) {
      const check::Second& answer = seconds.at(world.first_epoch() + second);
      pooled += answer.fix && answer.peers > 0 ? 1 : 0;
    }
  }
  EXPECT_GE(pooled, 126) << "of 140";
}

}  // namespace
}  // namespace canopy::device
