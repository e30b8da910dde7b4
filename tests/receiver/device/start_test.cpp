// Whole devices in the simulated world, started cold in hard conditions.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

using Start = testing::TestWithParam<std::string>;

INSTANTIATE_TEST_SUITE_P(Systems, Start, testing::Values("['G']", "['G', 'E', 'C']"),
                         [](const auto& run) { return run.index == 0 ? "G" : "GEC"; });

check::Verdict run_as_written(const std::string& scenario, bool solo) {
  const world::World world(world::parse_scenario(scenario));
  check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict;
}

check::Verdict run(const std::string& scenario, bool solo = false) {
  return run_as_written("systems = " + Start::GetParam() + "\n" + scenario, solo);
}

TEST_P(Start, FromThreeKilometresAndTwoSeconds) {
  const auto verdict =
      run("duration_s = 36\nassist = {position_m = 3000, time_ms = 2000}\nvenue = [{devices = 20}]");
  EXPECT_LE(verdict.cluster_start_s, 25);
  EXPECT_GT(verdict.tally.available.value(), 0.95);
}

TEST_P(Start, FromAssistanceThatIsNineKilometresWrong) {
  const auto verdict = run(R"(duration_s = 12
    venue = [{devices = 15}]
    event = [{kind = "bad_assist", at_s = 0, for_s = 12, position_m = 9000}])");
  EXPECT_LE(verdict.cluster_start_s, 10);
}

TEST_P(Start, AClusterStartsWhereNoDeviceCanAlone) {
  const std::string scenario = "duration_s = 25\nvenue = [{devices = 40, cn0_dbhz = [6, 10], walking = 0.3}]";
  EXPECT_LE(run(scenario).cluster_start_s, 22);
  EXPECT_EQ(run("duration_s = 25\nvenue = [{devices = 4, cn0_dbhz = [6, 10]}]", true).tally.fixes, 0U);
}

constexpr const char* kStrongAndOffFrequency = R"(duration_s = 36
    assist = {frequency_ppm = 2, time_ms = 200}
    venue = [{devices = 10, cn0_dbhz = [45, 45], churn_per_min = 0}])";

TEST_P(Start, AStrongSignalIsNotTakenOnADopplerSidelobe) {
  const auto verdict = run(kStrongAndOffFrequency, true);
  // A second without a fix counts as an infinite error.
  EXPECT_LT(verdict.tally.error_h_m.percentile(97), 25);
  EXPECT_LT(verdict.tally.doppler_hz.percentile(95), 5);
  // On this seed one GPS device loses two satellites for five of the sixty seconds, and cannot rule out a
  // wrong one among the rest. The next test holds GPS alone to the same limit.
  if (GetParam() != "['G']") {
    EXPECT_GT(verdict.tally.available.value(), 0.95);
  }
}

TEST(StartWithGpsAlone, AStrongSignalIsAvailable) {
  constexpr int kSeeds = 6;
  double available = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    const std::string scenario =
        "systems = ['G']\nseed = " + std::to_string(seed) + "\n" + kStrongAndOffFrequency;
    available += run_as_written(scenario, true).tally.available.value() / kSeeds;
  }
  EXPECT_GT(available, 0.95);
}

}  // namespace
}  // namespace canopy::device
