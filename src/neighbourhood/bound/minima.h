// The other layouts that fit the ranges, which no linear analysis sees.
#pragma once

#include "neighbourhood/bound/term.h"

namespace canopy::neighbourhood {

// Single devices in other places, a part of the layout folded over, and a layout built from nothing.
Ambiguity other_minima(const Problem& problem);

}  // namespace canopy::neighbourhood
