// The user algorithms of IS-GPS-200, 20.3.3.3.3 and table 20-IV, and their derivatives in time.
// Galileo and BeiDou's medium and inclined orbits use the same, with constants of their own.
#include "gnss/orbit.h"

#include <Eigen/Geometry>
#include <cmath>

#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

constexpr double kEarthRotationRadS = earth_model(System::kGps).rotation_rad_s;
constexpr double kRelativityS = -4.442807633e-10;  // for each root metre

double eccentric_anomaly(double mean_anomaly, double eccentricity) {
  constexpr int kMaxIterations = 12;
  double anomaly = mean_anomaly;
  for (int i = 0; i < kMaxIterations; ++i) {
    const double step =
        (mean_anomaly - anomaly + eccentricity * std::sin(anomaly)) / (1 - eccentricity * std::cos(anomaly));
    anomaly += step;
    if (std::abs(step) < 1e-7) break;  // Newton's method leaves an error of about e * step^2
  }
  return anomaly;
}

// The Earth turns about 5 microradians while the signal travels, so two terms of the series are exact.
Vec3 turned_with_earth(const Vec3& ecef, double travel_s) {
  const double sine = kEarthRotationRadS * travel_s;
  const double cosine = 1 - square(sine) / 2;
  return {cosine * ecef.x() + sine * ecef.y(), cosine * ecef.y() - sine * ecef.x(), ecef.z()};
}

}  // namespace

double second_of_week(System system, GpsTime time) {
  return static_cast<double>((time.seconds - signal_of(system).behind_gps_s) % kSecondsPerWeek) +
         time.fraction;
}

SatelliteState satellite_state(const Ephemeris& ephemeris, GpsTime time) {
  const Ephemeris& eph = ephemeris;
  const double since_toe_s = time - eph.toe;
  const EarthModel earth = earth_model(eph.system);
  const double axis_m = square(eph.sqrt_a) + eph.a_dot * since_toe_s;
  const double motion_at_toe =
      std::sqrt(earth.gravity_m3_s2) / (square(eph.sqrt_a) * eph.sqrt_a) + eph.delta_n;
  const double motion_change = eph.delta_n_dot * since_toe_s;
  const double anomaly = eccentric_anomaly(eph.m0 + (motion_at_toe + motion_change / 2) * since_toe_s, eph.e);
  const double sin_anomaly = std::sin(anomaly);
  const double cos_anomaly = std::cos(anomaly);
  const double radius_ratio = 1 - eph.e * cos_anomaly;
  const double minor_ratio = std::sqrt(1 - square(eph.e));
  const double anomaly_rate = (motion_at_toe + motion_change) / radius_ratio;

  const double phase = std::atan2(minor_ratio * sin_anomaly, cos_anomaly - eph.e) + eph.omega;
  const double phase_rate = anomaly_rate * minor_ratio / radius_ratio;
  const double sin2 = std::sin(2 * phase);
  const double cos2 = std::cos(2 * phase);
  const auto harmonic = [&](double cs, double cc) { return cs * sin2 + cc * cos2; };
  const auto harmonic_rate = [&](double cs, double cc) { return 2 * phase_rate * (cs * cos2 - cc * sin2); };

  const double latitude = phase + harmonic(eph.cus, eph.cuc);
  const double latitude_rate = phase_rate + harmonic_rate(eph.cus, eph.cuc);
  const double radius_m = axis_m * radius_ratio + harmonic(eph.crs, eph.crc);
  const double radius_rate = eph.a_dot * radius_ratio + axis_m * eph.e * sin_anomaly * anomaly_rate +
                             harmonic_rate(eph.crs, eph.crc);
  const double inclination = eph.i0 + eph.idot * since_toe_s + harmonic(eph.cis, eph.cic);
  const double inclination_rate = eph.idot + harmonic_rate(eph.cis, eph.cic);
  const double node_rate = eph.omega_dot - earth.rotation_rad_s;
  const double node =
      eph.omega0 + node_rate * since_toe_s - earth.rotation_rad_s * second_of_week(eph.system, eph.toe);

  const Vec3 to_node(std::cos(node), std::sin(node), 0);
  const Vec3 to_apex(-to_node.y() * std::cos(inclination), to_node.x() * std::cos(inclination),
                     std::sin(inclination));
  const Vec3 outward = std::cos(latitude) * to_node + std::sin(latitude) * to_apex;
  const Vec3 forward = std::cos(latitude) * to_apex - std::sin(latitude) * to_node;
  const Vec3 plane_spin = node_rate * Vec3::UnitZ() + inclination_rate * to_node;

  SatelliteState state;
  state.position = radius_m * outward;
  state.velocity =
      radius_rate * outward + radius_m * latitude_rate * forward + plane_spin.cross(state.position);
  const double since_toc_s = time - eph.toc;
  const double relativity_s = kRelativityS * eph.e * eph.sqrt_a;
  state.clock_s =
      eph.af0 + (eph.af1 + eph.af2 * since_toc_s) * since_toc_s + relativity_s * sin_anomaly - eph.tgd;
  state.clock_rate = eph.af1 + 2 * eph.af2 * since_toc_s + relativity_s * cos_anomaly * anomaly_rate;
  return state;
}

Sight sight(const Ephemeris& ephemeris, const Vec3& receiver_ecef, GpsTime arrival) {
  // One orbit evaluation is enough: over the 15 ms by which the travel time can differ from the typical one,
  // the satellite leaves its tangent by under 0.1 mm.
  constexpr double kTypicalDepthM = 3.8e6;  // by which a range falls short of the orbit's radius
  const double typical_travel_s = (square(ephemeris.sqrt_a) - kTypicalDepthM) / kLightSpeed;
  const SatelliteState state = satellite_state(ephemeris, arrival - typical_travel_s);
  double travel_s = (state.position - receiver_ecef).norm() / kLightSpeed;
  Vec3 position;
  for (int i = 0; i < 2; ++i) {
    position = turned_with_earth(state.position + (typical_travel_s - travel_s) * state.velocity, travel_s);
    travel_s = (position - receiver_ecef).norm() / kLightSpeed;
  }

  const double range_m = travel_s * kLightSpeed;
  const Vec3 direction = (position - receiver_ecef) / range_m;
  const Vec3 velocity = turned_with_earth(state.velocity, travel_s);
  const Vec3 inertial_velocity = velocity + kEarthRotationRadS * Vec3::UnitZ().cross(position);
  const double range_rate = direction.dot(velocity) / (1 + direction.dot(inertial_velocity) / kLightSpeed);
  const double clock_s = state.clock_s + (typical_travel_s - travel_s) * state.clock_rate;
  return {direction, range_m - kLightSpeed * clock_s, range_rate - kLightSpeed * state.clock_rate};
}

}  // namespace canopy::gnss
