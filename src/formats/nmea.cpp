#include "formats/nmea.h"

#include <fmt/chrono.h>

#include <Eigen/LU>
#include <cmath>

#include "formats/calendar.h"

namespace canopy::formats {
namespace {

constexpr double kKnotMS = 1852.0 / 3600;
constexpr std::size_t kGsaSatellites = 12;
constexpr std::size_t kGsvSatellites = 4;

template <typename... Fields>
void sentence(std::string& out, fmt::format_string<Fields...> format, Fields&&... fields) {
  const std::string body = "GP" + fmt::format(format, std::forward<Fields>(fields)...);
  unsigned checksum = 0;
  for (const char c : body) checksum ^= static_cast<unsigned char>(c);
  out += fmt::format("${}*{:02X}\r\n", body, checksum);
}

// Rounded as a whole, so that the minutes never read 60.
std::string angle(double degrees, int width, char positive, char negative) {
  constexpr std::int64_t kPerMinute = 100'000;
  const std::int64_t units = std::llround(std::abs(degrees) * 60 * kPerMinute);
  return fmt::format("{:0{}}{:02}.{:05},{}", units / kPerMinute / 60, width, units / kPerMinute % 60,
                     units % kPerMinute, degrees < 0 ? negative : positive);
}

struct Dilution {
  double position = 0;
  double horizontal = 0;
  double vertical = 0;
};

Dilution dilution(const hal::Fix& fix) {
  constexpr double kWorst = 99.9;
  Eigen::Matrix4d normal = Eigen::Matrix4d::Zero();
  for (const hal::SatelliteReading& satellite : fix.satellites) {
    const double elevation = satellite.elevation_deg * kRadPerDeg;
    const double azimuth = satellite.azimuth_deg * kRadPerDeg;
    const Eigen::Vector4d row(std::cos(elevation) * std::sin(azimuth),
                              std::cos(elevation) * std::cos(azimuth), std::sin(elevation), 1);
    normal += row * row.transpose();
  }
  const Eigen::Vector4d variance = normal.inverse().diagonal();
  const auto root = [&](double sum) { return sum > 0 && sum < square(kWorst) ? std::sqrt(sum) : kWorst; };
  return {root(variance.head<3>().sum()), root(variance.head<2>().sum()), root(variance[2])};
}

void append_used(std::string& out, const hal::Fix& fix, const Dilution& dop) {
  std::string ids;
  for (std::size_t k = 0; k < kGsaSatellites; ++k) {
    ids += k < fix.satellites.size() ? fmt::format("{:02},", fix.satellites[k].prn) : ",";
  }
  sentence(out, "GSA,A,3,{}{:.1f},{:.1f},{:.1f}", ids, dop.position, dop.horizontal, dop.vertical);
}

void append_sky(std::string& out, std::span<const hal::SatelliteReading> satellites) {
  const auto whole = [](double value, double most) { return std::lround(std::clamp(value, 0.0, most)); };
  const std::size_t count = (satellites.size() + kGsvSatellites - 1) / kGsvSatellites;
  for (std::size_t page = 0; page < count; ++page) {
    std::string fields;
    const auto rest = satellites.subspan(page * kGsvSatellites);
    for (const hal::SatelliteReading& s : rest.first(std::min(rest.size(), kGsvSatellites))) {
      fields += fmt::format(",{:02},{:02},{:03},{:02}", s.prn, whole(s.elevation_deg, 90),
                            whole(s.azimuth_deg, 360) % 360, whole(s.cn0_dbhz, 99));
    }
    sentence(out, "GSV,{},{},{:02}{}", count, page + 1, satellites.size(), fields);
  }
}

void append_errors(std::string& out, const hal::Fix& fix, const std::string& time) {
  const Vec3& sigma = fix.sigma_enu_m;
  sentence(out, "GST,{},,,,,{:.2f},{:.2f},{:.2f}", time, sigma.y(), sigma.x(), sigma.z());
  const auto rounded_up = [](double bound_m) { return std::ceil(bound_m * 10 - 1e-6) / 10; };
  sentence(out, "GBS,{0},{1:.1f},{1:.1f},{2:.1f},{3},,,", time, rounded_up(fix.bound_h_m),
           rounded_up(fix.bound_v_m), fix.excluded_prn == 0 ? "" : fmt::format("{:02}", fix.excluded_prn));
}

}  // namespace

void append_nmea(std::string& out, const hal::Output& output) {
  const std::tm utc = utc_of_fix(output.epoch);
  const std::string time = fmt::format("{:%H%M%S}.00", utc);
  if (output.status != hal::Status::kFix) {
    sentence(out, "RMC,{},V,,,,,,,{:%d%m%y},,,N", time, utc);
    sentence(out, "GGA,{},,,,,0,00,,,,,,,", time);
    sentence(out, "GSA,A,1,,,,,,,,,,,,,,,");
    return;
  }
  const hal::Fix& fix = output.fix;
  const std::string place =
      angle(fix.position.lat_deg, 2, 'N', 'S') + "," + angle(fix.position.lon_deg, 3, 'E', 'W');
  const Vec3& velocity = fix.velocity_enu_m_s;
  const long course_tenths =
      (std::lround(std::atan2(velocity.x(), velocity.y()) / kRadPerDeg * 10) + 3600) % 3600;
  const Dilution dop = dilution(fix);
  sentence(out, "RMC,{},A,{},{:.2f},{:.1f},{:%d%m%y},,,A", time, place, velocity.head<2>().norm() / kKnotMS,
           static_cast<double>(course_tenths) / 10, utc);
  // With no geoid model, the ellipsoid stands in for it: altitude plus separation is still the true height.
  sentence(out, "GGA,{},{},1,{:02},{:.1f},{:.2f},M,0.0,M,,", time, place, fix.satellites.size(),
           dop.horizontal, fix.position.height_m);
  append_used(out, fix, dop);
  append_sky(out, fix.satellites);
  append_errors(out, fix, time);
}

}  // namespace canopy::formats
