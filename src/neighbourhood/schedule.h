// Chooses whom to range with, so that the devices of a cluster cover its pairs evenly with no agreement.
#pragma once

#include "base/types.h"

namespace canopy::neighbourhood {

// `turn` counts this device's rangings. `peers` is sorted by id. Returns 0 if it is empty.
DeviceId ranging_target(DeviceId self, std::span<const DeviceId> peers, std::uint64_t turn);

}  // namespace canopy::neighbourhood
