// What a venue costs the machines that run it.
#pragma once

#include "world/population.h"

namespace canopy::realtime {

// The most of these devices that are ever present together.
int most_at_once(const world::Population& population, std::span<const DeviceId> devices);

// For each site, its CPU when it is fullest, in units of one lone device's.
std::vector<double> site_costs(const world::Population& population);

}  // namespace canopy::realtime
