// Whole clusters under the event `slow_cpu`, with every claim checked.
#include <fmt/format.h>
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

using NeighboursTooSlowForAFix = ::testing::TestWithParam<int>;

// They slow down at their start, or in the middle of their work and just before the spoofed device starts.
TEST_P(NeighboursTooSlowForAFix, StillCountAsWitnesses) {
  for (const int slow_at_s : {0, 6}) {
    const world::World world(world::parse_scenario(fmt::format(R"(
      duration_s = 20
      link = {{multicast = true, listed = false, delay_ms = [650, 700]}}
      venue = [{{name = "slow", devices = 10, cn0_dbhz = [26, 30], radius_m = 40, churn_per_min = 0}},
               {{name = "one", devices = 1, cn0_dbhz = [18, 22], radius_m = 5, churn_per_min = 0}}]
      event = [{{kind = "slow_cpu", venue = "slow", at_s = {0}, for_s = 99, factor = {1}}},
               {{kind = "kill", venue = "one", at_s = 0, for_s = {0}.5}},
               {{kind = "liar", venue = "one", at_s = 0, for_s = 99, offset_m = 250}}])",
                                                               slow_at_s, GetParam())));
    sweep::SecondsByDevice devices;
    const check::Summary summary = sweep::simulate_and_check(
        world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
    EXPECT_EQ(summary.tally.breaches(), 0U) << slow_at_s;
    EXPECT_GE(std::ranges::count_if(devices.at(11), [](const auto& entry) { return !!entry.second.fix; }), 8);
  }
}

INSTANTIATE_TEST_SUITE_P(SlowCpu, NeighboursTooSlowForAFix, ::testing::Values(290, 1000, 10000));

TEST(SlowCpu, ACrowdThatCouldOnlyAnnounceItselfPoolsAgainOnceItsProcessorsRecover) {
  const world::World world(world::parse_scenario(R"(
    duration_s = 22
    link = {multicast = true, listed = false}
    venue = [{devices = 12, cn0_dbhz = [24, 28], churn_per_min = 0}]
    event = [{kind = "slow_cpu", at_s = 8, for_s = 8, factor = 2000}])"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  for (const auto& [id, seconds] : devices) EXPECT_GT(seconds.at(world.first_epoch() + 20).peers, 0) << id;
}

TEST(SlowCpu, ABriefLackOfItCostsDevicesWithSlowDisksNoLaterFix) {
  std::string pauses;
  for (int at_s = 30; at_s < 34; ++at_s)
    pauses += fmt::format("{{kind = 'pause', at_s = {}, for_s = 0.35}},", at_s);
  const world::World world(world::parse_scenario(R"(
    duration_s = 90
    systems = ["G"]
    venue = [{devices = 4, cn0_dbhz = [35, 40], churn_per_min = 0}]
    event = [{kind = "disk", at_s = 10, for_s = 99, sync_ms = 750},)" +
                                                 pauses + "]"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  for (const auto& [id, seconds] : devices) {
    int fixes = 0;
    for (int second = 40; second < 88; ++second)
      fixes += seconds.at(world.first_epoch() + second).fix ? 1 : 0;
    EXPECT_GE(fixes, 44) << "of 48, on device " << id;
  }
}

// It is stopped through the whole margin of each answer, as if others had its core.
TEST(SlowCpu, ADeviceWithoutACoreForItsAnswersServesItsPeersAndLearnsToAnswerSooner) {
  std::string pauses;
  for (int at_s = 11; at_s < 24; ++at_s)
    pauses += fmt::format("{{kind = 'pause', venue = 'one', at_s = {}.03, for_s = 0.23}},", at_s);
  const world::World world(world::parse_scenario(R"(
    duration_s = 32
    link = {loss = 0}
    venue = [{name = "one", devices = 1, radius_m = 30, cn0_dbhz = 26, churn_per_min = 0},
             {name = "rest", devices = 5, radius_m = 30, cn0_dbhz = 26, churn_per_min = 0}]
    event = [)" + pauses + "]"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  const auto at = [&](DeviceId id, int second) { return devices.at(id).at(world.first_epoch() + second); };
  int fixes = 0;
  for (int second = 11; second < 23; ++second) {
    fixes += at(1, second).fix ? 1 : 0;
    for (DeviceId peer = 2; peer <= 6; ++peer)
      EXPECT_EQ(at(peer, second).peers, 5) << peer << " at " << second;
  }
  EXPECT_GE(fixes, 5);
  for (int second = 27; second < 32; ++second) EXPECT_TRUE(at(1, second).fix) << second;
}

// It answers early, and they have too few witnesses to shorten their parts unasked.
TEST(SlowCpu, AHurriedDevicePoolsWithTwoPeersWhoseDisksAreSlow) {
  const world::World world(world::parse_scenario(R"(
    duration_s = 25
    link = {delay_ms = [1, 2], loss = 0}
    venue = [{name = "disks", devices = 2, radius_m = 30, cn0_dbhz = 28, churn_per_min = 0},
             {name = "hurried", devices = 1, radius_m = 30, cn0_dbhz = 28, churn_per_min = 0}]
    event = [{kind = "disk", venue = "disks", at_s = 0, for_s = 99, sync_ms = 350},
             {kind = "slow_cpu", venue = "hurried", at_s = 0, for_s = 99, factor = 60}])"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  for (const auto& [id, seconds] : devices) {
    int pooled = 0;
    for (int second = 14; second < 24; ++second)
      pooled += seconds.at(world.first_epoch() + second).peers == 2 ? 1 : 0;
    EXPECT_GE(pooled, 8) << "of 10, on device " << id;
  }
}

// The first stops hurry the devices, and the later ones keep them so. Their answers are then ready well
// before their windows end.
TEST(SlowCpu, DevicesThatAreStoppedAgainAndAgainGiveTheirFixesInBetween) {
  std::string pauses;
  for (const int at_s : {12, 13, 14, 20, 26, 32})
    pauses += fmt::format("{{kind = 'pause', at_s = {}.85, for_s = 0.45}},", at_s);
  const world::World world(world::parse_scenario(R"(
    duration_s = 38
    venue = [{devices = 3, cn0_dbhz = [38, 42], churn_per_min = 0}]
    event = [)" + pauses + "]"));
  sweep::SecondsByDevice devices;
  const check::Summary summary = sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices));
  EXPECT_EQ(summary.tally.breaches(), 0U);
  for (const auto& [id, seconds] : devices) {
    for (const int second : {16, 17, 18, 22, 23, 24, 28, 29, 30, 34, 35, 36})
      EXPECT_TRUE(seconds.at(world.first_epoch() + second).fix) << "device " << id << " at " << second;
  }
}

}  // namespace
}  // namespace canopy::device
