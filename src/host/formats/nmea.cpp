#include "formats/nmea.h"

#include <fmt/chrono.h>

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "client/calendar.h"
#include "client/geoid.h"

namespace canopy::formats {
namespace {

constexpr double kKnotMS = 1852.0 / 3600;
constexpr std::size_t kGsaSatellites = 12;
constexpr std::size_t kGsvSatellites = 4;

// The metres of error that gpsd takes one unit of dilution to mean. No common reader assumes more.
constexpr double kHorizontalMPerDilution = 19;
constexpr double kVerticalMPerDilution = 23;
// From release 3.26, gpsd takes a greater one for "unknown", and uses the satellites' geometry in its place.
constexpr double kMostDilution = 89.9;

// From NMEA 0183 version 4.11, in the order of gnss::System.
struct SystemIds {
  const char* talker;
  int system;
  int signal;
};
constexpr std::array<SystemIds, gnss::kSystems.size()> kIds = {{{"GP", 1, 1}, {"GA", 3, 7}, {"GB", 4, 3}}};

template <typename... Fields>
void sentence(std::string& out, fmt::format_string<Fields...> format, Fields&&... fields) {
  const std::string body = fmt::format(format, std::forward<Fields>(fields)...);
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

// Whether dilutions can say how far off the fix may be.
bool fits_dilutions(const hal::Fix& fix) {
  return std::hypot(fix.bound_h_m, fix.bound_v_m) <= kMostDilution * kHorizontalMPerDilution;
}

// Of east, north, up and the clock. Zero if a satellite's direction is not stated.
Eigen::Vector4d geometric_variance(const hal::Fix& fix) {
  Eigen::Matrix4d normal = Eigen::Matrix4d::Zero();
  for (const hal::SatelliteReading& satellite : fix.satellites) {
    if (!satellite.has_direction()) return Eigen::Vector4d::Zero();
    const double elevation = satellite.elevation_deg * kRadPerDeg;
    const double azimuth = satellite.azimuth_deg * kRadPerDeg;
    const Eigen::Vector4d row(std::cos(elevation) * std::sin(azimuth),
                              std::cos(elevation) * std::cos(azimuth), std::sin(elevation), 1);
    normal += row * row.transpose();
  }
  return normal.inverse().diagonal();
}

// Many readers know no error but a multiple of the dilution, and assume an open sky. So it is that of the
// satellites' geometry, raised until such a reader's estimate reaches the bounds.
Dilution dilution(const hal::Fix& fix) {
  const Eigen::Vector4d variance = geometric_variance(fix);
  const auto root = [](double sum) { return sum >= 0 ? std::sqrt(sum) : kMostDilution; };
  const auto raised = [](double geometric, double least) {
    return std::min(std::max(geometric, std::ceil(least * 10) / 10), kMostDilution);
  };
  const double horizontal = raised(root(variance.head<2>().sum()), fix.bound_h_m / kHorizontalMPerDilution);
  const double vertical = raised(root(variance[2]), fix.bound_v_m / kVerticalMPerDilution);
  const double distance_m = std::hypot(fix.bound_h_m, fix.bound_v_m);
  return {raised(std::hypot(horizontal, vertical), distance_m / kHorizontalMPerDilution), horizontal,
          vertical};
}

// Speed in knots and course, both empty if no motion was measured.
std::string motion(const hal::Fix& fix) {
  const Vec3& velocity_enu_m_s = fix.velocity_enu_m_s;
  if (!fix.has_horizontal_velocity() || velocity_enu_m_s.head<2>().isZero(0)) return ",";
  const long course_tenths =
      (std::lround(std::atan2(velocity_enu_m_s.x(), velocity_enu_m_s.y()) / kRadPerDeg * 10) + 3600) % 3600;
  return fmt::format("{:.2f},{:.1f}", velocity_enu_m_s.head<2>().norm() / kKnotMS,
                     static_cast<double>(course_tenths) / 10);
}

// NMEA has only the height above sea level, which is unknown without the geoid.
std::string heights(const gnss::Geodetic& place) {
  const std::optional<double> geoid_m = client::geoid_height_m(place);
  if (!geoid_m) return ",M,,M";
  const double separation_m = std::round(*geoid_m * 10) / 10;
  return fmt::format("{:.2f},M,{:.1f},M", place.height_m - separation_m, separation_m);
}

class FixWriter {
 public:
  FixWriter(std::string& out, const hal::Fix& fix)
      : out_(out),
        fix_(fix),
        dilution_(dilution(fix)),
        gps_only_(std::ranges::all_of(fix.satellites,
                                      [](const auto& s) { return s.system == gnss::System::kGps; })),
        talker_(gps_only_ ? "GP" : "GN") {}

  void write(const std::string& time, const std::tm& date) {
    const std::string place =
        angle(fix_.position.lat_deg, 2, 'N', 'S') + "," + angle(fix_.position.lon_deg, 3, 'E', 'W');
    sentence(out_, "{}GGA,{},{},1,{:02},{:.1f},{},,", talker_, time, place, fix_.satellites.size(),
             dilution_.horizontal, heights(fix_.position));
    // After GGA, or gpsd would take its horizontal error from the dilution of the epoch before.
    sentence(out_, "{}RMC,{},A,{},{},{:%d%m%y},,,A", talker_, time, place, motion(fix_), date);
    for (const gnss::System system : gnss::kSystems) write_used(system);
    for (const gnss::System system : gnss::kSystems) write_sky(system);
    write_errors(time);
  }

 private:
  std::vector<hal::SatelliteReading> satellites_of(gnss::System system) const {
    std::vector<hal::SatelliteReading> satellites = fix_.satellites;
    std::erase_if(satellites, [&](const auto& satellite) { return satellite.system != system; });
    return satellites;
  }

  std::string id_field(int id) const { return gps_only_ ? "" : fmt::format(",{}", id); }

  void write_used(gnss::System system) {
    const std::vector<hal::SatelliteReading> satellites = satellites_of(system);
    for (std::size_t first = 0; first < satellites.size(); first += kGsaSatellites) {
      std::string ids;
      for (std::size_t k = first; k < first + kGsaSatellites; ++k) {
        ids += k < satellites.size() ? fmt::format("{:02},", satellites[k].prn) : ",";
      }
      sentence(out_, "{}GSA,A,3,{}{:.1f},{:.1f},{:.1f}{}", talker_, ids, dilution_.position,
               dilution_.horizontal, dilution_.vertical, id_field(kIds[gnss::index_of(system)].system));
    }
  }

  void write_sky(gnss::System system) {
    const auto whole = [](double value, double most) { return std::lround(std::clamp(value, 0.0, most)); };
    const SystemIds& ids = kIds[gnss::index_of(system)];
    const std::vector<hal::SatelliteReading> satellites = satellites_of(system);
    const std::size_t count = (satellites.size() + kGsvSatellites - 1) / kGsvSatellites;
    for (std::size_t page = 0; page < count; ++page) {
      std::string fields;
      const auto rest = std::span(satellites).subspan(page * kGsvSatellites);
      for (const hal::SatelliteReading& s : rest.first(std::min(rest.size(), kGsvSatellites))) {
        const std::string direction =
            s.has_direction()
                ? fmt::format("{:02},{:03}", whole(s.elevation_deg, 90), whole(s.azimuth_deg, 360) % 360)
                : ",";
        fields += fmt::format(",{:02},{},{:02}", s.prn, direction, whole(s.cn0_dbhz, 99));
      }
      sentence(out_, "{}GSV,{},{},{:02}{}{}", ids.talker, count, page + 1, satellites.size(), fields,
               id_field(ids.signal));
    }
  }

  void write_errors(const std::string& time) {
    const Vec3& sigma = fix_.sigma_enu_m;
    if (!sigma.isZero(0))
      sentence(out_, "{}GST,{},,,,,{:.2f},{:.2f},{:.2f}", talker_, time, sigma.y(), sigma.x(), sigma.z());
    std::string suspect = ",,,";
    if (!fix_.excluded.empty()) {
      const gnss::SatelliteId first = fix_.excluded.front();
      const SystemIds& ids = kIds[gnss::index_of(first.system)];
      suspect = fmt::format("{:02},,,", first.prn);
      if (!gps_only_ || first.system != gnss::System::kGps)
        suspect += fmt::format(",{},{}", ids.system, ids.signal);
    }
    const auto rounded_up = [](double bound_m) { return std::ceil(bound_m * 10 - 1e-6) / 10; };
    // Without it, gpsd takes its spherical error from the dilution of the epoch before.
    sentence(out_, "PGRME,{:.1f},M,{:.1f},M,{:.1f},M", rounded_up(fix_.bound_h_m), rounded_up(fix_.bound_v_m),
             rounded_up(std::hypot(fix_.bound_h_m, fix_.bound_v_m)));
    sentence(out_, "{0}GBS,{1},{2:.1f},{2:.1f},{3:.1f},{4}", talker_, time, rounded_up(fix_.bound_h_m),
             rounded_up(fix_.bound_v_m), suspect);
  }

  std::string& out_;
  const hal::Fix& fix_;
  Dilution dilution_;
  bool gps_only_;
  const char* talker_;
};

// What follows ZDA in an epoch without a fix.
void append_invalid(std::string& out, const std::string& time, const std::tm& date) {
  sentence(out, "GPGGA,{},,,,,0,00,,,,,,,", time);
  sentence(out, "GPRMC,{},V,,,,,,,{:%d%m%y},,,N", time, date);
  sentence(out, "GPGSA,A,1,,,,,,,,,,,,,,,");
  // gpsd reports at every sentence that has ever ended an epoch. Were that not always GBS, it would report
  // each later fix before it had read the bounds.
  sentence(out, "GPGBS,{},,,,,,,", time);
}

std::string time_of_day(const std::tm& utc) { return fmt::format("{:%H%M%S}.00", utc); }

}  // namespace

void append_nmea(std::string& out, const hal::Output& output) {
  const std::tm utc = client::utc_of_fix(output);
  const std::string time = time_of_day(utc);
  // GGA has no date. gpsd would guess one from the last that it saw, and hand that time to NTP.
  sentence(out, "GPZDA,{},{:%d,%m,%Y},00,00", time, utc);
  if (output.status == hal::Status::kFix && fits_dilutions(output.fix))
    return FixWriter(out, output.fix).write(time, utc);
  append_invalid(out, time, utc);
}

// gpsd tells its readers of an epoch only if that has a time of day, and believes it whether or not the epoch
// is valid. But it takes the year 1900 for no date, and then passes on no time.
void append_undated_nmea(std::string& out, Epoch count) {
  const std::tm utc = client::utc_of_fix(hal::no_fix(0, count, hal::Reason::kStarting));
  const std::string time = time_of_day(utc);
  sentence(out, "GPZDA,{},01,01,1900,00,00", time);
  append_invalid(out, time, utc);
}

void append_nmea_error(std::string& out, std::string_view text) { sentence(out, "GPTXT,01,01,00,{}", text); }

}  // namespace canopy::formats
