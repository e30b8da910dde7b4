// Whole devices whose own window cannot date a ride.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// Fourteen devices with a clear signal, and three with none, which take their clocks from the ranging.
constexpr const char* kHall = R"(
systems = ["G"]
venue = [{name = "hall", devices = 14, cn0_dbhz = [30, 33], radius_m = 60, floors = 1, churn_per_min = 0},
         {name = "deaf", devices = 3, cn0_dbhz = [-20, -20], radius_m = 30, floors = 1, churn_per_min = 0, walking = 0}]
)";

check::Verdict run(int duration_s, const std::string& rest) {
  const world::World world(
      world::parse_scenario(fmt::format("duration_s = {}{}{}", duration_s, kHall, rest)));
  check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << rest << check::describe(verdict);
  return verdict;
}

// The first ride stays within the accelerometers' full scale. The second passes it just before a window.
TEST(Accelerometer, ItsClaimsHoldForDeafRiders) {
  const check::Tally tally = run(20, R"(
device = {accelerometer = true}
event = [{kind = "carry", venue = "deaf", at_s = 11.1, for_s = 2, speed_m_s = 32, accel_m_s2 = 16},
         {kind = "carry", venue = "deaf", at_s = 17.85, for_s = 1.3, speed_m_s = -100}])")
                                 .tally;
  EXPECT_GT(tally.claims.at("felt_ride").checked, 100);
  EXPECT_GT(tally.claims.at("felt_ride").worst.value, 0.25);
  EXPECT_GT(tally.claims.at("pool_ride").checked, 10);
}

// A sixth of the crowd is under a repeater, and rides off too gently to end its calm.
TEST(Accelerometer, CalmClaimsHoldForGentleRidersUnderARepeater) {
  const world::World world(world::parse_scenario(R"(
duration_s = 19
device = {accelerometer = true}
ranging = {timestamps = false, range_m = 50, sigma_m = 1.5}
venue = [{devices = 18, cn0_dbhz = [22, 26], radius_m = 35, floors = 1, churn_per_min = 0}]
event = [{kind = "repeater", group = "g", share = 0.15, at_s = 0, for_s = 19, offset_m = 5, db = 0},
         {kind = "carry", group = "g", share = 0.15, at_s = 12.3, for_s = 9, speed_m_s = 50, accel_m_s2 = 3}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.claims.at("calm_ride").checked, 30);
}

TEST(PooledVelocity, ADeafDeviceDoesNotStateThatOfAPoolThatRidesOff) {
  const check::Verdict verdict = run(19, R"(
event = [{kind = "carry", venue = "hall", at_s = 13.55, for_s = 2.14, speed_m_s = 35, accel_m_s2 = 11}])");
  EXPECT_GT(verdict.tally.claims.at("pool_ride").checked, 30);
}

// Lost exchanges once passed for partners that had gone, and took the own sky position out of the ties.
double good_on_a_lossy_link(const std::string& keys) {
  const world::World world(world::parse_scenario(keys + R"(
duration_s = 36
link = {kbit_s = 120, delay_ms = [200, 450], loss = 0.15}
venue = [{devices = 26, radius_m = 35, churn_per_min = 0}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict.tally.good.value();
}

// Seeds give from 73 to 96%.
TEST(LossyLink, LeavesAStandingCrowdItsGoodFixes) {
  const double good = good_on_a_lossy_link("");
  EXPECT_GT(good, 0.75);
  const double worse = std::min(good, good_on_a_lossy_link("seed = 2"));
  testing::expect_failure("worse", [&] { EXPECT_GT(worse, 0.88); });
}

// Partners seem silent in most seconds, and no ten seconds of windows in a row are all clear.
TEST(LossyLink, ThatLosesAThirdLeavesAFaintCrowdWithTimestampsMostOfItsGoodFixes) {
  const world::World world(world::parse_scenario(R"(
duration_s = 24
link = {multicast = true, loss = 0.35}
ranging = {range_m = 60, sigma_m = 1.5}
venue = [{devices = 26, cn0_dbhz = [15, 20], radius_m = 50, floors = 1, churn_per_min = 0}])"));
  const check::Verdict verdict = check::conclude(sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, {}, {.from_s = 14}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.good.value(), 0.93);
}

// All four companions may be the wrong fifth of the crowd that has gone, but not while they are all sound.
TEST(SoundBound, StaysNarrowInASmallGroupWhoseCrowdHasGone) {
  const world::World world(world::parse_scenario(R"(
duration_s = 60
link = {multicast = true, listed = false}
ranging = {timestamps = false}
venue = [{name = "group", devices = 5, cn0_dbhz = [17, 20], radius_m = 35, floors = 1, churn_per_min = 0}]
event = [{kind = "crowd", at_s = 0, for_s = 9, devices = 18}])"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.claims.at("sound_lever").checked, 100);
  EXPECT_GT(verdict.tally.riders.sound.value(), 0.53);
}

}  // namespace
}  // namespace canopy::device
