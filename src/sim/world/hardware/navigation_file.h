// The navigation file that a device is handed.
#pragma once

#include "world/world.h"

namespace canopy::world {

// The world's, or the one of the device's venue. All of that venue's devices get the same records.
std::shared_ptr<const gnss::NavigationData> navigation_file(const World& world, const Device& device,
                                                            double time_s);

}  // namespace canopy::world
