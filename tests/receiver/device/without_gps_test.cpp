// Whole devices that have Galileo, BeiDou or both, and no GPS.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// The limits that canopyd assumes unless it is told better.
const std::string kDaemonDefaults = R"(clock = {carrier_offset_hz = [-1200, 1200]}
    assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2, follows = false}
    )";

// A late first fix or a loss of the signal may hide a jump. Only a fixed list then excludes a crowd.
const std::string kNoCrowd = "link = {fixed_list = true}\n";

// The sky has nine satellites or more of each system. Rates count from 30 s.
check::Verdict run(const std::string& systems, int devices, int duration_s, const std::string& rest,
                   bool solo = true, const std::string& second_venue = "") {
  const world::World world(
      world::parse_scenario(fmt::format(R"(systems = [{}]
      duration_s = {}
      start = 2024-04-04T10:54:46Z
      origin = {{lat_deg = 35.68, lon_deg = 139.77, height_m = 40}}
      venue = [{{devices = {}, cn0_dbhz = [40, 45], churn_per_min = 0}}, {}]
      {})",
                                        systems, duration_s, devices, second_venue, rest)));
  check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}));
  EXPECT_TRUE(verdict.passed()) << systems << rest << check::describe(verdict);
  return verdict;
}

TEST(WithoutGps, LoneDevicesHaveOrdinaryBoundsAtTheDaemonsDefaults) {
  const auto available = [](const char* systems) {
    const check::Tally tally = run(systems, 3, 36, kNoCrowd + kDaemonDefaults).tally;
    EXPECT_GT(tally.fixes, 3U * 20) << systems;
    return tally.available.value();
  };
  for (const char* systems : {"'C'", "'E', 'C'"}) EXPECT_GT(available(systems), 0.95) << systems;
  const double by_galileo = available("'E'");
  EXPECT_GT(by_galileo, 0.45);
  // The allowance for a storm costs the rest.
  testing::expect_failure("by_galileo", [&] { EXPECT_GT(by_galileo, 0.95); });
}

TEST(WithoutGps, FollowersFindTheirTunersOffsets) {
  EXPECT_GT(run("'E'", 12, 33, kDaemonDefaults, false).tally.available.value(), 0.9);
  // These are too faint for a search of their own, which would find the offset too.
  const std::string faint = "{name = 'faint', devices = 8, cn0_dbhz = [24, 27], churn_per_min = 0}";
  EXPECT_GT(run("'E'", 4, 33, kDaemonDefaults, false, faint).tally.available.value(), 0.9);
}

std::string wrong_time(double time_s) {
  return fmt::format("event = [{{kind = 'bad_assist', at_s = 0, for_s = 99, time_s = {:.1f}}}]", time_s);
}

TEST(WithoutGps, GalileoFindsATimeThatTheAssistanceHasWrongByWholePeriods) {
  for (const double time_s : {0.1, -0.3, 1.0}) {
    EXPECT_GT(run("'E'", 1, 34, kNoCrowd + wrong_time(time_s)).tally.available.value(), 0.95) << time_s;
  }
}

// The pilots stay, the assistance hides the step, and the satellites move by under 60 m.
TEST(WithoutGps, GalileoSeesAHiddenStepOfOnePeriod) {
  const check::Verdict verdict =
      run("'E'", 3, 34, R"(event = [{kind = "clock_jump", at_s = 20, jump_us = -100000},
      {kind = "bad_assist", at_s = 20, for_s = 99, time_s = -0.1}])");
  EXPECT_GT(verdict.tally.available.value(), 0.8);
  // The allowance for a storm costs the rest.
  testing::expect_failure("tally.available", [&] { EXPECT_GT(verdict.tally.available.value(), 0.95); });
}

// Every pilot then has a side peak where its main one was.
TEST(WithoutGps, AStepOntoTheSidePeaksIsFoundAndLeft) {
  const check::Verdict verdict =
      run("'C'", 3, 34, kNoCrowd + "event = [{kind = 'clock_jump', at_s = 15, jump_us = 0.55}]");
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

// The residuals would refuse these fixes too, but only after the grid had gone out to peers.
TEST(WithoutGps, AWindowOnTheSidePeaksGivesNoGrid) {
  check::Tally tally = run("'C'", 3, 34, "event = [{kind = 'clock_jump', at_s = 30, jump_us = 0.55}]").tally;
  EXPECT_GE(tally.reasons["no_fix: no_grid"], 3U);
  EXPECT_EQ(tally.reasons["no_fix: satellites_disagree"], 0U);
}

TEST(WithoutGps, ASuddenRideIsFollowed) {
  const check::Verdict verdict =
      run("'C'", 3, 34, kNoCrowd + "event = [{kind = 'carry', at_s = 25, for_s = 99, speed_m_s = 60}]");
  EXPECT_GT(verdict.tally.available.value(), 0.9);
}

// The same cases without a fixed list. Each is a test, so that one that fails hides none that passes.
void expect_too_few_ordinary_bounds(const check::Tally& tally, double owed = 0.95) {
  EXPECT_GT(tally.fixes, 0U);
  testing::expect_failure("tally.available", [&] { EXPECT_GT(tally.available.value(), owed); });
}

check::Tally at_the_defaults(const std::string& systems) {
  check::Tally tally = run(systems, 3, 36, kDaemonDefaults).tally;
  EXPECT_GT(tally.fixes, 3U * 20);
  return tally;
}

TEST(WithoutGps, OpenSoloDevicesKeepOrdinaryBoundsOnGalileo) {
  expect_too_few_ordinary_bounds(at_the_defaults("'E'"));
}

TEST(WithoutGps, SoloDevicesKeepOrdinaryBoundsOnBeiDou) {
  EXPECT_GT(at_the_defaults("'C'").available.value(), 0.95);
}

TEST(WithoutGps, OpenSoloDevicesKeepOrdinaryBoundsOnBothSystems) {
  expect_too_few_ordinary_bounds(at_the_defaults("'E', 'C'"));
}

TEST(WithoutGps, SoloDevicesKeepOrdinaryBoundsWithATimeOnePeriodAhead) {
  EXPECT_GT(run("'E'", 1, 34, wrong_time(0.1)).tally.available.value(), 0.95);
}

TEST(WithoutGps, SoloDevicesKeepOrdinaryBoundsWithATimeThreePeriodsBehind) {
  EXPECT_GT(run("'E'", 1, 34, wrong_time(-0.3)).tally.available.value(), 0.95);
}

TEST(WithoutGps, OpenSoloDevicesKeepOrdinaryBoundsWithATimeOneSecondAhead) {
  expect_too_few_ordinary_bounds(run("'E'", 1, 34, wrong_time(1.0)).tally);
}

TEST(WithoutGps, OpenSoloDevicesKeepOrdinaryBoundsAfterAStepOntoTheSidePeaks) {
  expect_too_few_ordinary_bounds(
      run("'C'", 3, 34, "event = [{kind = 'clock_jump', at_s = 15, jump_us = 0.55}]").tally);
}

TEST(WithoutGps, OpenSoloDevicesKeepOrdinaryBoundsOnASuddenRide) {
  expect_too_few_ordinary_bounds(
      run("'C'", 3, 34, "event = [{kind = 'carry', at_s = 25, for_s = 99, speed_m_s = 60}]").tally, 0.9);
}

}  // namespace
}  // namespace canopy::device
