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
    const double drawn = std::min<double>(devices, BeaconCrowd::kDrawn);
    EXPECT_LT(sum.most_in_draw, drawn / (devices == 2000 ? 3 : 2)) << devices;
    EXPECT_EQ(sum.too_small, 0) << devices;
    EXPECT_LE(crowd.peak_load(), 1) << devices;
    for (const Device& device : crowd.devices) ASSERT_LT(device.found, 700);
  }
}

TEST(RollCall, OpenTheMarginIsUnderAThirdOfTheDrawAfterSixSeconds) {
  double widest = 0;
  for (const int devices : {40, 200}) {
    BeaconCrowd crowd(1);
    crowd.add(devices);
    crowd.run(6);
    widest = std::max(widest, tally(crowd, 40).most_in_draw / std::min<double>(devices, BeaconCrowd::kDrawn));
  }
  canopy::testing::expect_failure("widest", [&] { EXPECT_LT(widest, 1.0 / 3); });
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

// A newcomer has found few, while the others know of all and so send few beacons to all.
TEST(RollCall, NewcomersOnTheThinnestLinkCountTheCrowdAtItsOwnRates) {
  BeaconCrowd crowd(1);
  crowd.capacity = 2950;
  crowd.loss = kMostLoss;
  crowd.add(150);
  crowd.run(40);
  crowd.add(5);
  crowd.run(2);
  for (int second = 0; second < 20; ++second) {
    crowd.run(1);
    for (int i = 150; i < 155; ++i) {
      const BeaconCrowd::Counts counts = crowd.counts(crowd.devices[i]);
      EXPECT_LE(counts.hidden_in_all, counts.most.in_all) << second;
    }
  }
}

TEST(RollCall, NeighboursThatALossTakesOffTheListCountAsHidden) {
  BeaconCrowd crowd(1);
  crowd.add(12);
  crowd.run(70);
  crowd.loss = kMostLoss;
  Tally sum;
  double hidden = 0;
  for (int second = 0; second < 30; ++second) {
    crowd.run(1);
    sum.add(crowd, 12);
    hidden += sum.hidden_in_draw;
  }
  EXPECT_GT(hidden, 0);
  EXPECT_EQ(sum.too_small, 0);
}

// The cells that were listed have few strangers left, so their silence says nothing of the others.
TEST(RollCall, ADrawThatWidensIsNotCountedByTheCellsThatAreKnown) {
  for (const double loss : {0.02, kMostLoss}) {
    BeaconCrowd crowd(1);
    crowd.loss = loss;
    crowd.draw = 25;
    crowd.add(260);
    crowd.run(70);
    crowd.draw = 100;
    Tally sum;
    for (int second = 0; second < 12; ++second) {
      crowd.run(1);
      sum.add(crowd, 40);
    }
    EXPECT_EQ(sum.too_small, 0) << loss;
    EXPECT_LT(sum.most_in_draw, 260) << loss;
  }
}

// Six devices have cores of their own. The other 54 take two steps, and then wait for so long.
Tally counts_beside_starved_neighbours(int wait_ticks) {
  constexpr int kServed = 6;
  BeaconCrowd crowd(1);
  crowd.add(60);
  Tally sum;
  for (int tick = 0; tick < 400; ++tick) {
    for (int i = kServed; i < std::ssize(crowd.devices); ++i)
      crowd.devices[i].is_busy = (tick + i) % (wait_ticks + 2) >= 2;
    crowd.run(0.1);
    if (tick % 10 == 9) sum.add(crowd, kServed);
  }
  return sum;
}

TEST(RollCall, NeighboursThatOftenWaitOverASecondForACoreAreCounted) {
  for (const int wait_ticks : {11, 15, 20})
    EXPECT_EQ(counts_beside_starved_neighbours(wait_ticks).too_small, 0) << wait_ticks;
}

// They send what paused neighbours would send, which no count includes.
TEST(RollCall, OpenNeighboursThatGetNoCoreForManySecondsAreCounted) {
  const Tally sum = counts_beside_starved_neighbours(150);
  canopy::testing::expect_failure("too_small", [&] { EXPECT_EQ(sum.too_small, 0); });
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

// As on machines that are short of CPU: 2,000 processes start within a second, their beacons are late, and
// the first search keeps each from its next step.
double load_of_a_slow_start(int delay_ticks, int search_ticks) {
  BeaconCrowd crowd(1);
  crowd.least_delay_ticks = delay_ticks;
  crowd.most_delay_ticks = delay_ticks + 3;
  for (int tick = 0; tick < 60; ++tick) {
    if (tick < 10) crowd.add(10 * (2 * tick + 11));
    for (Device& device : crowd.devices) {
      const int from = 10 + static_cast<int>((device.id - 1) % 4);
      device.is_busy = tick >= from && tick < from + search_ticks;
    }
    crowd.run(0.1);
  }
  return crowd.peak_load();
}

TEST(RollCall, AVeryLargeCrowdThatStartsSlowlyKeepsTheBudget) {
  EXPECT_LE(load_of_a_slow_start(3, 5), 1);
  EXPECT_LE(load_of_a_slow_start(3, 15), 1);
}

// A second's beacons have been counted before the first of them arrives.
TEST(RollCall, OpenAVeryLargeCrowdThatStartsOnLinksOfOverASecondKeepsTheBudget) {
  const double peak_load = load_of_a_slow_start(10, 0);
  RecordProperty("peak_load", std::to_string(peak_load));
  EXPECT_LE(peak_load, 2);
  canopy::testing::expect_failure("peak_load", [&] { EXPECT_LE(peak_load, 1); });
}

// Twenty join 2,000, and take a step only every 0.3 to 1.2 s. They lose the beacons that come in between.
double load_of_stalling_newcomers(bool is_process_stopped) {
  constexpr int kRunning = 2000;
  BeaconCrowd crowd(1);
  crowd.add(kRunning);
  crowd.run(3);
  crowd.add(20);
  for (DeviceId tick = 0; tick < 60; ++tick) {
    for (Device& device : crowd.devices) {
      device.is_busy = device.is_full = device.id > kRunning && tick % (3 + device.id % 10) != 0;
      device.is_paused = device.is_busy && is_process_stopped;
    }
    crowd.run(0.1);
  }
  const double peak_load = crowd.peak_load();
  crowd.devices.erase(crowd.devices.begin() + kRunning, crowd.devices.end());
  EXPECT_LE(crowd.peak_load(), 1);
  return peak_load;
}

TEST(RollCall, ANewcomerThatLosesAVeryLargeCrowdsBeaconsInLongStepsKeepsTheBudget) {
  EXPECT_LE(load_of_stalling_newcomers(false), 1);
}

// The kernel keeps the memberships of a process that is stopped, and none of its threads can end them.
TEST(RollCall, OpenANewcomerThatIsStoppedInAVeryLargeCrowdKeepsTheBudget) {
  const double peak_load = load_of_stalling_newcomers(true);
  RecordProperty("peak_load", std::to_string(peak_load));
  canopy::testing::expect_failure("peak_load", [&] { EXPECT_LE(peak_load, 1); });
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

// Whole devices lose half of their good fixes while calls take a quarter of the budget, and most of them
// while the count is as large as the draw.
TEST(RollCall, TheChurnOfALargeCrowdSeldomTakesThePeersPlacesOrDoublesTheDraw) {
  constexpr int kPresent = 1200;
  constexpr int kWatched = 200;
  constexpr int kSeconds = 20;
  constexpr int kEachSecond = 5;
  BeaconCrowd crowd(1, 5);
  crowd.most_delay_ticks = 2;
  crowd.add(kPresent);
  crowd.add(kSeconds * kEachSecond, 1);
  crowd.run(8);
  int crowded_out = 0;
  int doubled = 0;
  for (int moved = 0; moved < kSeconds * kEachSecond; ++moved) {
    std::swap(crowd.devices[kWatched + moved].place, crowd.devices[kPresent + moved].place);
    crowd.run(1.0 / kEachSecond);
    for (int i = 0; i < kWatched && moved % kEachSecond == 0; ++i) {
      crowded_out += crowd.devices[i].roll.load() > BeaconCrowd::kCapacity / 4 ? 1 : 0;
      doubled += crowd.counts(crowd.devices[i]).most.in_draw > BeaconCrowd::kDrawn ? 1 : 0;
    }
  }
  RecordProperty("crowded_out", crowded_out);
  RecordProperty("doubled", doubled);
  EXPECT_LT(crowded_out, 0.02 * kWatched * kSeconds);
  EXPECT_LT(doubled, 0.02 * kWatched * kSeconds);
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
