// The level of the storm's hypothesis for a device's own ranges, once its peers have limited that storm. It
// tries every choice of the own wrong satellites beside every choice of the peers', since they may stand in
// different rooms.
#pragma once

#include "integrity/pooled_storm.h"

namespace canopy::integrity {

// Horizontal, about the fix of `question`, which is the own grid's. The search gives up once the level passes
// `to_beat_m`, and the level is then infinite.
double level_beside_storm(const PooledStorm& storm, std::span<const Pseudorange> own,
                          const SeparationInput& question, double to_beat_m);

}  // namespace canopy::integrity
