// Each file in regressions/ once broke a promise. Its first line says how.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "simulation/simulate.h"

namespace canopy::sweep {
namespace {

const std::filesystem::path kFolder = CANOPY_SOURCE_DIR "/tests/sweep/regressions";

std::vector<std::string> scenario_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kFolder)) names.push_back(entry.path().stem());
  std::ranges::sort(names);
  return names;
}

class Regression : public testing::TestWithParam<std::string> {};

TEST_P(Regression, BreaksNoPromise) {
  const world::World world(world::load_scenario(kFolder / (GetParam() + ".toml")));
  const run::Options options{.signal = run::Signal::kCorrelator, .audit = true};
  const check::Tally tally = check::conclude(simulation::simulate_and_check(world, options)).tally;
  EXPECT_EQ(tally.breaches(), 0) << check::describe(tally);
  EXPECT_GT(tally.device_seconds, 0);
}

INSTANTIATE_TEST_SUITE_P(Sweep, Regression, testing::ValuesIn(scenario_names()),
                         [](const auto& scenario) { return scenario.param; });

}  // namespace
}  // namespace canopy::sweep
