// A place on the Earth with its protection levels, as the monitor remembers it from epoch to epoch.
#pragma once

#include "gnss/geodesy.h"
#include "integrity/protection_level.h"

namespace canopy::integrity {

struct Place {
  Vec3 ecef = Vec3::Zero();
  double level_m = 0;  // horizontal
  double vertical_m = kUnbounded;
  double lasting_m = 0;  // the part of the horizontal level that may be the same in every epoch
  double ride_m = 0;     // how far beyond the levels a ride that began unseen can have taken the device
};

// East, north and up at `ecef`, of a step that is given in the Earth's frame.
inline Vec3 to_enu(const Vec3& ecef, const Vec3& step_m) {
  return gnss::enu_from_ecef(gnss::to_geodetic(ecef)) * step_m;
}

// In the Earth's frame, a step east and north at `ecef`.
inline Vec3 from_east_north(const Vec3& ecef, const Vec2& step_m) {
  return gnss::enu_from_ecef(gnss::to_geodetic(ecef)).topRows<2>().transpose() * step_m;
}

inline double horizontal_m(const Vec3& from_ecef, const Vec3& to_ecef) {
  return to_enu(from_ecef, to_ecef - from_ecef).head<2>().norm();
}

inline double vertical_m(const Vec3& from_ecef, const Vec3& to_ecef) {
  return std::abs(to_enu(from_ecef, to_ecef - from_ecef).z());
}

// The noise of a place stays within this share of its level. The rest of the level is for wrong satellites.
inline constexpr double kNoiseShare = 0.5;

// Whether two places lie further apart than the noise of the vaguer one explains.
inline bool disagree(const Place& a, const Place& b) {
  return horizontal_m(a.ecef, b.ecef) > kNoiseShare * std::max(a.level_m, b.level_m);
}

}  // namespace canopy::integrity
