// Square chips that are sampled unfiltered, a whole number of times each, look the same wherever their edges
// fall between two samples. Simulators write such files. Every code phase then reads as the middle between
// two samples, however strong the signal.
#pragma once

#include "snapshot/measure.h"

namespace canopy::snapshot {

// Sets each measurement's `grid_m2`, by how likely the code phases make it that this has happened.
void allow_for_sample_grid(const Snapshot& snapshot, std::span<Measurement> measurements);

}  // namespace canopy::snapshot
