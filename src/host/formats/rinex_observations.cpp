#include "formats/rinex_observations.h"

#include <fmt/chrono.h>

#include "client/calendar.h"
#include "gnss/signal.h"

namespace canopy::formats {
namespace {

// Band and channel, in the order of gnss::System: L1 C/A, the E1 pilot and the B1C pilot.
constexpr std::array<const char*, gnss::kSystems.size()> kObservationCodes = {"1C", "1C", "1P"};

}  // namespace

void append_rinex_header(std::string& out, const hal::Output& first_fix) {
  const auto line = [&](std::string_view content, std::string_view label) {
    out += fmt::format("{:<60}{:<20}\n", content, label);
  };
  const auto three = [](const Vec3& v) {
    return fmt::format("{:14.4f}{:14.4f}{:14.4f}", v.x(), v.y(), v.z());
  };
  const std::tm first = client::gps_date_of_fix(first_fix.epoch);
  line("     3.04           OBSERVATION DATA    M: MIXED", "RINEX VERSION / TYPE");
  line(fmt::format("{:<40}{:%Y%m%d %H%M%S} UTC", "Canopy", fmt::gmtime(std::time(nullptr))),
       "PGM / RUN BY / DATE");
  line("Read from signal pooled between peers, for this antenna", "COMMENT");
  line(fmt::format("{}", first_fix.device), "MARKER NAME");
  line("NON_GEODETIC", "MARKER TYPE");
  line("", "OBSERVER / AGENCY");
  line(fmt::format("{:<20}Canopy", first_fix.device), "REC # / TYPE / VERS");
  line("", "ANT # / TYPE");
  line(three(gnss::to_ecef(first_fix.fix.position)), "APPROX POSITION XYZ");
  line(three(Vec3::Zero()), "ANTENNA: DELTA H/E/N");
  for (const gnss::System system : gnss::kSystems) {
    line(fmt::format("{0}    3 C{1} D{1} S{1}", gnss::signal_of(system).letter,
                     kObservationCodes[gnss::index_of(system)]),
         "SYS / # / OBS TYPES");
  }
  line("DBHZ", "SIGNAL STRENGTH UNIT");
  line("     1.000", "INTERVAL");
  line(fmt::format("{:6}{:6}{:6}{:6}{:6}{:5}.0000000     GPS", first.tm_year + 1900, first.tm_mon + 1,
                   first.tm_mday, first.tm_hour, first.tm_min, first.tm_sec),
       "TIME OF FIRST OBS");
  line("     1", "RCV CLOCK OFFS APPL");
  for (const gnss::Signal& signal : gnss::kSignals) line({&signal.letter, 1}, "SYS / PHASE SHIFT");
  line("", "END OF HEADER");
}

void append_rinex_epoch(std::string& out, const hal::Output& fix) {
  const std::tm date = client::gps_date_of_fix(fix.epoch);
  out +=
      fmt::format("> {:%Y %m %d %H %M}{:3}.0000000  0{:3}\n", date, date.tm_sec, fix.fix.satellites.size());
  for (const hal::SatelliteReading& satellite : fix.fix.satellites) {
    const std::string range =
        satellite.pseudorange_m == 0 ? "" : fmt::format("{:.3f}", satellite.pseudorange_m);
    out += fmt::format("{}{:>14}  {:14.3f}  {:14.3f}\n", gnss::to_string(satellite.id()), range,
                       satellite.doppler_hz, satellite.cn0_dbhz);
  }
}

}  // namespace canopy::formats
