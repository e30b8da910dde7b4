// The roll calls of a crowd, without keys or messages, so that thousands of devices take seconds. Peers take
// all the budget that the calls leave.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "hal/call_guard.h"
#include "link/roll_call.h"

namespace canopy::link::testing {

class BeaconCrowd {
 public:
  static constexpr int kBeaconBytes = 105;
  static constexpr int kCapacity = 34'000;  // of 300 kbit/s
  static constexpr int kMargin = 1120;      // of that budget, beyond its capacity
  static constexpr std::size_t kDrawn = 120;

  struct Device {
    Device(DeviceId self, std::uint64_t seed) : id(self), roll(self), announcer(seed) {}

    DeviceId id;
    RollCall roll;
    Announcer announcer;
    int place = 0;  // devices in different places are out of range
    int side = 0;   // those on different sides are in range, and lose all of each other's beacons
    bool is_paused = false;
    bool is_busy = false;  // it takes no step, but its beacons wait for it
    bool is_full = false;  // its socket: beacons arrive, but are not kept
    bool is_fast = false;  // it sends every beacon to all, as a hail, and none is lost

    hal::CallGuard network;
    int ticks = 0;
    std::size_t found = 0;
    std::multimap<int, std::pair<DeviceId, Beacon>> arriving;  // by tick
    std::map<int, int> bytes;                                  // by second
  };
  // A device's counts beside the truth.
  struct Counts {
    RollCall::Count most;
    std::size_t hidden_in_draw = 0;
    std::size_t hidden_in_all = 0;
    std::vector<DeviceId> drawn;
  };

  explicit BeaconCrowd(std::uint64_t seed, int ticks_per_second = 10)
      : random_(seed), ticks_per_second_(ticks_per_second) {}

  void add(int count, int place = 0);
  void run(double seconds);
  Counts counts(const Device& device) const;
  // The largest mean over five seconds at any device, as a share of the capacity and the margin.
  double peak_load() const;

  std::deque<Device> devices;      // device n has the id n + 1
  std::map<int, int> sent_to_all;  // by second
  int capacity = kCapacity;
  std::size_t draw = kDrawn;
  double loss = 0.02;
  int least_delay_ticks = 1;
  int most_delay_ticks = 3;

 private:
  void watch(Device& device) const;
  std::optional<Beacon> step(Device& device);
  void send(const Device& from, const Beacon& beacon, std::span<Device* const> members);
  int second() const { return tick_ / ticks_per_second_; }

  std::mt19937_64 random_;
  int ticks_per_second_;
  int tick_ = 0;
};

}  // namespace canopy::link::testing
