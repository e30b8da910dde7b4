#include "gnss/atmosphere.h"

#include <algorithm>
#include <cmath>

namespace canopy::gnss {
namespace {

double cubic(const std::array<double, 4>& terms, double x) {
  return terms[0] + x * (terms[1] + x * (terms[2] + x * terms[3]));
}

// Angles are in semicircles.
double magnetic_latitude(double lat, double lon) { return lat + 0.064 * std::cos((lon - 1.617) * kPi); }

// The deviations of the model's error.
struct Climate {
  double least_level_m;  // at night the model is 1.5 m, whatever the ionosphere does
  double least_delay_m;  // to which the slopes are proportional
  double east_per_deg;   // as shares of the vertical delay
  double north_per_deg;
  double active_peak_s;  // of the day's delay near solar maximum, which stands in for absent terms
};
// The model is a cubic in latitude, and cannot follow the two crests that lie 15 degrees from the magnetic
// equator. On their flanks the delay halves within 6 degrees.
constexpr Climate kTropical{2.5, 3, 0.02, 0.065, 30e-9};
constexpr Climate kTemperate{1, 2, 0.01, 0.02, 18e-9};
constexpr double kTropicalDeg = 25;
constexpr double kTemperateDeg = 40;
// Of the modelled delay, and of an active day's where there is no model.
constexpr double kLevelShare = 0.3;
constexpr double kUnmodelledShare = 0.8;
constexpr double kUsualPeriodS = 120'000;
// The bounds hold to 3.7 of these deviations, even where the ranges show nothing: 50 m, which is the delay
// of 300 TEC units, and a slope that takes it away within 14 degrees.
constexpr double kStormLevelM = 50 / 3.7;
constexpr double kStormSlopeMDeg = 1;

}  // namespace

PiercePoint pierce_point(const Vec3& direction_enu) {
  const double elevation = std::asin(std::clamp(direction_enu.z(), 0.0, 1.0)) / kPi;
  const double earth_angle = 0.0137 / (elevation + 0.11) - 0.022;
  return {180 * earth_angle * direction_enu.head<2>().normalized(),
          1 + 16 * square(0.53 - elevation) * (0.53 - elevation)};
}

// IS-GPS-200, figure 20-4. Angles are in semicircles, as there.
double ionosphere_delay_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                          GpsTime time) {
  constexpr std::int64_t kDayS = 86400;
  constexpr double kNightDelayS = 5e-9;
  const auto [offset_deg, obliquity] = pierce_point(direction_enu);
  const double pierce_lat = std::clamp((place.lat_deg + offset_deg.y()) / 180, -0.416, 0.416);
  const double pierce_lon = (place.lon_deg + offset_deg.x() / std::cos(pierce_lat * kPi)) / 180;
  const double magnetic_lat = magnetic_latitude(pierce_lat, pierce_lon);

  double local_s = 43200 * pierce_lon + static_cast<double>(time.seconds % kDayS) + time.fraction;
  local_s -= kDayS * std::floor(local_s / kDayS);
  const double amplitude_s = std::max(cubic(model.alpha, magnetic_lat), 0.0);
  const double period_s = std::max(cubic(model.beta, magnetic_lat), 72000.0);
  const double phase2 = square(2 * kPi * (local_s - 50400) / period_s);
  const double day_delay_s = phase2 < square(1.57) ? amplitude_s * (1 - phase2 / 2 + square(phase2) / 24) : 0;
  return kLightSpeed * obliquity * (kNightDelayS + day_delay_s);
}

Vec3 ionosphere_errors_m(const Klobuchar& model, const Geodetic& place, const Vec3& direction_enu,
                         GpsTime time) {
  const double magnetic_deg = 180 * std::abs(magnetic_latitude(place.lat_deg / 180, place.lon_deg / 180));
  const double temperate =
      std::clamp((magnetic_deg - kTropicalDeg) / (kTemperateDeg - kTropicalDeg), 0.0, 1.0);
  const auto here = [&](double Climate::*figure) {
    return std::lerp(kTropical.*figure, kTemperate.*figure, temperate);
  };
  const bool is_absent = model.alpha == Klobuchar{}.alpha;
  const Klobuchar active{{here(&Climate::active_peak_s)}, {kUsualPeriodS}};
  const double overhead_m = ionosphere_delay_m(is_absent ? active : model, place, Vec3::UnitZ(), time);
  const double level_m =
      std::hypot((is_absent ? kUnmodelledShare : kLevelShare) * overhead_m, here(&Climate::least_level_m));
  const double delay_m = std::max(overhead_m, here(&Climate::least_delay_m));
  const auto [offset_deg, obliquity] = pierce_point(direction_enu);
  return obliquity * Vec3(level_m, delay_m * here(&Climate::east_per_deg) * offset_deg.x(),
                          delay_m * here(&Climate::north_per_deg) * offset_deg.y());
}

Vec3 plane_gradient(const Vec3& direction_enu) {
  const auto [offset_deg, obliquity] = pierce_point(direction_enu);
  return obliquity * Vec3(1, offset_deg.x(), offset_deg.y());
}

Vec3 model_plane(const Klobuchar& model, const Geodetic& place, GpsTime time) {
  const auto delay_m = [&](const Vec3& direction) {
    return ionosphere_delay_m(model, place, direction, time);
  };
  // Between two signals from opposite sides, 14 degrees over the horizon.
  const auto slope_m_deg = [&](int axis) {
    const Vec3 ahead = (Vec3::UnitZ() / 4 + Vec3::Unit(axis)).normalized();
    const Vec3 behind = (Vec3::UnitZ() / 4 - Vec3::Unit(axis)).normalized();
    return (delay_m(ahead) - delay_m(behind)) / (2 * plane_gradient(ahead)[1 + axis]);
  };
  return {delay_m(Vec3::UnitZ()), slope_m_deg(0), slope_m_deg(1)};
}

Vec3 storm_sigmas() { return {kStormLevelM, kStormSlopeMDeg, kStormSlopeMDeg}; }

Vec3 storm_errors_m(const Vec3& direction_enu) {
  return plane_gradient(direction_enu).cwiseProduct(storm_sigmas());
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
