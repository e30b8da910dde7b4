// Whole devices that multicast on a channel that is nearly full.
#include <gtest/gtest.h>

#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// Each has the share of the air that one of 300 has at 1 Mbit/s.
TEST(SharedAir, MostGridsComeInTimeSoonAfterTheStart) {
  const world::World world(world::parse_scenario(R"(
    duration_s = 14
    link = {multicast = true, air_mbit_s = 0.037}
    venue = [{devices = 12, cn0_dbhz = [20, 24], churn_per_min = 0}])"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  double peers = 0;
  for (const auto& [id, seconds] : devices) {
    for (int second = 9; second < 13; ++second) peers += seconds.at(world.first_epoch() + second).peers;
  }
  EXPECT_GT(peers / (4 * 12 * 11), 0.7);
}

}  // namespace
}  // namespace canopy::device
