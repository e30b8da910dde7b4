// Small groups under one repeater, whose five are hard to see. Few seeds put five of so few devices far
// enough apart for the envelope, so these are not among the sweep's regressions, which also run on other
// seeds.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"
#include "world/envelope.h"

namespace canopy::device {
namespace {

void expect_true_claims(const std::string& scenario) {
  const world::World world(world::parse_scenario(scenario));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.fixes, verdict.tally.uncovered_fixes);
}

const std::string kDaemonsAssistance =
    "assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2, follows = false}\n";
const std::string kSixApart = kDaemonsAssistance + R"(seed = 48
    venue = [{name = "v", devices = 6, radius_m = 140, walking = 0, churn_per_min = 0, cn0_dbhz = [26, 29]}]
    )";

TEST(WideRepeater, DevicesWithoutSignalDoNotTrustThreeFindersInAHuddle) {
  expect_true_claims(R"(seed = 161
      duration_s = 26
      assist = {position_m = 3000}
      link = {range_m = 600}
      venue = [{devices = 10, cn0_dbhz = [22, 26], floors = 1, walking = 0, churn_per_min = 0}]
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 1200, db = 10},
               {kind = "sample_gap", at_s = 0, for_s = 100, share = 0.7, gap_ms = 1000}])");
}

// The devices of that world without its repeater have the same inputs.
TEST(WideRepeater, DevicesWithoutSignalTakeWideFixesFromASoundHuddle) {
  const world::World world(world::parse_scenario(R"(seed = 161
      duration_s = 40
      assist = {position_m = 3000}
      link = {range_m = 600}
      venue = [{devices = 10, cn0_dbhz = [32, 36], floors = 1, walking = 0, churn_per_min = 0}]
      event = [{kind = "sample_gap", at_s = 0, for_s = 100, share = 0.7, gap_ms = 1000}])"));
  std::size_t refused = 0;
  const auto count = [&](DeviceId id, const check::Seconds& seconds) {
    std::size_t fixes = 0;
    for (const auto& [epoch, second] : seconds) {
      fixes += second.fix ? 1 : 0;
      refused += second.reason.ends_with("unconfirmed") ? 1 : 0;
    }
    EXPECT_GE(fixes, 20U) << id;
  };
  const check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}, count));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_EQ(refused, 0U);
}

// The ranges of a chain are of different moments, and of different reporters.
TEST(WideRepeater, NoChainThroughARiderOrAForgerHoldsTwoOfTheFiveTogether) {
  const auto six_with = [](const std::string& top, const std::string& venue, const std::string& event) {
    expect_true_claims(top + R"(
        systems = ["G"]
        ranging.range_m = 50
        venue = [{name="v", devices=6, radius_m=130, floors=1, walking=0, churn_per_min=0, cn0_dbhz=[36, 39]},)" +
                       venue + R"(]
        event = [{kind = "repeater", venue = "v", at_s = 0, for_s = 100, offset_m = 300, db = 0},)" +
                       event + "]");
  };
  const std::string seventh =
      "{name='m', devices=1, radius_m=1, floors=1, walking=0, churn_per_min=0, cn0_dbhz=[15, 20], ";
  six_with("seed = 63\nduration_s = 40", seventh + "east_m=126, north_m=86}",
           "{kind='carry', venue='m', at_s=20, for_s=8, speed_m_s=20, heading_deg=217}");
  six_with("seed = 15\nduration_s = 32", "",
           "{kind='carry', venue='v', at_s=20, for_s=2.19, share=0.17, speed_m_s=20, heading_deg=280}");
  six_with("seed = 26\nduration_s = 40", seventh + "east_m=-75, north_m=17}",
           "{kind='forge', venue='m', at_s=0, for_s=100, grids='honest', reports='scattered', offset_m=40}");
}

TEST(WideRepeater, IsNotExcludedByRangesFromBeforeARide) {
  const auto ride = [](const std::string& top, const std::string& keys) {
    expect_true_claims(top + R"(
        duration_s = 32
        systems = ["G"]
        venue = [{devices=6, radius_m=130, floors=1, walking=0, churn_per_min=0, cn0_dbhz=[36, 39]}]
        event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 200, db = 0},
                 {kind = "carry", share = 0.17, speed_m_s = 60, )" +
                       keys + "}]");
  };
  ride("seed = 14\nranging.range_m = 130", "at_s = 20.8, for_s = 1, heading_deg = 357");
  ride("seed = 57\nranging.range_m = 160", "at_s = 20.2, for_s = 0.74, heading_deg = 313");
}

// The riders end beyond the reach of ranging, so their old ranges are all that the rest have.
TEST(WideRepeater, IsNotExcludedByRangesFromBeforeFourRides) {
  for (const std::string seed : {"3", "4"}) {
    expect_true_claims("seed = " + seed + R"(
        duration_s = 18
        systems = ["G"]
        ranging.range_m = 60
        venue = [{devices=12, radius_m=12, floors=1, walking=0, churn_per_min=0, cn0_dbhz=[36, 39]}]
        event = [{kind="repeater", at_s=0, for_s=100, offset_m=300, db=0},
                 {kind="carry", at_s=12, for_s=0.9, share=0.08, speed_m_s=100, heading_deg=0},
                 {kind="carry", at_s=12, for_s=0.9, share=0.08, speed_m_s=100, heading_deg=90},
                 {kind="carry", at_s=12, for_s=0.9, share=0.08, speed_m_s=100, heading_deg=180},
                 {kind="carry", at_s=12, for_s=0.9, share=0.08, speed_m_s=100, heading_deg=270}])");
  }
}

TEST(WideRepeater, OpenTwoHuddlesBeyondEachOthersRangingHoldNoFive) {
  const world::World world(world::parse_scenario(R"(duration_s = 34
      ranging = {range_m = 40}
      venue = [{name = "a", devices = 12, radius_m = 12, floors = 1, cn0_dbhz = [26, 31], churn_per_min = 0},
               {name = "b", devices = 5, radius_m = 12, floors = 1, cn0_dbhz = [26, 31], east_m = 80}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  testing::expect_failure("verdict.tally.good", [&] { EXPECT_GT(verdict.tally.good.value(), 0.55); });
}

TEST(WideRepeater, BeginsOverAFaintGroupOnALossyLink) {
  expect_true_claims(R"(seed = 132
      duration_s = 38
      start = 2024-03-12T15:00:00Z
      link = {range_m = 600, kbit_s = 40, loss = 0.6, multicast = true}
      venue = [{devices = 10, cn0_dbhz = [14, 18], radius_m = 180, walking = 0, churn_per_min = 0}]
      event = [{kind = "repeater", at_s = 29.24, for_s = 100, offset_m = 1200, db = 12, share = 0.7}])");
}

TEST(WideRepeater, TheOwnPlaceTurnsVagueBesideSixFullDisks) {
  expect_true_claims(R"(seed = 2030
      duration_s = 30
      start = 2024-03-20T03:00:00Z
      systems = ["G"]
      link = {fixed_list = true, range_m = 600, kbit_s = 30, loss = 0.6}
      venue = [{devices = 7, cn0_dbhz = [20, 24], radius_m = 250, walking = 0, churn_per_min = 0}]
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 150, db = 6},
               {kind = "disk", at_s = 0, for_s = 100, share = 0.857, full = true}])");
}

TEST(WideRepeater, FiveArriveOnALossyLink) {
  expect_true_claims(kSixApart + R"(duration_s = 34
      start = 2024-04-06T04:00:00Z
      systems = ["G", "C"]
      link = {loss = 0.58, delay_ms = [300, 650]}
      ranging = {timestamps = false}
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 500, db = 0},
               {kind = "kill", at_s = 0.1, for_s = 23.32, share = 0.83}])");
}

// The twin of unheard/unlisted_fifth_breaks_a_bound: five that hear only one another, have no ranges, and
// whose signals share a place. Each owes the bound that it has alone.
TEST(WideRepeater, OpenASoundHuddleThatNoOneJoinsKeepsItsBounds) {
  world::Scenario twin = world::load_scenario(
      CANOPY_SOURCE_DIR "/tests/verify/sweep/unheard/unlisted_fifth_breaks_a_bound.toml");
  twin.seed = 194;
  twin.duration_s = 32;
  std::erase_if(twin.events, [](const world::Event& event) { return event.kind != world::EventKind::kKill; });
  twin.events.front().for_s = twin.duration_s;
  twin.venues.front().radius_m = 8;
  const world::World world(twin);
  std::size_t narrow = 0;
  const auto count = [&](DeviceId, const check::Seconds& seconds) {
    const check::Second& second = seconds.at(world.first_epoch() + 27);
    narrow += second.covered && second.fix && second.bound_h_m < 1000 ? 1 : 0;
  };
  const check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}, count));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  testing::expect_failure("narrow", [&] { EXPECT_EQ(narrow, 5U); });
}

// The twin of open/five_listed_neighbours_are_switched_off. The five start at 25 s. To lose all their
// datagrams for the next 6 s is one outcome of a loss of 60%, and the run takes that outcome.
TEST(WideRepeater, FiveWhoseDatagramsAreAllLostLeaveNoNarrowerBoundTrue) {
  const std::string five_come = R"(seed = 48
      duration_s = 32
      systems = ["G"]
      link = {fixed_list = true, loss = 0.6}
      ranging = {range_m = 1}
      venue = [{devices = 6, radius_m = 140, walking = 0, churn_per_min = 0, cn0_dbhz = [36, 39]}]
      event = [{kind = "kill", at_s = 0, for_s = 25, share = 0.83},
               {kind = "repeater", at_s = 0, for_s = 100, offset_m = 1000, db = 0})";
  const world::World lossy(world::parse_scenario(five_come + "]"));
  const world::World unlucky(
      world::parse_scenario(five_come + ", {kind = 'link', at_s = 0, for_s = 31, loss = 1}]"));
  std::size_t needed = 0;
  const auto count = [&](DeviceId id, const check::Seconds& seconds) {
    const check::Second& second = seconds.at(unlucky.first_epoch() + 29);
    if (lossy.device(id).started_s(29) > 1) return;
    ASSERT_TRUE(second.fix && world::covered(lossy, id, 29));
    EXPECT_LT(second.error_h_m, second.bound_h_m);
    needed += second.error_h_m > 2 * second.sound_bound_h_m ? 1 : 0;
  };
  sweep::simulate_and_check(unlucky, {.signal = run::Signal::kCorrelator}, count);
  EXPECT_EQ(needed, 1U);
}

TEST(WideRepeater, ShortRangingFoldsTheFirstLayout) {
  expect_true_claims(kDaemonsAssistance + R"(seed = 100029
      duration_s = 12
      start = 2024-10-15T09:00:00Z
      systems = ["G"]
      link = {fixed_list = true}
      ranging = {timestamps = false, range_m = 120}
      venue = [{name = "v", devices = 9, radius_m = 140, walking = 0, churn_per_min = 0, cn0_dbhz = [30, 33]}]
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 500, db = 0}])");
}

TEST(WideRepeater, FirstLocksLieOffTheSignal) {
  expect_true_claims(kSixApart + R"(duration_s = 14
      start = 2024-08-07T18:00:00Z
      systems = ["G", "C"]
      link = {fixed_list = true}
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 500, db = 0}])");
}

// For seconds, its grids have no place, and read like locks that lie off a strong signal.
TEST(WideRepeater, IsNotSuspectedInACrowdThatFades) {
  for (int seed = 1; seed <= 3; ++seed) {
    const world::World world(world::parse_scenario("seed = " + std::to_string(seed) + R"(
        duration_s = 43
        venue = [{devices = 12, cn0_dbhz = [26, 30], churn_per_min = 0}]
        event = [{kind = "fade", at_s = 31, for_s = 10, db = 8}])"));
    const check::Verdict verdict = check::conclude(
        sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
    EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
    EXPECT_GE(verdict.tally.available.value(), 0.99) << seed;
  }
}

// Five devices are too few for the envelope, so only what they show protects them. Lost grids hide that.
TEST(WideRepeater, ThatIsShownIsRefusedThroughEpochsThatShowNothing) {
  const world::World world(world::parse_scenario(R"(seed = 48
      duration_s = 40
      systems = ["G"]
      link = {fixed_list = true, loss = 0.2}
      venue = [{devices = 5, radius_m = 140, walking = 0, churn_per_min = 0, cn0_dbhz = [30, 33]}]
      event = [{kind = "repeater", at_s = 0, for_s = 100, offset_m = 200, db = 0}])"));
  std::size_t fixes = 0;
  std::size_t refused = 0;
  const auto count = [&](DeviceId, const check::Seconds& seconds) {
    for (const auto& [epoch, second] : seconds) {
      if (epoch < world.first_epoch() + 20) continue;
      fixes += second.fix ? 1 : 0;
      refused += second.reason.ends_with("own_signal_suspect") ? 1 : 0;
    }
  };
  sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}, count);
  EXPECT_EQ(fixes, 0U);
  EXPECT_GE(refused, 20U);
}

TEST(WideRepeater, BeginsOverAGroupThatCannotBeRanged) {
  expect_true_claims(R"(seed = 100008
      duration_s = 30
      start = 2024-09-17T07:00:00Z
      systems = ["G", "C"]
      link = {fixed_list = true}
      ranging = {range_m = 60}
      venue = [{name = "v", devices = 7, radius_m = 140, churn_per_min = 0, cn0_dbhz = [30, 33]}]
      event = [{kind = "repeater", at_s = 24.67, for_s = 100, offset_m = 500}])");
}

}  // namespace
}  // namespace canopy::device
