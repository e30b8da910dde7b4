// The day on which used devices wrote the data folders that they enter with.
#pragma once

#include "world/world.h"

namespace canopy::world {

// So many devices share that day, so that each has ten witnesses. Others fill the places that are left.
inline constexpr std::size_t kEarlierCrowd = 12;

// A crowd finds its signal, rides through a tunnel, finds it again and is switched off, kilometres from where
// the first of `used` enters. These are at most kEarlierCrowd devices of `world`.
Scenario earlier_day(const World& world, std::span<const DeviceId> used);

}  // namespace canopy::world
