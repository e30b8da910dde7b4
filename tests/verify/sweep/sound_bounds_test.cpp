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

// Each device hears under half of its neighbours, so the census counts most of its peers as wrong.
TEST(SoundBounds, AreNarrowInACrowdThatTheLinkCannotCarry) {
  const world::World world(world::parse_scenario(R"(duration_s = 14
      link = {kbit_s = 60, multicast = true, listed = false}
      venue = [{devices = 36, cn0_dbhz = [17, 22], radius_m = 60, floors = 1, churn_per_min = 0}])"));
  const check::Verdict verdict =
      check::conclude(simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.claims.at("sound_lever").checked, 100);
  EXPECT_GT(verdict.tally.riders.sound.value(), 0.35);
}

}  // namespace
}  // namespace canopy::sweep
