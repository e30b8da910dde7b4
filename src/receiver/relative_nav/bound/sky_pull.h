// How hard the errors of the mean sky positions can pull at the rotation. A pull is the sum of each
// position's weight, times its arm, times its error across that arm.
#pragma once

#include "relative_nav/orientation.h"

namespace canopy::relative_nav {

struct WeightedArm {
  int slot;
  Vec2 arm_m;  // from the positions' middle, times the position's weight
};

// The variance that covers the pull. `independent` is that of errors which no two devices share.
double pull_variance(std::span<const WeightedArm> arms, double independent, const RotationEvidence& evidence);

}  // namespace canopy::relative_nav
