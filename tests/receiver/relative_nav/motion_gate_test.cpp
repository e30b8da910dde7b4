#include <gtest/gtest.h>

#include <functional>

#include "relative_nav/measurements/survey.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

// From second 1 to second 3, by a sensor that gives this speed at each tenth of a second.
double reckoned_m(const std::function<double(int)>& speed_m_s) {
  hal::Readings readings;
  for (int tick = 0; tick <= 30; ++tick)
    readings.motion.push_back({100 * kNsPerMs * tick, speed_m_s(tick), 0});
  Survey survey(1);
  survey.add_readings(readings, 3 * kNsPerSecond);
  const DeadReckoning& track = survey.node(kSelf).track;
  return (track.position_m(3 * kNsPerSecond) - track.position_m(kNsPerSecond)).x();
}

TEST(MotionGate, FailedReadingsDoNotMoveAWalker) {
  for (const double failed_m_s : {655.35, -327.68, 99.99, 32.767}) {
    EXPECT_NEAR(reckoned_m([&](int tick) { return tick == 15 ? failed_m_s : 1; }), 2, 0.01);
    EXPECT_NEAR(reckoned_m([&](int tick) { return tick / 4 == 4 ? failed_m_s : 1; }), 2, 0.01);
    EXPECT_NEAR(reckoned_m([&](int tick) { return tick < 9 ? failed_m_s : 1; }), 2, 0.01);
  }
}

TEST(MotionGate, AReadingThatIsStuckStaysOut) {
  MotionGate gate;
  EXPECT_TRUE(gate.admits({0, 1, 0}));
  for (LocalNs tick = 1; tick < 100; ++tick)
    EXPECT_FALSE(gate.admits({tick * 100 * kNsPerMs, 65.535, 0})) << tick;
  EXPECT_TRUE(gate.admits({10 * kNsPerSecond, 1, 0}));
}

TEST(MotionGate, SoDoesOneThatIsStuckFromTheStart) {
  for (const double failed_m_s : {65.535, -32.768, 99.99, 12.7})
    EXPECT_NEAR(reckoned_m([&](int) { return failed_m_s; }), 0, 0.01) << failed_m_s;
}

TEST(MotionGate, SoDoesOneThatIsStuckAfterAGap) {
  hal::Readings readings;
  readings.motion.push_back({0, 0, 0});
  for (int tick = 50; tick <= 80; ++tick) readings.motion.push_back({100 * kNsPerMs * tick, 65.535, 0});
  Survey survey(1);
  survey.add_readings(readings, 8 * kNsPerSecond);
  EXPECT_NEAR(survey.node(kSelf).track.velocity_m_s(7 * kNsPerSecond, 1).norm(), 0, 0.01);
}

TEST(MotionGate, OpenSoDoesOneThatScattersAboutAFalseSpeed) {
  const double moved_m = reckoned_m([](int tick) { return 65.535 + 0.001 * (tick % 2); });
  testing::expect_failure("moved_m", [&] { EXPECT_NEAR(moved_m, 0, 0.01); });
}

TEST(MotionGate, OpenAVehicleIsFollowedThoughItsReadingNeverChanges) {
  const double moved_m = reckoned_m([](int) { return 110; });
  testing::expect_failure("moved_m", [&] { EXPECT_NEAR(moved_m, 220, 0.01); });
}

TEST(MotionGate, ASprintAndAVehicleAreFollowed) {
  EXPECT_NEAR(reckoned_m([](int tick) { return tick > 20 ? 9 : 0; }), 9, 0.01);
  EXPECT_NEAR(reckoned_m([](int tick) { return tick; }), 41, 0.01);
  EXPECT_NEAR(reckoned_m([](int tick) { return 110 + 0.001 * (tick % 2); }), 220, 0.01);
  EXPECT_NEAR(reckoned_m([](int tick) { return tick == 0 ? 109.9 : 110; }), 220, 0.01);
}

}  // namespace
}  // namespace canopy::relative_nav
