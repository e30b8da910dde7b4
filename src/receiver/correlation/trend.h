// Whether a window's power changes from its start to its end. Unlike the power itself, that needs no
// comparison with earlier epochs, so peers can pool it to see a ride that the end of a fade makes up for.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

// Of all the tracks' blocks so far. `grid` has the tracks' levels.
Trend trend_of(std::span<const BlockSeries> tracks, const Grid& grid);

// One satellite's part of the square of the trend that a grid would state if all its signal ended between two
// thirds. `looks` is the number of its blocks.
double squared_trend_if_lost(double level, double looks);

}  // namespace canopy::device
