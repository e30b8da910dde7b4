// The error of the rotation that the last seconds' evidence gives.
#pragma once

#include "neighbourhood/bound/term.h"

namespace canopy::neighbourhood {

struct Remembered {
  Term term;               // of the lever, about `Rotation::best`
  double mirror_loss = 0;  // zero if the layout may have turned over since
};

Remembered bound_remembered(const Problem& problem);

}  // namespace canopy::neighbourhood
