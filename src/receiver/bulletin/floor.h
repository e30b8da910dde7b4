// The floor that a device is likely to be on.
#pragma once

#include "bulletin/venues.h"

namespace canopy::bulletin {

// A hand or a pocket is about this far above the floor.
inline constexpr double kCarriedAtM = 1;

}  // namespace canopy::bulletin
