// Heights above mean sea level, by the EGM96 geoid of Debian's package proj-data.
#pragma once

#include <optional>

#include "gnss/geodesy.h"

namespace canopy::client {

// Reads the geoid into memory, so that the calls below need not wait for a disk.
void load_geoid();
// The geoid's height above the ellipsoid, to the centimetre. Nothing if the package is not installed.
std::optional<double> geoid_height_m(const gnss::Geodetic& place);
std::optional<double> sea_level_height_m(const gnss::Geodetic& place);

}  // namespace canopy::client
