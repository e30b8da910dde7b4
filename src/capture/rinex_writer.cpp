#include "capture/rinex_writer.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "gnss/signal.h"

namespace canopy::capture {
namespace {

constexpr double kAccuracyM = 2;
constexpr double kFitHours = 4;
constexpr double kPCodeOnL2 = 1;

std::string header_line(const std::string& content, std::string_view label) {
  return fmt::format("{:60}{}\n", content, label);
}

std::string header(const gnss::NavigationData& navigation) {
  const auto ionosphere = [](std::string_view name, const std::array<double, 4>& terms) {
    return header_line(fmt::format("{} {:12.4E}", name, fmt::join(terms, "")), "IONOSPHERIC CORR");
  };
  return header_line("     3.04           N: GNSS NAV DATA    G: GPS", "RINEX VERSION / TYPE") +
         header_line("canopy", "PGM / RUN BY / DATE") + ionosphere("GPSA", navigation.ionosphere.alpha) +
         ionosphere("GPSB", navigation.ionosphere.beta) +
         header_line(fmt::format("{:6}", navigation.leap_seconds), "LEAP SECONDS") +
         header_line("", "END OF HEADER");
}

std::string line(const std::string& start, std::initializer_list<double> values) {
  return fmt::format("{:4}{:19.12E}\n", start, fmt::join(values, ""));
}

std::string record_text(const gnss::Ephemeris& r) {
  const std::int64_t week = r.toe.seconds / gnss::kSecondsPerWeek;
  const double toe_s = r.toe - gnss::GpsTime{week * gnss::kSecondsPerWeek, 0};
  const std::string start = fmt::format("{} {:%Y %m %d %H %M %S}", gnss::satellite_id(r.prn),
                                        fmt::gmtime(r.toc.seconds + gnss::kGpsOriginUnix));
  return line(start, {r.af0, r.af1, r.af2}) +
         line("", {static_cast<double>(r.iode), r.crs, r.delta_n, r.m0}) +
         line("", {r.cuc, r.e, r.cus, r.sqrt_a}) + line("", {toe_s, r.cic, r.omega0, r.cis}) +
         line("", {r.i0, r.crc, r.omega, r.omega_dot}) +
         line("", {r.idot, kPCodeOnL2, static_cast<double>(week), 0}) +
         line("", {kAccuracyM, static_cast<double>(r.health), r.tgd, static_cast<double>(r.iodc)}) +
         line("", {toe_s - kFitHours / 2 * 3600, kFitHours});
}

}  // namespace

std::string to_rinex(const gnss::NavigationData& navigation) {
  std::string text = header(navigation);
  for (const gnss::Ephemeris& record : navigation.ephemerides) text += record_text(record);
  return text;
}

}  // namespace canopy::capture
