// Where a satellite is, and what a receiver sees of it.
#pragma once

#include "base/types.h"
#include "gnss/navigation.h"

namespace canopy::gnss {

// The constants that a system's orbits are fitted with.
struct EarthModel {
  double gravity_m3_s2;
  double rotation_rad_s;
};
constexpr EarthModel earth_model(System system) {
  if (system == System::kGalileo) return {3.986004418e14, 7.2921151467e-5};
  if (system == System::kBeidou) return {3.986004418e14, 7.2921150e-5};
  return {3.986005e14, 7.2921151467e-5};
}

// The seconds into the week of a system's own time.
double second_of_week(System system, GpsTime time);

struct SatelliteState {
  Vec3 position;  // ECEF
  Vec3 velocity;
  double clock_s = 0;  // on L1, ahead of its system's time: with relativity and group delay
  double clock_rate = 0;
};

SatelliteState satellite_state(const Ephemeris& ephemeris, GpsTime time);

// What a receiver at rest on the Earth sees through a vacuum.
struct Sight {
  Vec3 direction;  // ECEF unit vector to the satellite
  // The signal that arrives at GPS time t left when the satellite's clock read t - pseudorange_m / c.
  double pseudorange_m = 0;
  double rate_m_s = 0;
};

Sight sight(const Ephemeris& ephemeris, const Vec3& receiver_ecef, GpsTime arrival);

}  // namespace canopy::gnss
