#include "capture/rinex_writer.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "gnss/orbit.h"
#include "gnss/signal.h"

namespace canopy::capture {
namespace {

using gnss::System;

constexpr double kFitHours = 4;
constexpr double kPCodeOnL2 = 1;
constexpr double kFromInav = 517;  // on E1-B and E5b, with the clock for those two
constexpr std::int64_t kBeidouFirstWeek = 1356;

// Only BeiDou's CNV1 message has these terms, and only RINEX 4 has that message.
bool needs_cnv1(const gnss::Ephemeris& record) { return record.a_dot != 0 || record.delta_n_dot != 0; }

std::string header_line(const std::string& content, std::string_view label) {
  return fmt::format("{:60}{}\n", content, label);
}

std::string line(const std::string& start, std::initializer_list<double> values) {
  return fmt::format("{:4}{:19.12E}\n", start, fmt::join(values, ""));
}

std::string date_text(System system, gnss::GpsTime time) {
  return fmt::format("{:%Y %m %d %H %M %S}",
                     fmt::gmtime(time.seconds - gnss::signal_of(system).behind_gps_s + gnss::kGpsOriginUnix));
}

std::string leap_seconds_text(const gnss::NavigationData& navigation) {
  if (!navigation.next_leap) return fmt::format("{:6}", navigation.leap_seconds);
  const std::int64_t day = navigation.next_leap->seconds / 86400 - 1;
  return fmt::format("{:6}{:6}{:6}{:6}", navigation.leap_seconds, navigation.next_leap_seconds, day / 7,
                     day % 7 + 1);
}

std::string header(const gnss::NavigationData& navigation, bool version_4) {
  const auto& [alpha, beta] = navigation.ionosphere;
  const bool mixed = std::ranges::any_of(navigation.ephemerides,
                                         [](const auto& record) { return record.system != System::kGps; });
  std::string text = header_line(fmt::format("     {}           N: GNSS NAV DATA    {}",
                                             version_4 ? "4.00" : "3.04", mixed ? "M: MIXED" : "G: GPS"),
                                 "RINEX VERSION / TYPE") +
                     header_line("canopy", "PGM / RUN BY / DATE");
  if (!version_4) {
    text += header_line(fmt::format("GPSA {:12.4E}", fmt::join(alpha, "")), "IONOSPHERIC CORR") +
            header_line(fmt::format("GPSB {:12.4E}", fmt::join(beta, "")), "IONOSPHERIC CORR");
  }
  text += header_line(leap_seconds_text(navigation), "LEAP SECONDS") + header_line("", "END OF HEADER");
  if (!version_4) return text;
  return text + "> ION G01 LNAV\n" +
         line("    " + date_text(System::kGps, navigation.ephemerides.front().toc),
              {alpha[0], alpha[1], alpha[2]}) +
         line("", {alpha[3], beta[0], beta[1], beta[2]}) + line("", {beta[3]});
}

std::string_view message_of(const gnss::Ephemeris& record) {
  if (record.system == System::kBeidou) return needs_cnv1(record) ? "CNV1" : "D1";
  return record.system == System::kGps ? "LNAV" : "INAV";
}

// The lines after the orbit, which differ between messages.
std::string status_text(const gnss::Ephemeris& r) {
  const double toe_s = gnss::second_of_week(r.system, r.toe);
  const double week = std::round((r.toe - gnss::GpsTime{} - toe_s) / gnss::kSecondsPerWeek);
  const double health = r.health;
  const double iodc = r.iodc;
  if (r.system == System::kGps) {
    return line("", {r.idot, kPCodeOnL2, week, 0}) + line("", {r.accuracy_m, health, r.tgd, iodc}) +
           line("", {toe_s - kFitHours / 2 * 3600, kFitHours});
  }
  if (r.system == System::kGalileo) {
    return line("", {r.idot, kFromInav, week}) + line("", {r.accuracy_m, health, r.tgd, r.tgd}) +
           line("", {toe_s});
  }
  if (!needs_cnv1(r)) {
    return line("", {r.idot, 0, week - kBeidouFirstWeek}) + line("", {r.accuracy_m, health, r.tgd, r.tgd}) +
           line("", {toe_s, iodc});
  }
  constexpr double kLeastGeosynchronousRootM = 6000;
  const double orbit_kind = r.sqrt_a > kLeastGeosynchronousRootM ? 2 : 3;
  return line("", {r.idot, r.delta_n_dot, orbit_kind, toe_s}) + line("", {0, 0, 0, 0}) +
         line("", {0, 0, r.tgd, 0}) + line("", {0, health, 0, iodc}) +
         line("", {toe_s, 0, 0, static_cast<double>(r.iode)});
}

std::string record_text(const gnss::Ephemeris& r) {
  return line(to_string(r.id()) + " " + date_text(r.system, r.toc), {r.af0, r.af1, r.af2}) +
         line("", {needs_cnv1(r) ? r.a_dot : r.iode, r.crs, r.delta_n, r.m0}) +
         line("", {r.cuc, r.e, r.cus, r.sqrt_a}) +
         line("", {gnss::second_of_week(r.system, r.toe), r.cic, r.omega0, r.cis}) +
         line("", {r.i0, r.crc, r.omega, r.omega_dot}) + status_text(r);
}

}  // namespace

std::string to_rinex(const gnss::NavigationData& navigation) {
  const bool version_4 = std::ranges::any_of(navigation.ephemerides, needs_cnv1);
  std::string text = header(navigation, version_4);
  for (const gnss::Ephemeris& record : navigation.ephemerides) {
    if (version_4) text += fmt::format("> EPH {} {}\n", to_string(record.id()), message_of(record));
    text += record_text(record);
  }
  return text;
}

}  // namespace canopy::capture
