// Where each grid alone puts its sender. The relative geometry takes its orientation from these.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// A position's error takes as long to bound as the position does to find.
enum class SkyErrors : std::uint8_t { kStated, kLeftOut };

// East and north of `origin`. Only grids whose senders have found the signal, and that still hold it, give a
// position.
std::vector<relative_nav::SkyPosition> sky_positions(std::span<const NamedGrid* const> grids,
                                                     const Reference& origin, const Sky& sky,
                                                     SkyErrors wanted = SkyErrors::kStated);

}  // namespace canopy::device
