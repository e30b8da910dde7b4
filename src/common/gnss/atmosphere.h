// Delays of the L1 code in the atmosphere. `direction_enu` is the unit vector to the satellite.
#pragma once

#include "gnss/geodesy.h"
#include "gnss/navigation.h"

namespace canopy::gnss {

double ionosphere_delay_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                          GpsTime time);
// Where a signal crosses the ionosphere.
struct PiercePoint {
  Vec2 offset_deg;   // east and north of the receiver, as arcs about the Earth's centre
  double obliquity;  // its delay over that of a vertical signal there
};
PiercePoint pierce_point(const Vec3& direction_enu);

// A plane of the ionosphere is its vertical delay overhead in metres, and that delay's slopes to the east and
// to the north in metres a degree. A signal's delay is the plane's dot product with this.
Vec3 plane_gradient(const Vec3& direction_enu);
// The plane that lies closest to ionosphere_delay_m().
Vec3 model_plane(const Klobuchar& model, const Geodetic& place, GpsTime time);

// What ionosphere_delay_m() misses has three independent parts, each common to the whole sky: the vertical
// delay overhead, and its slopes to the east and to the north. Returns the delay that one deviation of each
// adds in this direction. A model whose terms are all zero is taken to be absent.
Vec3 ionosphere_errors_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                         GpsTime time);
// The same for a storm, anywhere and at any hour.
Vec3 storm_errors_m(const Vec3& direction_enu);
// A storm's deviations, as a plane.
Vec3 storm_sigmas();

double troposphere_delay_m(const Geodetic& place, const Vec3& direction_enu);

}  // namespace canopy::gnss
