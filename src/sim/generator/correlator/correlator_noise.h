// Thermal noise as it appears after the correlator.
#pragma once

#include "generator/block.h"
#include "generator/correlator/peak_shape.h"
#include "world/random.h"

namespace canopy::generator {

// Sets the cells to noise alone, correlated between taps, and sets `fill`.
void draw_grid_noise(world::Key key, const PeakShape& shape, const Block& block, hal::BlockGrid& grid);

// Adds to `sum`, at each lag, the summed power of `blocks` correlations, each with noise of this variance.
// `energy` is what the sum would be without noise. Neighbouring lags are correlated.
void add_noisy_power(world::Key key, const hal::LagProfile& energy, int blocks, float variance,
                     hal::LagProfile& sum);

}  // namespace canopy::generator
