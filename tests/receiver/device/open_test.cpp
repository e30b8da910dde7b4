// Promises that whole devices still break, and that the checker does not count as breaches.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

check::Tally run(const std::string& scenario, bool solo = false) {
  const world::World world(world::parse_scenario(scenario));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict.tally;
}

TEST(Open, RidersHaveFixesAsSoonAsTheyLeaveATunnel) {
  const check::Tally tally = run(R"(duration_s = 34
      venue = [{devices = 8, cn0_dbhz = [24, 28], churn_per_min = 0}]
      event = [{kind = "fade", at_s = 20, for_s = 10, db = 99},
               {kind = "carry", at_s = 23.5, for_s = 20, speed_m_s = 60}])");
  EXPECT_GT(tally.available.value(), 0.4);
  testing::expect_failure([&] { EXPECT_GT(tally.available.value(), 0.95); });
}

TEST(Open, StrongDevicesFixWithGalileoAlone) {
  const check::Tally tally = run(R"(duration_s = 45
      systems = ["E"]
      venue = [{devices = 6, cn0_dbhz = [40, 45], churn_per_min = 0}])",
                                 true);
  testing::expect_failure([&] { EXPECT_GT(tally.available.value(), 0.95); });
}

TEST(Open, AMovedSignalWithinItsPeersRegionsStatesNoHighConfidence) {
  const check::Tally tally = run(R"(seed = 110
      duration_s = 50
      systems = ["G", "E"]
      start = 2089-02-26T04:40:19Z
      origin = {lat_deg = 45.03, lon_deg = -46.21, height_m = 9000}
      link = {delay_ms = [0, 0], range_m = 5000}
      [[venue]]
      name = "a"
      devices = 11
      cn0_dbhz = [14, 19]
      radius_m = 10
      walking = 0
      churn_per_min = 0
      [[venue]]
      name = "b"
      devices = 1
      north_m = 150
      cn0_dbhz = [22, 27]
      radius_m = 10
      floors = 1
      walking = 0
      churn_per_min = 0
      rician_k_db = 100
      echo_delay_m = 0
      shared_excess_m = 0
      [[event]]
      kind = "liar"
      venue = "b"
      at_s = 0
      for_s = 120
      offset_m = 371)");
  const check::ConfidenceTenth& surest = tally.calibration.back();
  const double claimed = surest.confidence_sum / static_cast<double>(surest.within_15_m.of);
  testing::expect_failure([&] { EXPECT_GE(surest.within_15_m.value(), claimed - 0.02); });
}

}  // namespace
}  // namespace canopy::device
