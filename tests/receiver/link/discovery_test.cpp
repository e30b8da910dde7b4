// The beacons of a crowd, without the rest of the link. Every running device hears each beacon a tick later.
#include "link/discovery.h"

#include <gtest/gtest.h>

#include <numeric>

namespace canopy::link {
namespace {

constexpr int kBeaconBytes = 105;
constexpr int kCapacity = 34'000;  // of 300 kbit/s
constexpr int kTicksPerSecond = 5;

// The most beacons in any 5 s after half of a settled crowd wakes from a pause, over those that the budget
// sets aside.
double load_after_a_pause(int devices, int pause_s) {
  constexpr int kPauseAtS = 60;
  std::vector<Discovery> crowd;
  crowd.reserve(devices);
  for (std::mt19937_64 seeds(1); std::ssize(crowd) < devices;) crowd.emplace_back(seeds());
  std::vector<int> beacons(kPauseAtS + pause_s + 15);
  std::vector<std::pair<int, bool>> on_air;  // the sender, and whether it is its first
  for (int tick = 0; tick < std::ssize(beacons) * kTicksPerSecond; ++tick) {
    const LocalNs now = tick * kNsPerSecond / kTicksPerSecond;
    const int second = tick / kTicksPerSecond;
    const auto arriving = std::exchange(on_air, {});
    for (int id = 0; id < devices; ++id) {
      if (id % 2 == 0 && second >= kPauseAtS && second < kPauseAtS + pause_s) continue;
      for (const auto& [sender, is_first] : arriving) {
        if (sender == id) continue;
        crowd[id].hear(sender + 1, now);
        if (is_first) crowd[id].hear_newcomer();
      }
      const bool is_first = !crowd[id].has_spoken();
      if (crowd[id].tick(now, kBeaconBytes, kCapacity)) on_air.emplace_back(id, is_first);
    }
    beacons[second] += static_cast<int>(on_air.size());
  }
  int most = 0;
  for (auto first = beacons.begin() + kPauseAtS + pause_s; first + 5 <= beacons.end(); ++first)
    most = std::max(most, std::reduce(first, first + 5));
  return most * kBeaconBytes / 5.0 / Discovery::load(kCapacity);
}

// The budget's margin is 0.9 times the beacons' own share, and others' greetings need some of it.
TEST(Discovery, DevicesThatWakeTogetherKeepTheBeaconsWithinTheMargin) {
  EXPECT_LT(load_after_a_pause(300, 25), 1.5);
  EXPECT_LT(load_after_a_pause(200, 100), 1.5);
}

}  // namespace
}  // namespace canopy::link
