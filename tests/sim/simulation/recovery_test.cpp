// A fault that has ended must stop costing good fixes.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::simulation {
namespace {

double recovery_s(const std::string& event) {
  const world::World world(
      world::parse_scenario("duration_s = 58\nstart = 2024-10-19T02:17:46Z\nvenue = [{devices = 40}]\nevent "
                            "= [{at_s = 36, for_s = 8, " +
                            event + "}]"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}));
  EXPECT_TRUE(verdict.passed());
  return verdict.events.front().recovery_s;
}

TEST(Recovery, ASatelliteThatWasStrongIsNotTakenForALossOfPower) {
  EXPECT_LE(recovery_s(R"(kind = "strong_satellite", cn0_dbhz = 44)"), 3);
}

TEST(Recovery, RestartedDevicesAreBelievedOnceTheirPeersSurroundThem) {
  EXPECT_LE(recovery_s(R"(kind = "kill", share = 0.4)"), 3);
}

}  // namespace
}  // namespace canopy::simulation
