// The sound bounds hold while the peers that a fix names are sound, whatever its other neighbours do.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::sweep {
namespace {

// Deaf devices have too few strong peers to trust, so their fixes rest on the assistance. Those fixes do not
// name the liar, but its place has mirrored their layout.
TEST(SoundBounds, AllowForALiarThatAFixOnTheAssistanceLeavesOut) {
  const world::World world(world::parse_scenario(R"(seed = 2
      duration_s = 39
      systems = ["G"]
      link.air_mbit_s = 6.012
      venue = [{name = "deaf", devices = 46, cn0_dbhz = [-10, -10], churn_per_min = 0},
               {name = "witnesses", devices = 14, churn_per_min = 0},
               {name = "liar", devices = 1, churn_per_min = 0}]
      event = [{kind = "liar", venue = "liar", at_s = 0, for_s = 48, offset_m = 200}])"));
  const check::Verdict verdict =
      check::conclude(simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.fixes, 400);
}

}  // namespace
}  // namespace canopy::sweep
