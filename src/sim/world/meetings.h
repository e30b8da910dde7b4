// Which sites' devices can hear each other, and when.
#pragma once

#include "world/population.h"

namespace canopy::world {

// Sets each site's `nearby` and `meetings`. The events must have been drawn.
void find_meetings(const Scenario& scenario, Population& population);

}  // namespace canopy::world
