// The error of the rotation that the last seconds' evidence gives.
#pragma once

#include "relative_nav/bound/sky_check.h"

namespace canopy::relative_nav {

struct AveragedRotation {
  Term term;      // of the lever, about `Rotation::best`
  Mirror mirror;  // no loss if the layout may have turned over since
};

AveragedRotation bound_remembered(const Problem& problem);

}  // namespace canopy::relative_nav
