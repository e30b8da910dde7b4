// The keys of a run. They follow from the seed, so that its machines agree on them without talking.
#pragma once

#include "link/identity/member_list.h"
#include "world/world.h"

namespace canopy::run {

// The operator's.
link::NetworkKey network_key(const world::World& world);
link::DeviceKey device_key(const world::World& world, DeviceId id);
// Of the run's signer of bulletins, or of all-clears. Its id is no device's.
link::SigningKey signing_key(const world::World& world, link::Role role);

// Certifies the devices that can ever be in range of one of `devices`, and the signers if there are
// bulletins.
Bytes member_list_for(const world::World& world, std::span<const DeviceId> devices);

}  // namespace canopy::run
