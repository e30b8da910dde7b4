// What the errors of the motion sensors do to a lever.
//
// An old range holds its devices' present places through the steps that they have taken since. The adjustment
// takes those steps' errors for noise that is new in every range. But a sensor's errors of heading and of
// scale last for a minute, so they are the same in all ranges of one device, and do not average.
#pragma once

#include "relative_nav/layout/adjustment.h"

namespace canopy::relative_nav {

// In the worst direction. `gains` are the lever's, by Adjustment::gains().
double step_variance_m2(const RangeGraph& graph, const Layout& layout, const Adjustment& adjustment,
                        std::span<const Vec2> gains);

}  // namespace canopy::relative_nav
