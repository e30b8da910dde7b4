// Divides venues that are too many for one team of machines into compact districts, each with its team.
#pragma once

#include "world/population.h"

namespace canopy::realtime {

struct District {
  // Larger teams give a machine more partners, and smaller ones put more neighbours on one machine. See
  // journal/system/placing-a-connected-city.md.
  static constexpr int kLeastMachines = 11;
  static constexpr int kMostMachines = 24;

  std::vector<int> sites;
  int machines = 0;
};

// Each district has machines in proportion to the `costs` of its sites, and borders on few others.
std::vector<District> divide(const world::Population& population, std::span<const double> costs,
                             District whole);

}  // namespace canopy::realtime
