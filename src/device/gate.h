// Keeps wrong peers out of the sum: repeaters by their power, and misaligned ones by where their peaks lie.
#pragma once

#include "device/joint.h"

namespace canopy::device {

// Who may be lying. Within the integrity envelope at most a fifth of the neighbours are.
struct Suspects {
  DeviceId self = 0;
  std::size_t neighbours = 0;
  bool self_is_sound = false;

  // How many of `heard` devices could be liars.
  std::size_t among(std::size_t heard) const;
};

// The power above which a device is taken to be under a repeater, or nothing if no device is surely sound.
std::optional<double> loudness_limit(Contributions contributions, const Suspects& suspects);

struct Gated {
  std::vector<const Contribution*> kept;
  Joint joint;  // of exactly those
};

// Leaves out the devices whose slices disagree with the sum of the rest.
Gated gate(Contributions contributions, const Sky& sky);

// Whether the joint peaks are more than noise could make, taken together.
bool has_signal(const Joint& joint);

// Whether the peaks are still there without the devices that could all be liars.
bool is_corroborated(const Gated& gated, const Suspects& suspects, std::size_t heard);

}  // namespace canopy::device
