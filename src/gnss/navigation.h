// Broadcast navigation data, with the names and units of IS-GPS-200. Angles are in radians.
#pragma once

#include <array>
#include <vector>

#include "gnss/satellite.h"
#include "gnss/time.h"

namespace canopy::gnss {

struct Ephemeris {
  int prn = 0;
  int iode = 0;
  int iodc = 0;
  int health = 0;
  GpsTime toe;
  GpsTime toc;
  double af0 = 0, af1 = 0, af2 = 0, tgd = 0;
  double sqrt_a = 0, e = 0, i0 = 0, omega0 = 0, omega = 0, m0 = 0;
  double delta_n = 0, omega_dot = 0, idot = 0;
  double cuc = 0, cus = 0, crc = 0, crs = 0, cic = 0, cis = 0;
  System system = System::kGps;

  SatelliteId id() const { return {system, prn}; }
};

struct Klobuchar {
  std::array<double, 4> alpha{};
  std::array<double, 4> beta{};
};

struct NavigationData {
  std::vector<Ephemeris> ephemerides;  // any number for each satellite, right or wrong
  Klobuchar ionosphere;
  int leap_seconds = 18;
};

// Without records that are unhealthy, not a GPS orbit, or contradicted by their satellite's other records.
NavigationData vetted(const NavigationData& data);

// A record fits the orbit for two hours each side of its toe. The extra minutes let a run cross that edge.
inline constexpr double kEphemerisValidS = 7200 + 600;

// The healthy record whose toe is nearest to `time`, or null if none is valid then.
const Ephemeris* select_ephemeris(const NavigationData& data, int prn, GpsTime time);

}  // namespace canopy::gnss
