// The slices of a grid in few bits. docs/formats.md describes the code.
#pragma once

#include "base/bits.h"
#include "correlation/grid.h"

namespace canopy::device {

// Each coarseness makes every step wider by the root of two.
inline constexpr unsigned kMostCoarseness = 7;

// Writes all of the grid's slices but their ids. `looks` is the grid's, as its reader will have it.
void write_slices(BitWriter& out, const Grid& grid, double looks, unsigned coarseness);
// Fills in slices that have their ids, in a grid that has its looks. Also reads the band. Formats 4 and 5
// have `short_sums`: they state the noise of the pilots alone, and on shorter scales.
void read_slices(BitReader& in, Grid& grid, bool short_sums);

}  // namespace canopy::device
