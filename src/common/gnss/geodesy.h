// WGS 84 coordinates.
#pragma once

#include "base/types.h"

namespace canopy::gnss {

struct Geodetic {
  double lat_deg = 0;
  double lon_deg = 0;
  double height_m = 0;  // above the ellipsoid
};

bool is_on_earth(const Geodetic& place);

Vec3 to_ecef(const Geodetic& place);
Geodetic to_geodetic(const Vec3& ecef);

// Turns an ECEF vector into east, north and up at `place`. Its transpose turns it back.
Mat3 enu_from_ecef(const Geodetic& place);

}  // namespace canopy::gnss
