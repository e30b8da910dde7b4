// Where a satellite is, and what a receiver sees of it.
#pragma once

#include "base/types.h"
#include "gnss/navigation.h"

namespace canopy::gnss {

struct SatelliteState {
  Vec3 position;  // ECEF
  Vec3 velocity;
  double clock_s = 0;  // for L1 C/A: with relativity and group delay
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
