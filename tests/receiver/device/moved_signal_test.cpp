// Whole devices that cannot exclude that their own signal has been moved.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

check::Tally run(const std::string& scenario) {
  const world::World world(world::parse_scenario(scenario));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict.tally;
}

TEST(MovedSignal, BeyondItsRangesToThePeersStatesNoHighConfidence) {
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
  EXPECT_GE(surest.within_15_m.value(), claimed - 0.02);
}

check::Tally run_far_rider() {
  return run(R"(duration_s = 200
      systems = ["G"]
      assist = {follows = false}
      link = {kbit_s = 5}
      venue = [{name = "rider", devices = 1, cn0_dbhz = [35, 40], churn_per_min = 0}]
      event = [{kind = "crowd", at_s = 0, for_s = 12, devices = 12},
               {kind = "fade", at_s = 12, for_s = 6, db = 99},
               {kind = "carry", at_s = 22, for_s = 200, speed_m_s = 100, accel_m_s2 = 2.5}])");
}

TEST(MovedSignal, ARiderFarFromItsConstantAssistanceKeepsItsFixes) {
  const check::Tally tally = run_far_rider();
  EXPECT_EQ(tally.reasons.count("no_fix: own_signal_suspect"), 0U);
  EXPECT_GT(tally.bound_h_m.percentile(99), 25'000);
  EXPECT_EQ(tally.calibration.front().within_15_m.of, 0U);
}

// The truth counts the neighbours that a solo device cannot know of. To it, the liar's move is its own ride.
void expect_a_solo_run_to_pass(bool assistance_follows) {
  world::Scenario scenario =
      world::load_scenario(CANOPY_SOURCE_DIR "/tests/verify/sweep/twins/solo_under_a_liar.toml");
  scenario.assist.follows = assistance_follows;
  const world::World world(scenario);
  const check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = true, .audit = true}));
  EXPECT_GT(verdict.tally.fixes, 200U);
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
}

TEST(MovedSignal, ASoloRunAllowsForALiarInACrowd) { expect_a_solo_run_to_pass(false); }
TEST(MovedSignal, ASoloRunWhoseAssistanceFollowsItMakesNoFalseClaim) { expect_a_solo_run_to_pass(true); }

// Only a refusal could keep this limit, and it would last for good.
TEST(MovedSignal, OpenNoBoundPasses25Km) {
  const check::Tally tally = run_far_rider();
  testing::expect_failure("bound_h_m", [&] { EXPECT_LE(tally.bound_h_m.percentile(99), 25'000); });
}

}  // namespace
}  // namespace canopy::device
