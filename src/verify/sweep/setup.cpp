#include "sweep/setup.h"

#include <fmt/format.h>

#include <algorithm>

#include "sweep/daemon_inputs.h"
#include "sweep/variation.h"

namespace canopy::sweep {
namespace {

std::vector<std::string> fault_kinds() {
  std::vector<std::string> names(world::kEventKinds);
  for (int kind = 0; kind < world::kEventKinds; ++kind)
    names[kind] = name_of(static_cast<world::EventKind>(kind));
  return names;
}

world::EventKind kind_named(const std::string& name) {
  const std::vector<std::string> names = fault_kinds();
  const auto found = std::ranges::find(names, name);
  if (found == names.end())
    throw InputError(
        fmt::format("\"{}\" is not a kind of fault; the kinds are {}", name, fmt::join(names, ", ")));
  return static_cast<world::EventKind>(found - names.begin());
}

std::string shell_word(const std::string& text) {
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? "'\\''" : std::string(1, letter);
  return word + "'";
}

}  // namespace

gnss::SystemSet systems_of(std::string_view choice, std::uint64_t seed) {
  if (choice == "pilots") {
    using enum gnss::System;
    return std::array<gnss::SystemSet, 3>{{{kGalileo}, {kBeidou}, {kGalileo, kBeidou}}}.at(
        world::Key(seed).with("systems").bits() % 3);
  }
  const bool three = choice == "both" ? world::Key(seed).with("systems").chance(0.5) : choice == "three";
  return three ? gnss::SystemSet::all() : gnss::SystemSet{gnss::System::kGps};
}

void strengthen_without_gps(world::Scenario& scenario) {
  constexpr double kGainDb = 20;
  constexpr double kOpenSkyDbHz = 48;
  if (scenario.systems.contains(gnss::System::kGps)) return;
  for (world::Venue& venue : scenario.venues) {
    const double db =
        venue.cn0_dbhz.low > 0 ? std::clamp(kOpenSkyDbHz - venue.cn0_dbhz.high, 0.0, kGainDb) : 0;
    venue.cn0_dbhz = {venue.cn0_dbhz.low + db, venue.cn0_dbhz.high + db};
  }
}

world::Scenario scenario_of(const Setup& setup, std::uint64_t seed) {
  if (!setup.near_file.empty())
    return variation_of(world::parse_scenario(setup.near_toml, setup.near_file), seed);
  std::vector<world::EventKind> focus(setup.focus.size());
  std::ranges::transform(setup.focus, focus.begin(), kind_named);
  world::Scenario scenario = random_scenario(seed, setup.size, focus, systems_of(setup.systems, seed));
  strengthen_without_gps(scenario);
  if (!setup.navigation.empty()) use_navigation(setup.navigation, seed, scenario);
  return scenario;
}

std::string scenario_options(const Setup& setup) {
  std::string options;
  if (setup.size != kDefaultSize || setup.steps > 0) options += fmt::format(" --size {}", setup.size);
  if (setup.steps > 0) options += fmt::format(" --steps {}", setup.steps);
  if (setup.systems != Setup{}.systems) options += " --systems " + setup.systems;
  if (!setup.focus.empty())
    options += fmt::format(" --{} {}", setup.steps > 0 ? "threats" : "focus", fmt::join(setup.focus, ","));
  if (!setup.near_file.empty()) options += " --near " + shell_word(setup.near_file);
  if (!setup.navigation.empty()) options += " --navigation " + shell_word(setup.navigation);
  return options;
}

}  // namespace canopy::sweep
