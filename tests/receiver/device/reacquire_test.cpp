// Whole devices in the simulated world, whose time, velocity or carrier is not what they were told.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

constexpr const char* kGps = R"(["G"])";
constexpr const char* kAll = R"(["G", "E", "C"])";
constexpr const char* kFixedList = "link = {fixed_list = true}\n";
constexpr const char* kRoom = "venue = [{devices = 8, cn0_dbhz = [24, 28], churn_per_min = 0}]\n";

// The checker holds every fix against its bound, its epoch and its deadline. Rates count from 30 s.
check::Verdict run(const char* systems, int duration_s, const std::string& rest, bool solo = false,
                   const check::SecondsObserver& observe = {}) {
  const world::World world(
      world::parse_scenario(fmt::format("systems = {}\nduration_s = {}\n{}", systems, duration_s, rest)));
  check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}, observe));
  EXPECT_TRUE(verdict.passed()) << rest << check::describe(verdict);
  return verdict;
}

// A fault that loses the signal for seconds may hide a jump. A small group then narrows its bounds again only
// if its lists are fixed.
struct Loss {
  const char* systems;
  int duration_s;
  std::string rest;

  double available(bool is_list_fixed = true) const {
    return run(systems, duration_s, (is_list_fixed ? kFixedList : "") + rest).tally.available.value();
  }
};

struct Alone {
  check::Tally tally;
  check::Rate by_sound_bound;

  // These devices stand in a crowd that they cannot hear, so a lost signal may hide a covered jump.
  void expect_available(double least) const {
    EXPECT_GT(by_sound_bound.value(), least);
    testing::expect_failure("tally.available", [&] { EXPECT_GT(tally.available.value(), least); });
  }
};

Alone run_solo(int duration_s, const std::string& rest) {
  check::Rate available;
  const auto count = [&](DeviceId, const check::Seconds& seconds) {
    for (const auto& [epoch, second] : seconds) {
      if (second.eligible) available.add(second.fix && second.sound_bound_h_m <= 250);
    }
  };
  const check::Tally tally = run(R"(["G", "C"])", duration_s, rest, true, count).tally;
  return {tally, available};
}

std::string event(const std::string& keys) { return std::string(kRoom) + "event = [{" + keys + "}]"; }

TEST(WrongTime, IsSolvedFromTheStart) {
  for (const double time_s : {0.1, -1.0, 18.0}) {
    const std::string rest =
        event(fmt::format("kind = 'bad_assist', at_s = 0, for_s = 30, time_s = {:.1f}", time_s));
    EXPECT_LE(run(kGps, 22, rest).cluster_start_s, 20) << time_s;
    EXPECT_LE(run(kAll, 18, rest).cluster_start_s, 16) << time_s;
  }
}

TEST(WrongTime, BeyondTheSearchGivesNoFix) {
  EXPECT_EQ(run(kGps, 12, event("kind = 'bad_assist', at_s = 0, for_s = 30, time_s = -300")).tally.fixes, 0U);
}

TEST(WrongTime, OfAnySizeIsMendedByPeers) {
  const auto verdict =
      run(kAll, 35, event("kind = 'bad_assist', at_s = 0, for_s = 40, share = 0.5, time_s = 100000"));
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

TEST(WrongTime, AStepOfTheAssistanceIsNotFollowed) {
  const auto verdict = run(kAll, 35, event("kind = 'bad_assist', at_s = 24, for_s = 20, time_s = -10"));
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

Loss silent_gaps(const char* systems) {
  return {systems, 36, event("kind = 'sample_gap', at_s = 10, for_s = 6, gap_ms = 100, silent = true")};
}

TEST(WrongTime, SamplesThatAreSilentlyLostStopFixesUntilTheTimeIsSolvedAgain) {
  for (const char* systems : {kGps, kAll}) EXPECT_GT(silent_gaps(systems).available(), 0.95) << systems;
}

// A few satellites line up at a false velocity, which ends the reference. A cold search over the whole limit
// on the frequency would then take a minute.
TEST(AbruptRide, ALoneDeviceWithAConstantAssistanceSoonFindsItsSignalAgain) {
  const Alone alone = run_solo(55, R"(
    assist = {follows = false, position_m = 3000, time_ms = 200, frequency_ppm = 2}
    venue = [{devices = 12, cn0_dbhz = [34, 39], churn_per_min = 0}]
    event = [{kind = "fade", at_s = 10, for_s = 60, db = 12},
             {kind = "carry", at_s = 14.62, for_s = 10, speed_m_s = 35}])");
  alone.expect_available(0.75);
}

TEST(Pilots, GiveTheTimeBeforeASubframeCould) {
  EXPECT_LE(run(kAll, 8, "venue = [{devices = 20, sky_blocked_deg = [90, 270]}]").cluster_start_s, 7);
}

TEST(Pilots, StartADeviceWithoutGps) {
  const std::string wide = "assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2}\n";
  for (const char* systems : {R"(["E", "C"])", R"(["C"])"})
    EXPECT_LE(run(systems, 16, wide + "venue = [{devices = 6, cn0_dbhz = [40, 45]}]").cluster_start_s, 15)
        << systems;
  EXPECT_LE(run(R"(["E", "C"])", 12, "venue = [{devices = 6, cn0_dbhz = [35, 40]}]").cluster_start_s, 11);
}

TEST(Pilots, GiveEachDeviceItsOwnTimeWhenRangingGivesNoClocks) {
  const auto verdict = run(kAll, 40, R"(ranging = {timestamps = false}
    venue = [{devices = 12, churn_per_min = 0}]
    event = [{kind = "kill", at_s = 14, for_s = 2, share = 0.3},
             {kind = "clock_jump", at_s = 20, for_s = 1, share = 0.5, jump_us = 3}])");
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

double available_in_echoes(const std::string& link) {
  const auto verdict = run(R"(["G", "E"])", 34, link + R"(ranging = {timestamps = false}
    venue = [{devices = 5, cn0_dbhz = [35, 40], rician_k_db = -20, walking = 1, churn_per_min = 0}])");
  return verdict.tally.available.value();
}

TEST(Pilots, ThatEchoesKeepFromLockingDoNotHoldUpTheSubframe) {
  EXPECT_GT(available_in_echoes(kFixedList), 0.95);
}

TEST(SmallGroup, FiveWhoseListsMayLagKeepTheirBoundsInEchoes) { EXPECT_GT(available_in_echoes(""), 0.95); }

TEST(Pilots, HoldThroughATrainsAcceleration) {
  const auto verdict =
      run(kAll, 38, event("kind = 'carry', at_s = 31, for_s = 20, speed_m_s = 40, accel_m_s2 = 2"));
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

// One device in twenty reads too few bits by chance, so one cluster says little. The share of 95% is asked of
// four together too.
TEST(Subframe, IsReadWholeWhenRangingGivesNoClocks) {
  constexpr unsigned kSeeds = 4;
  std::uint64_t fixes = 0;
  for (unsigned seed = 1; seed <= kSeeds; ++seed) {
    const auto verdict = run(kGps, 16, fmt::format("seed = {}\n", seed) + R"(ranging = {timestamps = false}
      venue = [{devices = 30, cn0_dbhz = [16, 20], churn_per_min = 0}])");
    fixes += verdict.tally.fixes;
    if (seed == 2) {
      EXPECT_GE(verdict.tally.fixes, 30U * 8 * 95 / 100);
    }
  }
  EXPECT_GE(fixes, kSeeds * 30 * 8 * 95 / 100);
}

TEST(Aiding, ByPeersInAnUnknownDirectionDoesNotCostADeviceItsSignal) {
  const auto verdict = run(kGps, 40, R"(link = {range_m = 9500}
    venue = [{name = "hall", devices = 14, cn0_dbhz = [18, 22], churn_per_min = 0},
             {name = "room", devices = 1, east_m = 8000, cn0_dbhz = [28, 31], churn_per_min = 0}])");
  EXPECT_GE(verdict.tally.fixes, 15U * 32 - 5);
}

TEST(Pause, OverTheEndOfAWindowIsNotBlamedOnTheLog) {
  const world::World world(world::parse_scenario(R"(duration_s = 16
    venue = [{devices = 1, cn0_dbhz = [30, 35], churn_per_min = 0}]
    event = [{kind = "pause", at_s = 11.9, for_s = 0.29}, {kind = "pause", at_s = 13.7, for_s = 0.5}])"));
  std::vector<std::string> paused;
  sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = true},
                            [&](DeviceId, const check::Seconds& seconds) {
                              for (const auto& [epoch, second] : seconds) {
                                if (second.has_truth && !second.running && !second.fix)
                                  paused.push_back(second.reason);
                              }
                            });
  EXPECT_THAT(paused,
              ::testing::ElementsAre(::testing::HasSubstr("late"), ::testing::HasSubstr("clock_jump")));
}

// As `rtl_sdr` gives them. The delay is what the daemon allows for at its default time limit. Buffers and
// seconds beat with a period of 8 s.
TEST(Buffers, Of64MsCostNoFix) {
  const world::World world(world::parse_scenario(R"(duration_s = 46
    venue = [{devices = 2, cn0_dbhz = [35, 35], churn_per_min = 0}])"));
  const check::Verdict verdict = check::conclude(sweep::simulate_and_check(
      world,
      {.signal = run::Signal::kCorrelator, .solo = true, .buffer_ns = 64 * kNsPerMs, .sample_delay_s = 0.2}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_EQ(verdict.tally.available.value(), 1);
}

// Their peers have lost the time too, and the clocks that they offer are stale. Following those gave 115.
TEST(Aiding, ByPeersWithoutTheTimeDoesNotReplaceAProvenReference) {
  const auto verdict = run(kGps, 26, R"(seed = 2
    link = {multicast = true}
    venue = [{devices = 12, cn0_dbhz = [43, 48], radius_m = 8, churn_per_min = 0}]
    event = [{kind = "sample_gap", at_s = 13.27, for_s = 2.35, gap_ms = 254, silent = true}])");
  EXPECT_GT(verdict.tally.fixes, 125U);
}

// Their references still have the old rate. Following those ended all fixes at the step.
TEST(Aiding, DoesNotUndoAStepOfTheRateThatTheAssistanceHasShown) {
  const auto verdict =
      run(kGps, 24, R"(venue = [{devices = 8, cn0_dbhz = [21, 25], radius_m = 50, churn_per_min = 0}]
    event = [{kind = "clock_jump", at_s = 12.48, jump_ppm = -0.826}])");
  EXPECT_GT(verdict.tally.fixes, 110U);
}

TEST(CheapClocks, DoNotStall) {
  const auto verdict = run(kGps, 45, R"(clock = {offset_ppm = [-50, 50], ramp_ppb_s = [-8, 8]}
    assist = {time_ms = 100}
    venue = [{devices = 25, cn0_dbhz = [13, 17]}])");
  EXPECT_GT(verdict.tally.available.value(), 0.98);
}

Loss abrupt_ride(int speed) {
  return {kGps, 34, event(fmt::format("kind = 'carry', at_s = 24, for_s = 20, speed_m_s = {}", speed))};
}

TEST(Velocity, IsFoundAfterAStep) {
  EXPECT_GT(abrupt_ride(35).available(), 0.95);
  const double available = abrupt_ride(100).available();
  EXPECT_GT(available, 0.8);
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.95); });
}

Loss ride_in_a_tunnel() {
  return {kAll, 34, std::string(kRoom) + R"(event = [{kind = "fade", at_s = 17, for_s = 10, db = 99},
    {kind = "carry", at_s = 20.5, for_s = 20, speed_m_s = 60}])"};
}

// The time and the peers are found again in the 3 s that a change may cost.
TEST(Velocity, ThatWasReachedInATunnelIsKnownAtItsEnd) { EXPECT_GT(ride_in_a_tunnel().available(), 0.95); }

// A group that is wholly under a liar, and about to meet a crowd, has the same inputs.
TEST(Open, ASmallGroupWhoseListsMayLagNarrowsItsBoundsAfterALoss) {
  std::vector<double> shares;
  for (const Loss& loss :
       {silent_gaps(kGps), silent_gaps(kAll), abrupt_ride(35), abrupt_ride(100), ride_in_a_tunnel()})
    shares.push_back(loss.available(false));
  testing::expect_failure("shares", [&] { EXPECT_GT(std::ranges::min(shares), 0.95); });
}

// Lone devices at the daemon's default limits.
Alone run_alone(int duration_s, const char* cn0_dbhz, const char* events) {
  constexpr const char* kScenario = R"(
    assist = {{follows = false, position_m = 3000, time_ms = 200, frequency_ppm = 2}}
    venue = [{{devices = 16, cn0_dbhz = {}, churn_per_min = 0}}]
    event = [{}])";
  return run_solo(duration_s, fmt::format(kScenario, cn0_dbhz, events));
}

// A metre a second is up to 5 Hz.
TEST(Velocity, IsNotMadeUpByAVagueFrequencyThatWandersDuringAPause) {
  const Alone alone = run_alone(45, "[43, 48]", "{kind = 'pause', at_s = 28.5, for_s = 3}");
  EXPECT_LT(alone.tally.doppler_hz.percentile(99), 8);
  alone.expect_available(0.95);
}

TEST(Velocity, IsNotMadeUpByAStepOfTheOscillatorThatTheAssistanceHides) {
  const Alone alone = run_alone(45, "[43, 48]", "{kind = 'clock_jump', at_s = 28.5, jump_ppm = 0.25}");
  EXPECT_LT(alone.tally.doppler_hz.percentile(99), 8);
  alone.expect_available(0.85);
}

// Over half of the satellites still show, on Doppler sidelobes.
TEST(Velocity, IsNotMadeUpByASmallStepOfTheOscillatorOnAStrongSignal) {
  const Alone alone = run_alone(45, "[43, 48]", "{kind = 'clock_jump', at_s = 28.5, jump_ppm = 0.11}");
  EXPECT_LT(alone.tally.doppler_hz.percentile(99), 8);
  alone.expect_available(0.85);
}

// The reference is given up 20 s into the tunnel, which takes 6 of the 20 seconds that count. Searches at
// rest give 18%.
TEST(Velocity, OutlastsALongTunnelWithAConstantAssistance) {
  const Alone alone = run_alone(50, "[36, 40]", R"({kind = "fade", at_s = 8, for_s = 99, db = 12},
    {kind = "carry", at_s = 3, for_s = 99, speed_m_s = 25, accel_m_s2 = 3},
    {kind = "fade", at_s = 14, for_s = 22, db = 99})");
  alone.expect_available(0.3);
}

TEST(Doppler, IsEachDevicesOwnAfterHalfOfACrowdHasRidden) {
  const auto verdict = run(kAll, 38, R"(seed = 3
    venue = [{devices = 14, cn0_dbhz = [35, 40], radius_m = 30, churn_per_min = 0}]
    event = [{kind = "carry", share = 0.55, at_s = 24.95, for_s = 3.8, speed_m_s = 30}])");
  EXPECT_LT(verdict.tally.doppler_hz.percentile(99), 25);
}

TEST(Tuner, IsFoundAlone) {
  const auto verdict = run(kGps, 34, R"(clock = {carrier_offset_hz = [1000, 1000]}
    assist = {frequency_ppm = 2}
    venue = [{devices = 2, cn0_dbhz = [38, 42], churn_per_min = 0}])",
                           true);
  EXPECT_GT(verdict.tally.available.value(), 0.95);
  EXPECT_LT(verdict.tally.doppler_hz.percentile(95), 10);
}

// The first round tries too few frequencies, and finds a Doppler sidelobe that is clear enough to hold.
TEST(Tuner, IsFoundAtOnceUnderAStrongSignal) {
  const auto verdict = run(kAll, 14, R"(clock = {carrier_offset_hz = [-500, 500]}
    venue = [{devices = 12, cn0_dbhz = [42, 47], churn_per_min = 0}])",
                           true);
  EXPECT_GT(verdict.tally.fixes, 12U * 9);
}

TEST(Tuner, IsFoundInAWeakSignalWhenRangingGivesNoClocks) {
  const auto verdict = run(kAll, 40, R"(clock = {carrier_offset_hz = [-500, 500]}
    ranging = {timestamps = false}
    venue = [{devices = 16, cn0_dbhz = [15, 20], churn_per_min = 0}])");
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

TEST(Tuner, IsFoundByEachDeviceOfACluster) {
  const auto sound = run(kAll, 36, kRoom);
  const auto off = run(kAll, 36, std::string("clock = {carrier_offset_hz = [-1000, 1000]}\n") + kRoom);
  EXPECT_GT(off.tally.available.value(), 0.95);
  EXPECT_LT(off.tally.bound_h_m.percentile(50), 1.15 * sound.tally.bound_h_m.percentile(50));
}

}  // namespace
}  // namespace canopy::device
