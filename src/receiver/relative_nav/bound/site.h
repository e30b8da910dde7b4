// Bounds the layout's error by a survey of antennas that stand still.
//
// The survey moves no peer. A ranged offset is off by at most its distance from the surveyed one plus the
// survey's own limits, so a wrong survey only fails to narrow the bound, unless the layout is wrong in the
// same way. It is where the survey also gives the ranges. The layout is then trusted only as far as it agrees
// with the places that the antennas' own signals give.
#pragma once

#include <functional>

#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

using RelativeLookup = std::function<std::optional<Relative>(DeviceId)>;

// `error` is the bound from ranges alone. It is narrowed if the site has this device and every one with a
// share, and widened for the slips that nothing excludes.
GeometryError narrow_by_site(GeometryError error, const hal::Site& site, DeviceId self,
                             std::span<const Share> shares, const Faults& faults,
                             const RelativeLookup& relative);

}  // namespace canopy::relative_nav
