// Where each grid alone puts its sender. The relative geometry takes its orientation from these.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// East and north of `origin`. Only grids whose senders have found the signal, and that still hold it, give a
// position.
std::vector<relative_nav::SkyPosition> sky_positions(std::span<const NamedGrid* const> grids,
                                                     const Reference& origin, const Sky& sky);

}  // namespace canopy::device
