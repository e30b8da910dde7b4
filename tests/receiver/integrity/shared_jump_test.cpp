#include "integrity/shared_jump.h"

#include <gtest/gtest.h>

namespace canopy::integrity {
namespace {

Place at(double east_m, double level_m) {
  const gnss::Geodetic origin{47.6, -122.3, 20};
  return {gnss::to_ecef(origin) + gnss::enu_from_ecef(origin).transpose() * Vec3(east_m, 0, 0), level_m};
}

// The signal jumps by 950 m, and is first seen there vaguely. The pool then locks falsely on the way.
SharedJump after_a_false_lock(double false_m) {
  SharedJump jump;
  for (const Place& place : {at(0, 200), at(950, 440), at(false_m, 200), at(false_m, 200), at(950, 60)}) {
    jump.advance({.elapsed_s = 1}, 0);
    jump.follow(place, 0, true);
  }
  return jump;
}

TEST(SharedJump, IsNotEndedByAReturnFromAFalseLockToTheMovedSignal) {
  for (const double false_m : {50.0, 280.0}) {
    const std::optional<Place> left = after_a_false_lock(false_m).left();
    ASSERT_TRUE(left) << false_m;
    EXPECT_GE(horizontal_m(left->ecef, at(950, 0).ecef), 950) << false_m;
  }
}

TEST(SharedJump, EndsWhenTheSignalIsBackAfterSuchALock) {
  SharedJump jump = after_a_false_lock(280);
  jump.advance({.elapsed_s = 1}, 0);
  jump.follow(at(0, 60), 0, true);
  EXPECT_FALSE(jump.left());
}

}  // namespace
}  // namespace canopy::integrity
