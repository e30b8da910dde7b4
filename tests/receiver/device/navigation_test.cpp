// Whole devices whose navigation data lacks a system that they look for.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "capture/rinex_writer.h"
#include "check/verdict.h"
#include "support/scratch.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

gnss::NavigationData built_in(const std::string& keys) {
  return *world::World(world::parse_scenario(keys + "\n[[venue]]\n")).broadcast_navigation();
}

check::Verdict run(const gnss::NavigationData& navigation, const std::string& rest) {
  const testing::Scratch dir;
  dir.write("nav.rnx", capture::to_rinex(navigation));
  const world::World world(world::load_scenario(dir.write("run.toml", "navigation = 'nav.rnx'\n" + rest)));
  return check::conclude(
      sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
}

TEST(Navigation, TheSystemsThatAreSoughtSetTheEnvelope) {
  const check::Verdict verdict = run(built_in("systems = ['G']"), R"(duration_s = 40
      venue = [{devices = 5, radius_m = 30, cn0_dbhz = [30, 35], churn_per_min = 0}]
      event = [{kind = 'reflection', at_s = 15, for_s = 5, satellites = 2, excess_m = 80},
               {kind = 'reflection', at_s = 20, for_s = 5, satellites = 2, excess_m = 110},
               {kind = 'reflection', at_s = 25, for_s = 5, satellites = 2, excess_m = 140}])");
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.fixes, 100);
}

TEST(Navigation, ExpiredRecordsOfGpsDoNotHideTheOtherSystems) {
  gnss::NavigationData navigation = built_in("systems = ['E', 'C']\nstart = 2024-03-01T10:15:00Z");
  for (const gnss::Ephemeris& record : built_in("systems = ['G']").ephemerides) {
    if (record.toe < gnss::parse_utc("2024-03-01T08:01:00Z")) navigation.ephemerides.push_back(record);
  }
  const check::Verdict verdict = run(navigation, R"(duration_s = 40
      start = 2024-03-01T10:15:00Z
      venue = [{devices = 3, cn0_dbhz = [38, 42], churn_per_min = 0}])");
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.fixes, 30);
}

}  // namespace
}  // namespace canopy::device
