#include "standalone/systems.h"

#include <fmt/core.h>

namespace canopy::standalone {

gnss::NavigationData Systems::keep_used(gnss::NavigationData navigation) const {
  std::erase_if(navigation.ephemerides, [&](const auto& record) { return !used.contains(record.system); });
  return navigation;
}

gnss::SystemSet parse_systems(std::span<const std::string> letters) {
  if (letters.empty()) return gnss::SystemSet::all();
  gnss::SystemSet systems;
  for (const std::string& letter : letters) {
    const auto system = letter.size() == 1 ? gnss::system_of_letter(letter[0]) : std::nullopt;
    if (!system)
      throw InputError(fmt::format("'{}' is not a system: G is GPS, E Galileo and C BeiDou", letter));
    systems.insert(*system);
  }
  return systems;
}

Systems choose_systems(std::span<const std::string> letters, const std::filesystem::path& galileo_codes,
                       std::string_view setting, const recording::Warn& warn) {
  Systems systems{parse_systems(letters), {}};
  if (!systems.used.contains(gnss::System::kGalileo)) return systems;
  if (!galileo_codes.empty()) return {systems.used, gnss::read_galileo_codes(galileo_codes)};
  if (!letters.empty())
    throw InputError(fmt::format("Galileo needs the table of its codes: give {}", setting));
  warn(fmt::format("using GPS and BeiDou. Galileo needs the table of its codes: give {}", setting));
  systems.used.erase(gnss::System::kGalileo);
  return systems;
}

}  // namespace canopy::standalone
