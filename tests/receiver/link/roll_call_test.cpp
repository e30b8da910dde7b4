// The roll call without the rest of the link: its time, its counts and its load.
#include <gtest/gtest.h>

#include "beacon_crowd.h"
#include "support/expected_failure.h"

namespace canopy::link::testing {
namespace {

using Device = BeaconCrowd::Device;

// Over the first devices of a crowd.
struct Tally {
  int counts = 0;
  int too_small = 0;
  double hidden_in_draw = 0;  // the mean of the truth
  double most_in_draw = 0;    // and of the count

  void add(const BeaconCrowd& crowd, int devices) {
    hidden_in_draw = most_in_draw = 0;
    for (int i = 0; i < devices; ++i) {
      const BeaconCrowd::Counts each = crowd.counts(crowd.devices[i]);
      counts += 2;
      too_small +=
          (each.hidden_in_draw > each.most.in_draw ? 1 : 0) + (each.hidden_in_all > each.most.in_all ? 1 : 0);
      hidden_in_draw += static_cast<double>(each.hidden_in_draw) / devices;
      most_in_draw += static_cast<double>(each.most.in_draw) / devices;
    }
  }
};

Tally tally(const BeaconCrowd& crowd, int devices) {
  Tally sum;
  sum.add(crowd, devices);
  return sum;
}

TEST(RollCall, TheMarginIsAQuantileOfTheNegativeBinomial) {
  // Before one success, more than n failures have the chance (odds / (1 + odds))^(n + 1).
  EXPECT_EQ(most_failures(1, 1, 1e-3), 9);
  EXPECT_EQ(most_failures(1, 1e-4, 1e-3), 0);
  EXPECT_EQ(most_failures(1, 9, 1e-2), 43);
  EXPECT_NEAR(most_failures(2000, 1, 1e-3), 2000 + 3.09 * std::sqrt(4000), 6);
  EXPECT_EQ(most_failures(0, INFINITY, 1e-3), 0);
  EXPECT_EQ(most_failures(1, INFINITY, 1e-3), CallRecord::kAnyNumber);
}

TEST(RollCall, ACrowdOfAnySizeThatStartsAtOnceHasItsDrawInSixSeconds) {
  for (const int devices : {40, 200, 2000}) {
    BeaconCrowd crowd(1);
    crowd.add(devices);
    crowd.run(6);
    const Tally sum = tally(crowd, 40);
    EXPECT_LT(sum.hidden_in_draw, 0.5) << devices;
    EXPECT_LT(sum.most_in_draw, std::min<double>(devices, BeaconCrowd::kDrawn) / 3) << devices;
    EXPECT_EQ(sum.too_small, 0) << devices;
    EXPECT_LE(crowd.peak_load(), 1) << devices;
    for (const Device& device : crowd.devices) ASSERT_LT(device.found, 700);
  }
}

TEST(RollCall, TheCountsKeepTheirRiskOnAWitnesssWorstLink) {
  Tally sum;
  for (const int devices : {15, 40, 100, 250}) {
    BeaconCrowd crowd(devices);
    crowd.loss = kMostLoss;
    crowd.most_delay_ticks = 7;
    crowd.add(devices);
    crowd.run(1);
    for (int second = 0; second < 30; ++second) {
      crowd.run(1);
      sum.add(crowd, devices);
    }
    EXPECT_LE(crowd.peak_load(), 1) << devices;
  }
  RecordProperty("too_small", sum.too_small);
  EXPECT_LE(sum.too_small, kCountRisk * sum.counts);
}

// The first calls cannot know how many beacons are being lost, or are still on their way.
TEST(RollCall, OpenAVeryLargeCrowdThatStartsOnTheWorstLinkKeepsTheBudget) {
  BeaconCrowd crowd(1);
  crowd.loss = kMostLoss;
  crowd.most_delay_ticks = 7;
  crowd.add(2000);
  crowd.run(6);
  RecordProperty("peak_load", std::to_string(crowd.peak_load()));
  EXPECT_LE(crowd.peak_load(), 1.6);
  canopy::testing::expect_failure("peak_load", [&] { EXPECT_LE(crowd.peak_load(), 1); });
}

TEST(RollCall, AFifthThatBeaconsFastGainsNoPlaceThatIsNotCountedAsHidden) {
  BeaconCrowd crowd(1);
  crowd.loss = kMostLoss;
  crowd.add(300);
  for (Device& device : crowd.devices) device.is_fast = device.id % 5 == 0;
  Tally sum;
  for (int second = 0; second < 20; ++second) {
    crowd.run(1);
    sum.add(crowd, 300);
  }
  EXPECT_LE(sum.too_small, kCountRisk * sum.counts);
  double fast = 0;
  for (const Device& device : crowd.devices)
    fast += static_cast<double>(
        std::ranges::count_if(crowd.counts(device).drawn, [](DeviceId id) { return id % 5 == 0; }));
  EXPECT_LT(fast / 300 / BeaconCrowd::kDrawn, 0.22);
  EXPECT_LE(crowd.peak_load(), 1);
}

TEST(RollCall, ARunningCrowdThatComesIntoReachAtOnceIsCountedWithinTheBudget) {
  BeaconCrowd crowd(1);
  const std::array sizes{1, 12, 40, 130};
  for (const int size : sizes) crowd.add(size, size);
  crowd.add(1000);
  crowd.run(9);
  for (Device& device : crowd.devices) device.place = 0;
  crowd.run(3);
  EXPECT_EQ(tally(crowd, 183).too_small, 0);
  crowd.run(2);
  EXPECT_LT(tally(crowd, 183).hidden_in_draw, 2);
  EXPECT_LE(crowd.peak_load(), 1);
}

TEST(RollCall, ACrowdThatSwitchesOnAmongARunningOneIsCountedWithinFourSeconds) {
  BeaconCrowd crowd(1);
  crowd.add(200);
  crowd.run(20);
  crowd.add(400);
  crowd.run(4);
  EXPECT_EQ(tally(crowd, 200).too_small, 0);
  crowd.run(4);
  EXPECT_LT(tally(crowd, 200).hidden_in_draw, 1);
  EXPECT_LE(crowd.peak_load(), 1);
}

// The budget counts beacons that are lost, and nobody can know of those of the cut off.
TEST(RollCall, DevicesThatAreCutOffForMinutesKeepTheCrowdsBudget) {
  BeaconCrowd crowd(1, 5);
  crowd.add(200);
  crowd.run(10);
  for (Device& device : crowd.devices) device.side = device.id % 3 == 0 ? static_cast<int>(device.id) : 0;
  crowd.run(200);
  for (Device& device : crowd.devices) device.side = 0;
  crowd.run(10);
  EXPECT_LT(tally(crowd, 200).hidden_in_draw, 1);
  EXPECT_LE(crowd.peak_load(), 1);
}

// The most beacons to all in any 5 s after half of a settled crowd wakes from a pause, over those that the
// budget sets aside.
double load_after_a_pause(int devices, int pause_s) {
  constexpr int kPauseAtS = 60;
  constexpr double kSetAsideBytesS = 1250;
  BeaconCrowd crowd(1, 5);
  crowd.loss = 0;
  crowd.most_delay_ticks = 1;
  crowd.add(devices);
  crowd.run(kPauseAtS);
  for (Device& device : crowd.devices) device.is_paused = device.id % 2 == 1;
  crowd.run(pause_s);
  for (Device& device : crowd.devices) device.is_paused = false;
  crowd.run(15);
  EXPECT_LE(crowd.peak_load(), 1);
  int most = 0;
  for (int first = kPauseAtS + pause_s; first <= kPauseAtS + pause_s + 10; ++first) {
    int beacons = 0;
    for (int second = first; second < first + 5; ++second) beacons += crowd.sent_to_all[second];
    most = std::max(most, beacons);
  }
  return most * BeaconCrowd::kBeaconBytes / 5.0 / kSetAsideBytesS;
}

// The budget's margin is 0.9 times the beacons' own share, and others' greetings need some of it.
TEST(RollCall, DevicesThatWakeTogetherKeepTheBeaconsWithinTheMargin) {
  EXPECT_LT(load_after_a_pause(300, 25), 1.5);
  EXPECT_LT(load_after_a_pause(200, 100), 1.5);
}

}  // namespace
}  // namespace canopy::link::testing
