// What was happening around one device in one epoch: the first thing to know about a fix that went wrong.
#pragma once

#include "world/world.h"

namespace canopy::sweep {

// As in "device 7 at 53 s in hall, 12 neighbours; carry (own, starts); liar (2 others)".
std::string circumstances(const world::World& world, DeviceId id, Epoch epoch);

}  // namespace canopy::sweep
