#include "relative_nav/layout/sky_disputes.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

// A peer's signal is 80 m east of the own one.
bool is_disputed(double east_m_s, double range_m, double dt_s) {
  SkyPlaces sky;
  sky[kSelf] = SkyPlace{.variance_m2 = 16};
  sky[1] = SkyPlace{.position_m = {80, 0}, .variance_m2 = 16, .velocity_m_s = {east_m_s, 0}};
  const Range range{.to = 1, .dt_s = dt_s, .range_m = range_m, .noise_m2 = 1, .step_m = Vec2::Zero()};
  return disputed_sky(sky, RangeGraph({range}), false).any();
}

TEST(SkyDisputes, ATrainThatLeavesWasNearerWhenItWasRanged) {
  EXPECT_FALSE(is_disputed(20, 40, -2));
  EXPECT_TRUE(is_disputed(0, 40, -2));
  EXPECT_TRUE(is_disputed(20, 40, 0));
  EXPECT_TRUE(is_disputed(20, 5, -2));
}

TEST(SkyDisputes, AFalseVelocityStartsNone) { EXPECT_FALSE(is_disputed(-20, 80, -2)); }

}  // namespace
}  // namespace canopy::relative_nav
