// Delays of the L1 code in the atmosphere. `direction_enu` is the unit vector to the satellite.
#pragma once

#include "gnss/geodesy.h"
#include "gnss/navigation.h"

namespace canopy::gnss {

double ionosphere_delay_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                          GpsTime time);
double troposphere_delay_m(const Geodetic& place, const Vec3& direction_enu);

}  // namespace canopy::gnss
