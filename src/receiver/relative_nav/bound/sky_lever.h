// Bounds the lever by the sky positions alone. That needs no layout and no rotation, so it holds whichever
// minimum or mirror image the ranges have led to.
#pragma once

#include "relative_nav/bound/weights.h"

namespace canopy::relative_nav {

// Whether a sky position can carry a bound by itself.
bool is_sharp(const std::optional<SkyPlace>& place);

// The error of the placed peers' lever. `reaches_m` limits the distance of those without a sky position.
// Nothing if this device's own position is missing, vague or in question.
std::optional<Term> error_by_sky(const Problem& problem, const Weights& weights,
                                 const BySlot<double>& reaches_m);

}  // namespace canopy::relative_nav
