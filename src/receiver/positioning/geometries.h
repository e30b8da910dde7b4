// What the relative geometry adds to the error of a pooled fix, for each count of wrong peers.
#pragma once

#include "positioning/fuse.h"

namespace canopy::device {

// Fills in where the pool's grids lie and its geometries, in a setting that the monitor has briefed.
relative_nav::GeometryLesson add_geometries(const FusionInput& input, const Sums& sums, Setting& setting);

}  // namespace canopy::device
