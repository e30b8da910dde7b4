#include "gnss/satellite.h"

#include <fmt/format.h>

#include <bit>
#include <charconv>

#include "gnss/signal.h"

namespace canopy::gnss {

std::vector<SatelliteId> SatelliteSet::ids() const {
  std::vector<SatelliteId> ids;
  ids.reserve(size());
  for (const System system : kSystems) {
    for (std::uint64_t rest = mask(system); rest != 0; rest &= rest - 1)
      ids.push_back({system, std::countr_zero(rest) + 1});
  }
  return ids;
}

std::uint64_t SatelliteSet::mask(System system) const {
  const decltype(members_) lowest(~std::uint64_t{0});
  return (members_ >> index_of(system) * kPrnsPerSystem & lowest).to_ullong();
}

void SatelliteSet::insert_mask(System system, std::uint64_t mask) {
  members_ |= decltype(members_)(mask) << index_of(system) * kPrnsPerSystem;
}

std::vector<SatelliteId> satellites_of(SystemSet systems) {
  std::vector<SatelliteId> ids;
  for (const System system : kSystems) {
    if (!systems.contains(system)) continue;
    for (int prn = 1; prn <= signal_of(system).max_prn; ++prn) ids.push_back({system, prn});
  }
  return ids;
}

std::string to_string(SatelliteId satellite) {
  return fmt::format("{}{:02}", signal_of(satellite.system).letter, satellite.prn);
}

std::optional<System> system_of_letter(char letter) {
  for (const System system : kSystems) {
    if (signal_of(system).letter == letter) return system;
  }
  return std::nullopt;
}

std::optional<SatelliteId> parse_satellite(std::string_view text) {
  const std::optional<System> system = text.size() == 3 ? system_of_letter(text.front()) : std::nullopt;
  if (!system) return std::nullopt;
  int prn = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data() + 1, end, prn).ptr != end || prn < 1 || prn > signal_of(*system).max_prn)
    return std::nullopt;
  return SatelliteId{*system, prn};
}

}  // namespace canopy::gnss
