// Tells the satellites that earlier epochs have shown to be hidden, from the power that is expected of them.
#pragma once

#include <bitset>

#include "fusion/joint.h"

namespace canopy::device {

using Darkness = std::bitset<kMaxSatellites>;  // in the order of the sky

// For the devices of a sum together.
Darkness dark_in(std::span<const JointImage> images);

}  // namespace canopy::device
