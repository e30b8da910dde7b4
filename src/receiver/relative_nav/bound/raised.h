// The other reading of ranges that are all too long: a height that a wrong barometer hides.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// How far from its place a device with a bias lies, if it is in truth above or below its peers.
Ambiguity place_if_raised(const RangeGraph& graph, const Layout& layout, int slot);

}  // namespace canopy::relative_nav
