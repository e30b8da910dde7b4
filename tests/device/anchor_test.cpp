#include "device/anchor.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

Reference east_by(double east_m) { return Reference{.ecef = {6.378e6, 0, 0}}.moved({east_m, 0, 0}); }

TEST(Anchor, TheBoundGrowsWithAMoveThatTheSensorsDidNotFeel) {
  Anchor anchor;
  EXPECT_EQ(anchor.least_bound_m(east_by(0)), 0);
  anchor.drop(east_by(0));
  for (Epoch epoch = 1; epoch <= 20; ++epoch) anchor.roll(epoch, {1.5, 0});
  EXPECT_EQ(anchor.least_bound_m(east_by(40)), 0);
  EXPECT_NEAR(anchor.least_bound_m(east_by(120)), 135, 0.1);
}

TEST(Anchor, OneFixDoesNotDragIt) {
  Anchor anchor;
  anchor.drop(east_by(0));
  anchor.drop(east_by(60));
  EXPECT_GT(anchor.least_bound_m(east_by(90)), 110);
}

TEST(Anchor, IsForgotten) {
  Anchor anchor;
  anchor.drop(east_by(0));
  anchor.roll(100, Vec2::Zero());
  EXPECT_EQ(anchor.least_bound_m(east_by(90)), 0);
}

}  // namespace
}  // namespace canopy::device
