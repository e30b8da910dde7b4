// The keys of a run. They follow from the seed, so that its machines agree on them without talking.
#pragma once

#include "link/identity/member_list.h"
#include "world/world.h"

namespace canopy::run {

// The operator's.
link::NetworkKey network_key(const world::World& world);
link::DeviceKey device_key(const world::World& world, DeviceId id);

// Certifies the devices that can ever be in range of one of `devices`.
Bytes member_list_for(const world::World& world, std::span<const DeviceId> devices);

}  // namespace canopy::run
