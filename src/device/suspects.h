// Who may be lying. Within the integrity envelope at most a fifth of a device's neighbours are.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "hal/output.h"

namespace canopy::device {

// The most liars that so many neighbours can hold.
inline std::size_t most_liars(std::size_t neighbours) { return neighbours / 5; }

// A grid's loudness without what noise adds to the highest tap. A repeater then still stands out when a fade
// has put everyone else under the noise.
inline double net_loudness(double loudness, double looks) {
  constexpr double kNoiseSigmas = 1.3;
  return loudness - kNoiseSigmas / std::sqrt(looks);
}

// How well peers bear out a fix without this device's own word.
class Testimony {
 public:
  Testimony() = default;
  // It stands without any `spare` of the `heard` peers.
  Testimony(std::size_t spare, std::size_t heard)
      : defeated_by_(heard >= kLargeSample && spare >= heard / 2 ? kNever : spare + 1) {}

  // Whether the liars among so many neighbours could not have made it up.
  bool holds_among(std::size_t neighbours) const { return most_liars(neighbours) < defeated_by_; }
  bool operator<(const Testimony& other) const { return defeated_by_ < other.defeated_by_; }

  // Peers in a crowd are a sample that no liar can choose, and half of 30 is far in that sample's tail.
  static constexpr std::size_t kLargeSample = 30;

 private:
  static constexpr std::size_t kNever = std::numeric_limits<std::size_t>::max();
  std::size_t defeated_by_ = 0;  // this many liars
};

struct Suspects {
  DeviceId self = 0;
  std::size_t neighbours = 0;
  bool self_is_sound = false;

  // How many of `heard` devices, this one included, could be liars.
  std::size_t among(std::size_t heard) const {
    const std::size_t liars = most_liars(neighbours) + (self_is_sound ? 0 : 1);
    return heard >= Testimony::kLargeSample ? std::min(liars, heard / 2) : liars;
  }
};

}  // namespace canopy::device
