// How people walk, in their own venue and from one venue into another.
#pragma once

#include "world/population.h"

namespace canopy::world {

// On foot, with all its moves so far.
Trajectory walk_of(const Scenario& scenario, std::span<const Site> sites, const Member& member, double to_s);

// Adds the move of a `transfer` that has drawn the member. The events before it must have been drawn.
void add_move(const Scenario& scenario, std::span<const Site> sites, int transfer, Member& member);

}  // namespace canopy::world
