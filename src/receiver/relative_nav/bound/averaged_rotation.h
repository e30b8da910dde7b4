// The error of the rotation that the last seconds' evidence gives.
#pragma once

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/worst_turn.h"

namespace canopy::relative_nav {

struct AveragedRotation {
  std::vector<Swing> swings;
  Mirror mirror;  // no loss if the layout may have turned over since
};

AveragedRotation bound_remembered(const Problem& problem, const Problem& whole);

}  // namespace canopy::relative_nav
