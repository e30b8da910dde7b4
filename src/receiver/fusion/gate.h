// Keeps devices whose peaks lie elsewhere out of the sum. This is for accuracy: the bounds do not rest on it.
#pragma once

#include "fusion/joint.h"

namespace canopy::device {

struct Gated {
  std::vector<const Contribution*> kept;
  Joint joint;  // of exactly those
};

// Leaves out the devices whose slices disagree with the sum of the rest.
Gated gate(Contributions contributions, const Sky& sky);

}  // namespace canopy::device
