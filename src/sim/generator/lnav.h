// The navigation message of GPS L1 C/A, laid out as in IS-GPS-200.
#pragma once

#include <bitset>

#include "gnss/navigation.h"
#include "gnss/signal.h"

namespace canopy::generator {

inline constexpr int kSecondsPerSubframe = gnss::kBitsPerSubframe / gnss::kBitsPerSecond;

// Element 0 is sent first.
using Subframe = std::bitset<gnss::kBitsPerSubframe>;

// What the satellite starts to send when its clock reads GPS second `index` * 6. Subframes 1 to 3 carry its
// ephemeris, every subframe 4 is the ionosphere and UTC page, and subframe 5 cycles through the almanac.
Subframe lnav_subframe(const gnss::NavigationData& navigation, int prn, std::int64_t index);

}  // namespace canopy::generator
