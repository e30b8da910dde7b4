// The layouts in which one part lies mirrored about the few ranges that tie it to the other.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// How far the lever moves in such a layout, as far as the ranges, the sky and the steps leave one open.
Ambiguity folds(const Problem& problem);

}  // namespace canopy::relative_nav
