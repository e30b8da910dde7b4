// Keeps wrong peers out of the sum: repeaters by their power, and misaligned ones by where their peaks lie.
#pragma once

#include "device/joint.h"
#include "device/suspects.h"

namespace canopy::device {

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

// Who sees the signal at the joint peaks.
struct Corroboration {
  Testimony by_peers;
  bool by_self = false;  // and it is sound
};

// `heard` counts the devices that the kept ones were picked from.
Corroboration corroborate(const Gated& gated, const Suspects& suspects, std::size_t heard);

}  // namespace canopy::device
