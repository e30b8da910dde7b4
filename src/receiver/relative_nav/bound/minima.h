// The other layouts that fit the ranges, which no linear analysis sees.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// Single devices in other places, a part of the layout folded over, and a layout built from nothing.
// `linear_m` is how far the analysis about the present minimum already reaches.
Ambiguity other_minima(const Problem& problem, double linear_m);

}  // namespace canopy::relative_nav
