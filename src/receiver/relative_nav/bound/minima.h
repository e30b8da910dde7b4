// The other layouts that fit the ranges, which no linear analysis sees.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// Single devices in other places, a part of the layout folded over, and a layout built from nothing.
Ambiguity other_minima(const Problem& problem);

}  // namespace canopy::relative_nav
