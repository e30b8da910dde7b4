#include "gnss/geodesy.h"

#include <Eigen/Geometry>
#include <GeographicLib/Geocentric.hpp>
#include <cmath>

namespace canopy::gnss {

bool is_on_earth(const Geodetic& place) {
  constexpr double kMostHeightM = 100'000;
  return std::abs(place.lat_deg) <= 90 && std::abs(place.lon_deg) <= 180 &&
         std::abs(place.height_m) <= kMostHeightM;
}

Vec3 to_ecef(const Geodetic& place) {
  Vec3 ecef;
  GeographicLib::Geocentric::WGS84().Forward(place.lat_deg, place.lon_deg, place.height_m, ecef.x(), ecef.y(),
                                             ecef.z());
  return ecef;
}

Geodetic to_geodetic(const Vec3& ecef) {
  Geodetic place;
  GeographicLib::Geocentric::WGS84().Reverse(ecef.x(), ecef.y(), ecef.z(), place.lat_deg, place.lon_deg,
                                             place.height_m);
  return place;
}

Mat3 enu_from_ecef(const Geodetic& place) {
  const double lat = place.lat_deg * kRadPerDeg;
  const double lon = place.lon_deg * kRadPerDeg;
  const Vec3 east(-std::sin(lon), std::cos(lon), 0);
  const Vec3 up(std::cos(lat) * std::cos(lon), std::cos(lat) * std::sin(lon), std::sin(lat));
  Mat3 rotation;
  rotation << east.transpose(), up.cross(east).transpose(), up.transpose();
  return rotation;
}

}  // namespace canopy::gnss
