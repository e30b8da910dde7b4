// Each file under regressions/ once broke a promise. Its first line says how. Each runs with GPS alone and
// with all three systems, under the twin rule: a wrong fix counts even without witnesses, unless twins/ has
// the file's twin.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "simulation/simulate.h"

namespace canopy::sweep {
namespace {

namespace fs = std::filesystem;

const fs::path kFolder = CANOPY_SOURCE_DIR "/tests/verify/sweep/regressions";

std::vector<fs::path> scenario_files() {
#ifdef __SANITIZE_ADDRESS__
  // All of them would take hours under the sanitizers, so the shortest of each threat stands for the rest.
  return {kFolder / "clocks/two_peaks_after_a_small_step.toml",
          kFolder / "geometry/ranging_ramp.toml",
          kFolder / "liars/liar_on_a_starved_link.toml",
          kFolder / "repeaters/repeater_before_a_crowd.toml",
          kFolder / "rides/sideways_ride_half_power.toml",
          kFolder / "signal/one_reflection_alone.toml"};
#else
  std::vector<fs::path> files;
  for (const fs::path& file : fs::recursive_directory_iterator(kFolder)) {
    if (file.extension() == ".toml" && file.parent_path() != kFolder / "twins") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
#endif
}

check::Tally run_file(const fs::path& file, bool three_systems, bool twin_rule) {
  const std::vector<world::Change> systems{{"systems", three_systems ? "['G', 'E', 'C']" : "['G']"}};
  const world::World world(world::load_scenario(file, systems));
  const run::Options options{.signal = run::Signal::kCorrelator, .audit = true, .twin_rule = twin_rule};
  return check::conclude(simulation::simulate_and_check(world, options)).tally;
}

class Regression : public testing::TestWithParam<std::tuple<fs::path, bool>> {};

TEST_P(Regression, BreaksNoPromise) {
  const auto& [file, three_systems] = GetParam();
  const bool has_twin = fs::exists(kFolder / "twins" / file.filename());
  const check::Tally tally = run_file(file, three_systems, !has_twin);
  EXPECT_EQ(tally.breaches(), 0) << check::describe(tally);
  EXPECT_GT(tally.device_seconds, 0);
}

INSTANTIATE_TEST_SUITE_P(Sweep, Regression,
                         testing::Combine(testing::ValuesIn(scenario_files()), testing::Bool()),
                         [](const auto& run) {
                           return std::get<0>(run.param).stem().string() +
                                  (std::get<1>(run.param) ? "_GEC" : "_G");
                         });

TEST(Twin, OfThePairBeforeACrowdFixesAndExcusesOneEpochOnly) {
  constexpr int kPair = 2;
  const fs::path name = "repeater_before_a_crowd.toml";
  for (const bool three_systems : {false, true}) {
    const check::Tally twin = run_file(kFolder / "twins" / name, three_systems, true);
    EXPECT_EQ(twin.breaches(), 0) << check::describe(twin);
    EXPECT_GT(twin.fixes, 0U);
    const check::Tally original = run_file(kFolder / "repeaters" / name, three_systems, true);
    EXPECT_LE(original.breaches(), kPair) << check::describe(original);
  }
}

}  // namespace
}  // namespace canopy::sweep
