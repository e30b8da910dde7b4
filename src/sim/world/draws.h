// Which devices each event draws.
#pragma once

#include "world/population.h"

namespace canopy::world {

// Fills in each member's events and moves. A member that a crowd has brought must have that event already.
void draw_events(const Scenario& scenario, Population& population);

}  // namespace canopy::world
