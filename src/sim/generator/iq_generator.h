// One device's front end: band-limited IQ samples with thermal noise, gain control and quantisation.
#pragma once

#include <memory>

#include "generator/mixer.h"
#include "generator/sparse_mixer.h"
#include "hal/samples.h"
#include "world/world.h"

namespace canopy::generator {

inline constexpr int kMinSampleRateHz = 2'000'000;
inline constexpr int kMaxSampleRateHz = 25'000'000;
// What one weak code's aliases may take of the thermal noise's power: see sources.h.
inline constexpr double kAliasShare = 1e-3;

// A frame depends only on the seed, the device and its index, so frames can be skipped or made again. They
// are cheapest in order, and many at a time for one device. For one thread at a time.
class IqGenerator {
 public:
  // The world must outlive it. Throws InputError unless the rate is a multiple of 1 kHz within the limits.
  IqGenerator(const world::World& world, DeviceId device, double alias_share = kAliasShare);
  // A receiver will look for a signal at most `reach_hz` from its true Doppler shift.
  IqGenerator(std::unique_ptr<Channel> channel, world::Key noise, double alias_share = kAliasShare,
              double reach_hz = 0);

  int samples_per_frame() const { return samples_per_frame_; }

  // Writes the frame that starts at `index` ms on the device's oscillator to `out`, which holds
  // samples_per_frame(). False, with nothing written, if the front end drops that frame.
  bool fill(std::int64_t index, std::span<hal::Sample> out, Write write = Write::kToCache);

 private:
  void enter_slot(std::int64_t index);

  std::unique_ptr<Channel> channel_;
  world::Key noise_;
  int samples_per_frame_;
  std::int64_t slot_index_ = -1;
  std::unique_ptr<Slot> slot_;  // stays in place for the mixer when this moves
  Mixer mixer_;
  std::unique_ptr<SparseMixer> sparse_;  // null if a receiver could find its aliases
  bool is_sparse_ = false;               // in this slot
  std::int64_t burst_index_ = -1;
};

}  // namespace canopy::generator
