// What a sweep runs for each seed.
#pragma once

#include "sweep/random_scenario.h"

namespace canopy::sweep {

// With a seed, all that decides a scenario's result.
struct Setup {
  std::string signal = "correlator";  // or "samples"
  int size = kDefaultSize;
  bool audit = true;
  std::vector<std::string> focus{};  // kinds of fault that every burst has; in a hunt, the threats to aim at
  std::string near_file{};           // if set, each seed is a variation of this scenario,
  std::string near_toml{};           // which read like this when the sweep began
  std::string systems = "both";      // "one", "three", "both" for either by the seed, or "pilots"
  bool solo = true;                  // a sweep also runs each scenario with --solo, and compares
  int steps = 0;                     // if not 0, this is a hunt, and each seed runs up to so many scenarios
  std::string navigation{};          // a file of orbits, for the scenarios that have a daemon's inputs
  friend bool operator==(const Setup&, const Setup&) = default;
};

// Throws InputError for an unknown kind of fault or a scenario that does not parse.
world::Scenario scenario_of(const Setup& setup, std::uint64_t seed);

gnss::SystemSet systems_of(std::string_view choice, std::uint64_t seed);
// A device without GPS needs a strong signal to start, so this raises every venue of such a scenario that has
// any.
void strengthen_without_gps(world::Scenario& scenario);

// The options, each after a space, that make the command choose the same scenarios.
std::string scenario_options(const Setup& setup);

}  // namespace canopy::sweep
