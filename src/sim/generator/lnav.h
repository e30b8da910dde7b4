// The whole navigation message of the world's GPS satellites.
#pragma once

#include <bitset>

#include "gnss/lnav.h"
#include "world/world.h"

namespace canopy::generator {

// Element 0 is sent first.
using Subframe = std::bitset<gnss::kBitsPerSubframe>;

// What the satellite starts to send when its clock reads GPS second `index` * 6. Subframes 1 to 3 carry its
// ephemeris, and subframes 4 and 5 go through their 25 pages. Every bit that a navigation file does not give
// is drawn from the world's seed, so that no device can predict it.
Subframe lnav_subframe(const world::World& world, int prn, std::int64_t index);

}  // namespace canopy::generator
