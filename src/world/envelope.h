// The integrity envelope: the conditions under which a fix's bounds must hold.
#pragma once

#include "world/world.h"

namespace canopy::world {

// Whether the device is inside the envelope for all of true time [second, second + 1).
bool covered(const World& world, DeviceId id, std::int64_t second);

}  // namespace canopy::world
