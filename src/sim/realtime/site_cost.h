// What a venue costs the machines that run it.
#pragma once

#include "world/population.h"

namespace canopy::realtime {

// For each site, its CPU when it is fullest, in units of one lone device's.
std::vector<double> site_costs(const world::Population& population);

}  // namespace canopy::realtime
