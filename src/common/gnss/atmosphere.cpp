#include "gnss/atmosphere.h"

#include <algorithm>
#include <cmath>

namespace canopy::gnss {
namespace {

double cubic(const std::array<double, 4>& terms, double x) {
  return terms[0] + x * (terms[1] + x * (terms[2] + x * terms[3]));
}

}  // namespace

// IS-GPS-200, figure 20-4. Angles are in semicircles, as there.
double ionosphere_delay_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                          GpsTime time) {
  constexpr std::int64_t kDayS = 86400;
  constexpr double kNightDelayS = 5e-9;
  const double elevation = std::asin(std::clamp(direction_enu.z(), 0.0, 1.0)) / kPi;
  const Vec2 east_north = direction_enu.head<2>().normalized();
  const double earth_angle = 0.0137 / (elevation + 0.11) - 0.022;
  const double pierce_lat = std::clamp(place.lat_deg / 180 + earth_angle * east_north.y(), -0.416, 0.416);
  const double pierce_lon = place.lon_deg / 180 + earth_angle * east_north.x() / std::cos(pierce_lat * kPi);
  const double magnetic_lat = pierce_lat + 0.064 * std::cos((pierce_lon - 1.617) * kPi);

  double local_s = 43200 * pierce_lon + static_cast<double>(time.seconds % kDayS) + time.fraction;
  local_s -= kDayS * std::floor(local_s / kDayS);
  const double amplitude_s = std::max(cubic(model.alpha, magnetic_lat), 0.0);
  const double period_s = std::max(cubic(model.beta, magnetic_lat), 72000.0);
  const double phase2 = square(2 * kPi * (local_s - 50400) / period_s);
  const double day_delay_s = phase2 < square(1.57) ? amplitude_s * (1 - phase2 / 2 + square(phase2) / 24) : 0;
  const double obliquity = 1 + 16 * square(0.53 - elevation) * (0.53 - elevation);
  return kLightSpeed * obliquity * (kNightDelayS + day_delay_s);
}

// Saastamoinen's zenith delay in a standard atmosphere at 70% humidity, with the mapping function of RTCA
// DO-229, which stays finite at the horizon.
double troposphere_delay_m(const Geodetic& place, const Vec3& direction_enu) {
  constexpr double kHumidity = 0.7;
  const double height_m = std::clamp(place.height_m, -500.0, 11000.0);
  const double temperature_k = 288.15 - 0.0065 * height_m;
  const double pressure_hpa = 1013.25 * std::pow(temperature_k / 288.15, 5.2568);
  const double vapour_hpa =
      kHumidity * 6.108 * std::exp((17.15 * temperature_k - 4684) / (temperature_k - 38.45));
  const double gravity_ratio = 1 - 0.00266 * std::cos(2 * place.lat_deg * kRadPerDeg) - 2.8e-7 * height_m;
  const double dry_m = 0.0022768 * pressure_hpa / gravity_ratio;
  const double wet_m = 0.002277 * (1255 / temperature_k + 0.05) * vapour_hpa;
  return (dry_m + wet_m) * 1.001 / std::sqrt(0.002001 + square(std::max(direction_enu.z(), 0.0)));
}

}  // namespace canopy::gnss
