// Each file in regressions/ once broke a promise. Its first line says how. Each runs with GPS alone and with
// all three systems, under the twin rule: a wrong fix counts even without witnesses, unless twins/ has the
// file's twin.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "simulation/simulate.h"

namespace canopy::sweep {
namespace {

const std::filesystem::path kFolder = CANOPY_SOURCE_DIR "/tests/verify/sweep/regressions";

std::vector<std::string> scenario_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kFolder)) {
    if (entry.is_regular_file()) names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

class Regression : public testing::TestWithParam<std::tuple<std::string, bool>> {};

TEST_P(Regression, BreaksNoPromise) {
  const auto& [name, three_systems] = GetParam();
  const std::vector<world::Change> systems{{"systems", three_systems ? "['G', 'E', 'C']" : "['G']"}};
  const world::World world(world::load_scenario(kFolder / (name + ".toml"), systems));
  const bool has_twin = std::filesystem::exists(kFolder / "twins" / (name + ".toml"));
  const run::Options options{.signal = run::Signal::kCorrelator, .audit = true, .twin_rule = !has_twin};
  const check::Tally tally = check::conclude(simulation::simulate_and_check(world, options)).tally;
  EXPECT_EQ(tally.breaches(), 0) << check::describe(tally);
  EXPECT_GT(tally.device_seconds, 0);
}

INSTANTIATE_TEST_SUITE_P(Sweep, Regression,
                         testing::Combine(testing::ValuesIn(scenario_names()), testing::Bool()),
                         [](const auto& run) {
                           return std::get<0>(run.param) + (std::get<1>(run.param) ? "_GEC" : "_G");
                         });

}  // namespace
}  // namespace canopy::sweep
