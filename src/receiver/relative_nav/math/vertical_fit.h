// Finds which way is up in a shape that ranges give, from barometers of which whole groups may be wrong.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

// The way from one device to another in the shape, and the rise along it that their barometers show. That
// rise is true if both barometers are right, or wrong by the same amount.
struct Rise {
  Vec3 way_m;
  double shown_m;
};

// The unit vector that makes the most rises true, and any other that does nearly as well.
std::vector<Vec3> likely_verticals(std::span<const Rise> rises);

}  // namespace canopy::relative_nav
