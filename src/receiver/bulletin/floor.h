// The floor that a device is likely to be on.
#pragma once

#include "bulletin/venues.h"

namespace canopy::bulletin {

// A hand or a pocket is about this far above the floor.
inline constexpr double kCarriedAtM = 1;

// The name of the floor that fits a position with these expected errors best. Empty if the position is
// clearly outside every venue, or far above or below their floors.
std::string likely_floor(const Venues& venues, const gnss::Geodetic& position, const Vec3& sigma_enu_m);

}  // namespace canopy::bulletin
