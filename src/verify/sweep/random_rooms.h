// Rooms of one building that see different parts of the sky, and what can happen to one of them alone.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

inline constexpr double kRoomsShare = 0.1;
inline constexpr const char* kRoomsKind = "with several skies";

// Divides the first venue, unless it has copies or too few devices.
void divide_into_rooms(Dice& dice, world::Scenario& scenario);

bool has_rooms(const world::Scenario& scenario);

}  // namespace canopy::sweep
