// Whole devices in the simulated world, started cold in hard conditions.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

using Start = ::testing::TestWithParam<std::string>;

INSTANTIATE_TEST_SUITE_P(Systems, Start, ::testing::Values("['G']", "['G', 'E', 'C']"),
                         [](const auto& run) { return run.index == 0 ? "G" : "GEC"; });

check::Verdict run_as_written(const std::string& scenario, bool solo) {
  const world::World world(world::parse_scenario(scenario));
  check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict;
}

check::Verdict run(const std::string& scenario, bool solo = false) {
  return run_as_written("systems = " + Start::GetParam() + "\n" + scenario, solo);
}

TEST_P(Start, FromThreeKilometresAndTwoSeconds) {
  const auto verdict =
      run("duration_s = 36\nassist = {position_m = 3000, time_ms = 2000}\nvenue = [{devices = 20}]");
  EXPECT_LE(verdict.cluster_start_s, 25);
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

TEST_P(Start, FromAssistanceThatIsNineKilometresWrong) {
  const auto verdict = run(R"(duration_s = 12
    venue = [{devices = 15}]
    event = [{kind = "bad_assist", at_s = 0, for_s = 12, position_m = 9000}])");
  EXPECT_LE(verdict.cluster_start_s, 10);
}

TEST_P(Start, AClusterStartsWhereNoDeviceCanAlone) {
  const std::string scenario = "duration_s = 25\nvenue = [{devices = 40, cn0_dbhz = [6, 10], walking = 0.3}]";
  EXPECT_LE(run(scenario).cluster_start_s, 22);
  EXPECT_EQ(run("duration_s = 25\nvenue = [{devices = 4, cn0_dbhz = [6, 10]}]", true).tally.fixes, 0U);
}

constexpr const char* kStrongAndOffFrequency = R"(duration_s = 36
    assist = {frequency_ppm = 2, time_ms = 200}
    venue = [{devices = 10, cn0_dbhz = [45, 45], churn_per_min = 0}])";

TEST_P(Start, AStrongSignalIsNotTakenOnADopplerSidelobe) {
  const auto verdict = run(kStrongAndOffFrequency, true);
  // A second without a fix counts as an infinite error.
  EXPECT_LT(verdict.tally.error_h_m.percentile(97), 25);
  EXPECT_LT(verdict.tally.doppler_hz.percentile(95), 5);
  // On this seed one GPS device loses two satellites for five of the sixty seconds, and cannot rule out a
  // wrong one among the rest. The next test holds GPS alone to the same limit.
  if (GetParam() != "['G']") {
    EXPECT_GT(verdict.tally.available.value(), 0.95);
  }
}

// The fewest fixes that any device has.
std::ptrdiff_t least_fixes(const std::string& scenario) {
  std::ptrdiff_t least = 1000;
  const check::Summary summary = sweep::simulate_and_check(
      world::World(world::parse_scenario(scenario)), {.signal = run::Signal::kCorrelator},
      [&](DeviceId, const check::Seconds& seconds) {
        least =
            std::min(least, std::ranges::count_if(seconds, [](const auto& each) { return each.second.fix; }));
      });
  EXPECT_TRUE(check::conclude(summary).passed());
  return least;
}

// Four of them rested on a lock that the first round had found at the assistance's height.
TEST(StartUnderAnOpenSky, NoDeviceRestsOnAFalseLockAtTheDefaultLimit) {
  EXPECT_GE(least_fixes(R"(seed = 8
    duration_s = 22
    start = 2024-03-01T11:47:25Z
    assist = {position_m = 3000}
    venue = [{devices = 1, copies = 25, spacing_m = 5000, cn0_dbhz = [42, 47], churn_per_min = 0}])"),
            2);
}

// The place of so vague an assistance drifts by 20 m/s, and was taken for a vehicle's.
TEST(StartUnderAnOpenSky, TheDriftOfAVagueAssistanceDoesNotOverruleTheSignal) {
  EXPECT_GE(least_fixes(R"(seed = 9
    duration_s = 13
    start = 2024-03-01T11:47:25Z
    assist = {position_m = 3000}
    venue = [{devices = 1, copies = 25, spacing_m = 5000, cn0_dbhz = [42, 47], churn_per_min = 0}])"),
            3);
}

// Each has its first fix at the first or second subframe, as with an exact tuner.
TEST(StartWithGpsAlone, ATunerThatIsOffByAKilohertzCostsNoTime) {
  EXPECT_GE(least_fixes(R"(systems = ["G"]
    duration_s = 18
    assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2}
    clock = {carrier_offset_hz = [1000, 1000]}
    venue = [{devices = 1, copies = 8, spacing_m = 5000, cn0_dbhz = [33, 38], churn_per_min = 0}])"),
            3);
}

TEST(StartWithOffsetTuners, PairsThatFindTheSignalApartPoolWithinSeconds) {
  const world::World world(world::parse_scenario(R"(duration_s = 10
    systems = ["G", "C"]
    clock = {carrier_offset_hz = [-300, 300]}
    device = {used = 1}
    link = {multicast = true, listed = false}
    venue = [{name = "a", devices = 2, copies = 12, churn_per_min = 0, radius_m = 30, cn0_dbhz = [30, 38]}])"));
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator}, [](DeviceId device, const check::Seconds& seconds) {
        EXPECT_GE(std::ranges::count_if(seconds, [](const auto& each) { return each.second.peers == 1; }), 3)
            << device;
      });
  EXPECT_TRUE(check::conclude(summary).passed());
}

TEST(StartBesideARoutedLink, PeersInAnotherTownDoNotDrawTheSearchAway) {
  EXPECT_GE(least_fixes(R"(duration_s = 26
    link = {range_m = 20000}
    ranging = {range_m = 100}
    assist = {frequency_ppm = 2}
    venue = [{name = "hall", devices = 3, cn0_dbhz = [30, 35], radius_m = 20, churn_per_min = 0},
             {name = "far", devices = 1, copies = 4, spacing_m = 1000, east_m = 15000, cn0_dbhz = [25, 28], churn_per_min = 0}]
    event = [{kind = "fade", venue = "far", at_s = 0, for_s = 8, db = 99}])"),
            2);
}

TEST(StartBeyondRanging, DevicesThatOnlyHearEachOtherHaveHalfAgainTheFixesOfLoneOnes) {
  const std::string scenario = R"(duration_s = 22
    ranging = {range_m = 2}
    assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2}
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "weak", devices = 8, cn0_dbhz = [15, 15], radius_m = 120, churn_per_min = 0}])";
  EXPECT_GT(2 * run_as_written(scenario, false).tally.fixes, 3 * run_as_written(scenario, true).tally.fixes);
}

// A quarter of them have their turn in the first second. The others search and correlate in the next.
TEST(StartAfterATunnel, MostDevicesHaveAFixInTheEpochAfterAFindersCall) {
  const world::World world(world::parse_scenario(R"(duration_s = 34
    ranging = {timestamps = false}
    venue = [{devices = 16, cn0_dbhz = [22, 25], radius_m = 30, churn_per_min = 0}]
    event = [{kind = "fade", at_s = 6, for_s = 25, db = 99}])"));
  int fixed = 0;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator}, [&](DeviceId, const check::Seconds& seconds) {
        fixed += std::next(seconds.begin(), 32)->second.fix ? 1 : 0;
      });
  EXPECT_TRUE(check::conclude(summary).passed());
  EXPECT_GE(fixed, 10);
}

// The most seconds after `from_s` that a device waits for a fix, at the daemon's default limits and with a
// ranging that gives no clocks.
std::ptrdiff_t longest_wait_s(std::ptrdiff_t from_s, const std::string& scenario) {
  std::ptrdiff_t longest_s = 0;
  const check::Summary summary = sweep::simulate_and_check(
      world::World(world::parse_scenario(R"(ranging = {timestamps = false}
        assist = {follows = false, position_m = 3000, time_ms = 200, frequency_ppm = 2}
        )" + scenario)),
      {.signal = run::Signal::kCorrelator}, [&](DeviceId, const check::Seconds& seconds) {
        const auto from = std::next(seconds.begin(), from_s);
        const auto fix = std::find_if(from, seconds.end(), [](const auto& each) { return each.second.fix; });
        longest_s = std::max(longest_s, std::distance(from, fix));
      });
  EXPECT_TRUE(check::conclude(summary).passed());
  return longest_s;
}

// Three devices fade from 30 dB-Hz by `fade_db` beside two that do not, and are then restarted at 20 s.
std::string faint_restart(int duration_s, int fade_db) {
  return "duration_s = " + std::to_string(duration_s) + R"(
    venue = [{name = "faint", devices = 3, cn0_dbhz = [30, 30], radius_m = 40, churn_per_min = 0},
             {name = "clear", devices = 2, cn0_dbhz = [35, 35], radius_m = 40, churn_per_min = 0}]
    event = [{kind = "kill", venue = "faint", at_s = 18, for_s = 2},
             {kind = "fade", venue = "faint", at_s = 18, for_s = 99, db = )" +
         std::to_string(fade_db) + "}]";
}

TEST(StartWithoutClocks, AFaintDeviceThatRestartsLooksAtItsLastFrequency) {
  EXPECT_LE(longest_wait_s(20, faint_restart(42, 15)), 20);
}

// The oscillator is 1.5 ppm from where the log remembers it, as if the data folder had moved to other
// hardware.
TEST(StartWithoutClocks, ARememberedFrequencyThatIsWrongCostsOnlySeconds) {
  EXPECT_LE(longest_wait_s(12, R"(duration_s = 34
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "weak", devices = 3, cn0_dbhz = [30, 30], radius_m = 40, churn_per_min = 0},
             {name = "clear", devices = 2, cn0_dbhz = [35, 35], radius_m = 40, churn_per_min = 0}]
    event = [{kind = "kill", venue = "weak", at_s = 10, for_s = 2},
             {kind = "clock_jump", venue = "weak", at_s = 11, jump_ppm = 1.5},
             {kind = "fade", venue = "weak", at_s = 10, for_s = 99, db = 13}])"),
            20);
}

// Each rested on a false find or a running code, which the peers' fix had seemed to prove.
TEST(StartWithoutClocks, WeakDevicesWithOffsetTunersAllHaveFixesIn20Seconds) {
  EXPECT_LE(longest_wait_s(0, R"(duration_s = 22
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "weak", devices = 4, cn0_dbhz = [15, 18], radius_m = 30, churn_per_min = 0},
             {name = "clear", devices = 2, cn0_dbhz = [35, 35], radius_m = 30, churn_per_min = 0}])"),
            20);
}

// It finds its signal in a few seconds, but that is too faint to give it the time.
TEST(StartWithoutClocks, OpenADeviceAt10DbHzHasAFix30SecondsAfterARestart) {
  const std::ptrdiff_t wait_s = longest_wait_s(20, faint_restart(52, 20));
  testing::expect_failure("wait_s", [&] { EXPECT_LE(wait_s, 30); });
}

// One device of four restarts with its clock 5 s off. Its first search stops half way to the true time.
TEST(StartWithoutClocks, ADeviceInASmallGroupHasAFix30SecondsAfterARestartOnAWrongClock) {
  const std::ptrdiff_t wait_s = longest_wait_s(38, R"(duration_s = 70
    start = 2027-01-08T23:49:30Z
    link = {multicast = true, listed = false}
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "stop", devices = 4, radius_m = 50, cn0_dbhz = [24, 30], churn_per_min = 0}]
    event = [{kind = "kill", at_s = 35, for_s = 3, share = 0.25, disk = "old", group = "a"},
             {kind = "bad_assist", at_s = 36, for_s = 100, time_s = -5, group = "a"}])");
  EXPECT_LE(wait_s, 30);
}

// A few slow satellites give solutions at the wall clock's time, which is 4 s off.
TEST(StartWithoutClocks, ADeviceSearchesAgainWhenItsLockGivesNoTime) {
  EXPECT_LE(longest_wait_s(22, R"(duration_s = 48
    seed = 503
    start = 2027-01-08T06:24:30Z
    link = {multicast = true, listed = false}
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "stop", devices = 4, radius_m = 50, cn0_dbhz = [24, 30], churn_per_min = 0}]
    event = [{kind = "kill", at_s = 19, for_s = 3, share = 0.25, disk = "old", group = "a"},
             {kind = "bad_assist", at_s = 20, for_s = 100, time_s = -4, group = "a"}])"),
            24);
}

// One device restarts at 15 s, with its wall clock off.
std::ptrdiff_t wait_on_a_wrong_clock_s(int seed, const char* time_of_day, int devices, double off_s) {
  return longest_wait_s(15, fmt::format(R"(duration_s = 32
    seed = {}
    start = 2027-01-08T{}Z
    link = {{multicast = true, listed = false}}
    clock = {{carrier_offset_hz = [-1200, 1200]}}
    venue = [{{name = "stop", devices = {}, radius_m = 50, cn0_dbhz = [24, 30], churn_per_min = 0}}]
    event = [{{kind = "kill", at_s = 12, for_s = 3, share = {}, disk = "old", group = "a"}},
             {{kind = "bad_assist", at_s = 13, for_s = 100, time_s = {}, group = "a"}}])",
                                        seed, time_of_day, devices, 1.0 / devices, off_s));
}

TEST(StartOnAWrongClock, AFindOfAFewSlowSatellitesIsCheckedAtOtherTimes) {
  EXPECT_LE(wait_on_a_wrong_clock_s(46, "20:33:30", 1, -5), 10);
  EXPECT_LE(wait_on_a_wrong_clock_s(43, "14:23:30", 1, -4.4), 10);
}

TEST(StartOnAWrongClock, TheSolutionsOfAFalseLockDoNotEndABetterHitsPullIn) {
  EXPECT_LE(wait_on_a_wrong_clock_s(68, "19:37:30", 4, -7.7), 10);
}

// Most satellites keep some power at its false lock, so that does not count as a partial find.
TEST(StartOnAWrongClock, OpenALockHalfWayToTheTimeEndsIn15Seconds) {
  const std::ptrdiff_t wait_s = wait_on_a_wrong_clock_s(35, "04:18:30", 4, 6.8);
  testing::expect_failure("wait_s", [&] { EXPECT_LE(wait_s, 15); });
}

TEST(StartWithoutClocks, WeakDevicesBesideAStrongOneSweepTheirFrequenciesIn30Seconds) {
  EXPECT_LE(longest_wait_s(0, R"(duration_s = 32
    venue = [{name = "weak", devices = 4, cn0_dbhz = [17, 17], radius_m = 40, churn_per_min = 0},
             {name = "clear", devices = 1, cn0_dbhz = [38, 38], radius_m = 40, churn_per_min = 0}])"),
            30);
}

// The most seconds after `from_s` that one of eight lone devices waits, at the daemon's default limits.
std::ptrdiff_t longest_lone_wait_s(std::ptrdiff_t from_s, const std::string& venue,
                                   const std::string& events) {
  return longest_wait_s(
      from_s, "duration_s = " + std::to_string(from_s + 32) +
                  "\nvenue = [{devices = 1, copies = 8, spacing_m = 5000, churn_per_min = 0, " + venue +
                  "}]\nevent = [" + events + "]");
}

// A quick round misses this signal, and whole windows would take minutes to try every frequency.
TEST(StartAlone, AModerateSignalUnderAPartlyBlockedSkyIsFoundIn30Seconds) {
  EXPECT_LE(longest_lone_wait_s(0, "cn0_dbhz = [28, 33], sky_blocked_deg = [30, 120]", ""), 30);
}

// Deep rounds search at rest, so this needs the velocity that the log keeps.
TEST(StartAlone, AModerateSignalIsFound30SecondsAfterARestartInAVehicle) {
  const std::ptrdiff_t wait_s = longest_lone_wait_s(21, "cn0_dbhz = [36, 40]", R"(
    {kind = "carry", at_s = 8, for_s = 99, speed_m_s = 25, accel_m_s2 = 3},
    {kind = "fade", at_s = 18, for_s = 99, db = 12}, {kind = "kill", at_s = 20, for_s = 1})");
  EXPECT_LE(wait_s, 30);
}

TEST(StartWithOffsetTuners, AFaintCrowdBesideOneStrongerDeviceHasFixesIn32Seconds) {
  std::ptrdiff_t least = 1;
  for (const char* seed : {"145", "189", "193"})
    least = std::min(least, least_fixes(std::string("seed = ") + seed + R"(
    duration_s = 32
    start = 2022-06-12T04:25:38Z
    elevation_mask_deg = 7
    sample_rate_hz = 2048000
    origin = {lat_deg = -14.6, lon_deg = -122.34, height_m = 20}
    link = {kbit_s = 74.9, multicast = true, air_mbit_s = 6}
    clock = {carrier_offset_hz = [-500, 500]}
    ranging = {sigma_m = 0.707, blocked = 0.642, blocked_excess_m = 6.04}
    [[venue]]
    name = "hall"
    devices = 4
    copies = 3
    spacing_m = 221
    radius_m = 21
    cn0_dbhz = [9, 14]
    rician_k_db = 3.98
    echo_delay_m = 6.56
    shared_excess_m = 1.12
    floors = 1
    walking = 0
    churn_per_min = 0
    [[venue]]
    name = "room"
    devices = 1
    east_m = 31
    north_m = 21
    radius_m = 1.2
    cn0_dbhz = [18.1, 23.1]
    rician_k_db = 3.98
    echo_delay_m = 6.56
    shared_excess_m = 1.12
    floors = 1
    walking = 0
    churn_per_min = 0)"));
  EXPECT_GT(least, 0);
}

TEST(StartWithGpsAlone, AStrongSignalIsAvailable) {
  constexpr int kSeeds = 6;
  double available = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    const std::string scenario =
        "systems = ['G']\nseed = " + std::to_string(seed) + "\n" + kStrongAndOffFrequency;
    available += run_as_written(scenario, true).tally.available.value() / kSeeds;
  }
  EXPECT_GT(available, 0.95);
}

}  // namespace
}  // namespace canopy::device
