#include "gnss/left_out.h"

#include <fmt/format.h>

#include <map>

namespace canopy::gnss {
namespace {

// Empty if the record would only be used at another time.
std::string_view fault_of(const Ephemeris& record, GpsTime time) {
  if (record.health == kSendsNoSignal) return "no signal on L1";
  if (record.health != 0) return "unhealthy";
  if (!usable(record)) return "a predicted error that is too large";
  if (select_ephemeris({.ephemerides = {record}, .ionosphere = {}}, record.id(), time) == nullptr) return {};
  return "a record that is impossible, or disagrees with the satellite's others";
}

std::string describe_leap_seconds(const NavigationData& data, GpsTime time) {
  const int listed = leap_seconds_at(time);
  const int stated = listed + claimed_leap_seconds(data, time);
  if (stated == listed) return {};
  if (unlisted_leap_seconds(data, time) == 0)
    return fmt::format("the navigation data's count of {} leap seconds is impossible, and is not used",
                       stated);
  return fmt::format(
      "UTC follows the navigation data's count of {} leap seconds, where this release knows of {}", stated,
      listed);
}

}  // namespace

std::string describe_left_out(const NavigationData& data, GpsTime time) {
  const NavigationData sound = vetted(data);
  std::map<SatelliteId, std::string_view> faults;
  // Vetting drops impossible records, and adds the warnings that outlast their own toes.
  for (const NavigationData* each : {&data, &sound}) {
    for (const Ephemeris& record : each->ephemerides) {
      if (std::abs(record.toe - time) > kEphemerisValidS) continue;
      // A warning explains more than the healthy record before it.
      const std::string_view fault = fault_of(record, time);
      if (!fault.empty() && (!usable(record) || !faults.contains(record.id()))) faults[record.id()] = fault;
    }
  }
  for (const Ephemeris* used : select_ephemerides(sound, time)) faults.erase(used->id());

  std::map<std::string_view, std::vector<std::string>> names;
  for (const auto& [satellite, fault] : faults) names[fault].push_back(to_string(satellite));
  std::string text;
  for (const auto& [fault, satellites] : names)
    text += fmt::format("{}{} ({})", text.empty() ? "satellites left out: " : "; ",
                        fmt::join(satellites, " "), fault);
  if (!data.passed_over.empty())
    text += fmt::format("{}not used: {}", text.empty() ? "" : "; ", fmt::join(data.passed_over, "; "));
  if (const std::string leaps = describe_leap_seconds(data, time); !leaps.empty())
    text += (text.empty() ? "" : "; ") + leaps;
  return text;
}

}  // namespace canopy::gnss
