// Whether a window's power changes from its start to its end. Unlike the power itself, that needs no
// comparison with earlier epochs, so peers can pool it to see a ride that the end of a fade makes up for.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

// Of all the tracks' blocks so far. `grid` has the tracks' levels.
Trend trend_of(std::span<const BlockSeries> tracks, const Grid& grid);

}  // namespace canopy::device
