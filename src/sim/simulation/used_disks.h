// The disks that used devices enter with. The device's own code writes each, in a simulated earlier day.
#pragma once

#include <map>

#include "store/simulated_disk.h"
#include "world/world.h"

namespace canopy::simulation {

using Disks = std::map<DeviceId, store::SimulatedDisk>;

// For those of `devices` that are used. They share their earlier days in the order given, so the disks do not
// depend on `threads`.
Disks used_disks(const world::World& world, std::span<const DeviceId> devices, int threads);

}  // namespace canopy::simulation
