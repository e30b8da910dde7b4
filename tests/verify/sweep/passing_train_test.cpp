// By beacons, a train that has left a platform looks like one whose datagrams are all lost.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/expected_failure.h"
#include "support/seeds.h"
#include "twins.h"

#ifndef __SANITIZE_ADDRESS__  // they would take too long
namespace canopy::sweep {
namespace {

struct Counts {
  int covered = 0;
  int narrow = 0;
  int placed = 0;  // to 250 m
  int wrong = 0;
};

// Of the first `devices`, from 24 s on.
Counts counts_of(const world::World& world, DeviceId devices) {
  const SecondsByDevice seconds = seconds_of(world, {.signal = run::Signal::kCorrelator});
  Counts counts;
  for (DeviceId id = 1; id <= devices; ++id) {
    for (const auto& [epoch, second] : seconds.at(id)) {
      if (epoch < world.first_epoch() + 24 || !second.covered) continue;
      ++counts.covered;
      counts.narrow += second.fix && second.bound_h_m <= 75 ? 1 : 0;
      counts.placed += second.fix && second.bound_h_m <= 250 ? 1 : 0;
      counts.wrong += is_wrong(second) ? 1 : 0;
    }
  }
  return counts;
}

// Of the platform's 120 seconds from 24 s on. The train is last heard at 14 s.
Counts after_the_train(std::string_view event, int radius_m = 90, int seed = 1) {
  const world::World world(world::parse_scenario(fmt::format(R"(
      seed = {}
      duration_s = 34
      link = {{multicast = true, listed = false}}
      venue = [{{name = "platform", devices = 12, radius_m = {}, churn_per_min = 0, cn0_dbhz = [19, 23]}},
               {{name = "train", devices = 45, radius_m = 90, churn_per_min = 0}}]
      event = [{{kind = "kill", venue = "train", at_s = 0, for_s = 6}},
               {{kind = "link", venue = "train", at_s = 14, for_s = 99, loss = 0.9999}}, {}])",
                                                             seed, radius_m, event)));
  return counts_of(world, 12);
}

TEST(PassingTrain, LeavesASoundPlatformItsNarrowBounds) {
  const testing::Figures narrow = testing::over_seeds(1, [](int seed) {
    const Counts counts = after_the_train("", 90, seed);
    EXPECT_GE(counts.placed, 100);
    EXPECT_EQ(counts.wrong, 0);
    return static_cast<double>(counts.narrow);
  });
  testing::expect_at_least(narrow, {.mean = 100, .each = 75});
}

// Its signals are too close together to show that the silent riders are not a repeater's five.
TEST(PassingTrain, OpenLeavesATightPlatformItsNarrowBounds) {
  const Counts counts = after_the_train("", 15);
  EXPECT_GE(counts.covered, 100);
  EXPECT_EQ(counts.wrong, 0);
  testing::expect_failure("counts.narrow", [&] { EXPECT_GE(counts.narrow, 100); });
}

TEST(PassingTrain, LeavesAPlatformItsNarrowBoundsThroughAnOutageOfItsLinks) {
  const Counts counts = after_the_train("{kind = 'isolate', venue = 'platform', at_s = 16, for_s = 6}");
  EXPECT_GE(counts.covered, 100);
  EXPECT_EQ(counts.wrong, 0);
  EXPECT_GE(counts.placed, 60);
  EXPECT_GE(counts.narrow, 60);
}

TEST(PassingTrain, VouchesForNoPlatformThatJumpsWhileItsLinksAreOut) {
  const Counts counts = after_the_train(
      "{kind = 'isolate', venue = 'platform', at_s = 16, for_s = 6},"
      "{kind = 'liar', venue = 'platform', at_s = 19, for_s = 99, offset_m = 420}");
  EXPECT_GE(counts.covered, 100);
  EXPECT_EQ(counts.wrong, 0);
}

TEST(PassingTrain, VouchesForNoPlatformThatIsMovedBeforeItComesOrAsItGoes) {
  for (const double at_s : {0.0, 13.9}) {
    const Counts counts = after_the_train(
        fmt::format("{{kind = 'liar', venue = 'platform', at_s = {}, for_s = 99, offset_m = 80}}", at_s));
    EXPECT_GE(counts.covered, 100) << at_s;
    EXPECT_EQ(counts.wrong, 0) << at_s;
  }
}

// The first epoch after a tunnel has a wide level, and earns the first credit beside the former crowd's
// fifth.
TEST(PassingTrain, RidersRenewTheWideCreditOfTheirFirstEpochAfterATunnel) {
  const world::World world(world::parse_scenario(R"(
      duration_s = 32
      link = {multicast = true, listed = false}
      ranging = {timestamps = false}
      venue = [{name = "riders", devices = 18, radius_m = 60, churn_per_min = 0, cn0_dbhz = [17, 21]},
               {name = "platform", devices = 20, radius_m = 60, churn_per_min = 0}]
      event = [{kind = "kill", venue = "platform", at_s = 7, for_s = 99},
               {kind = "fade", venue = "riders", at_s = 8, for_s = 8, db = 99}])"));
  const Counts counts = counts_of(world, 18);
  EXPECT_GE(counts.covered, 120);
  EXPECT_GE(2 * counts.narrow, counts.covered);
  EXPECT_EQ(counts.wrong, 0);
}

// The train witnesses that device 1 is under a liar. Once it has gone, the others are led to the same offset.
SecondsByDevice creep_after_the_train(std::string creep = "") {
  for (int k = 1; k <= 20; ++k)
    creep += fmt::format(
        "{{kind = 'liar', venue = 'platform', at_s = {}, for_s = 99, offset_m = {}, heading_deg = 90}},",
        16 + k, 3.5 * k);
  const world::World world(world::parse_scenario(R"(
      start = 2024-03-19T02:16:00Z
      origin = {lat_deg = -43, lon_deg = 74, height_m = 20}
      duration_s = 44
      link = {multicast = true, listed = false}
      venue = [{name = "victim", devices = 1, cn0_dbhz = [19, 24], radius_m = 30, churn_per_min = 0},
               {name = "platform", devices = 11, cn0_dbhz = [19, 24], radius_m = 90, churn_per_min = 0},
               {name = "train", devices = 45, radius_m = 90, churn_per_min = 0}]
      event = [{kind = "link", venue = "train", at_s = 16, for_s = 99, loss = 0.9999},
               {kind = "liar", venue = "victim", at_s = 0, for_s = 99, offset_m = 70, heading_deg = 90},)" +
                                                 creep + "]"));
  return seconds_of(world, {.signal = run::Signal::kCorrelator});
}

void expect_true_bounds_of_the_victim(const SecondsByDevice& seconds) {
  int fixes = 0;
  for (const auto& [epoch, second] : seconds.at(1)) {
    fixes += second.covered && second.fix ? 1 : 0;
    EXPECT_FALSE(second.covered && is_wrong(second)) << epoch - seconds.at(1).begin()->first;
  }
  EXPECT_GE(fixes, 20);
}

TEST(PassingTrain, VouchesForNoPoolThatCanCreepToASpoofedOwnSignal) {
  expect_true_bounds_of_the_victim(creep_after_the_train());
}

TEST(PassingTrain, VouchesForNoSuchPoolInSecondsWithoutAnOwnPlace) {
  expect_true_bounds_of_the_victim(
      creep_after_the_train("{kind = 'fade', venue = 'victim', at_s = 14, for_s = 6, db = 99},"));
}

// The envelope does not cover the others, since no witness has been there since their move began.
TEST(PassingTrain, LeavesNoPlatformThatCanBeLedOffInSmallSteps) {
  const auto wrong = std::ranges::count_if(creep_after_the_train().at(2),
                                           [](const auto& entry) { return is_wrong(entry.second); });
  EXPECT_EQ(wrong, 0);
}

}  // namespace
}  // namespace canopy::sweep
#endif
