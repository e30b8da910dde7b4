#include "integrity/anchor_region.h"

#include <gtest/gtest.h>

#include <random>

#include "integrity/anchor_speed.h"

namespace canopy::integrity {
namespace {

const Vec3 kOrigin = gnss::to_ecef({47.6, -122.3, 20});

AnchorDisc disc(const Vec2& centre_m, double range_m, int wrong = 1, int list = 0) {
  return {
      .ecef = kOrigin + from_east_north(kOrigin, centre_m), .range_m = range_m, .list = list, .wrong = wrong};
}

std::vector<AnchorDisc> ring(int count, double radius_m, int wrong) {
  std::vector<AnchorDisc> discs;
  for (int index = 0; index < count; ++index) {
    const double angle = 2 * kPi * index / count;
    discs.push_back(disc(radius_m * Vec2(std::cos(angle), std::sin(angle)), radius_m, wrong));
  }
  return discs;
}

double farthest_m(std::span<const AnchorDisc> discs) {
  return AnchorRegion(kOrigin, discs).farthest_m().value();
}

TEST(AnchorRegion, OfOneAnchorIsADiscOfSixDeviations) {
  const std::array discs{disc({30, 0}, 50, 0)};
  const double radius_m = (50 + 6 * 2) / (1 - 6 * 0.01);
  EXPECT_GE(farthest_m(discs), 30 + radius_m);
  EXPECT_LT(farthest_m(discs), 30 + radius_m + 0.6);
  EXPECT_NEAR(AnchorRegion(kOrigin, discs).vertical_m(), radius_m, 0.1);
}

TEST(AnchorRegion, IsUnboundedWhileAllAnchorsOfEachListMayBeWrong) {
  const std::array discs{disc({10, 0}, 10, 1, 0), disc({-10, 0}, 10, 1, 1)};
  EXPECT_FALSE(AnchorRegion(kOrigin, discs).is_bounded());
  EXPECT_EQ(farthest_m(discs), kUnbounded);
  EXPECT_EQ(AnchorRegion(kOrigin, discs).vertical_m(), kUnbounded);
}

TEST(AnchorRegion, IsEmptyOnlyIfMoreAnchorsConflictThanMayBeWrong) {
  for (const int wrong : {0, 1}) {
    const AnchorRegion region(kOrigin, std::array{disc({100, 0}, 10, wrong), disc({-200, 0}, 10, wrong)});
    ASSERT_EQ(region.farthest_m().has_value(), wrong == 1);
    if (wrong == 0) continue;
    EXPECT_NEAR(*region.farthest_m(), 224, 1);
    EXPECT_NEAR(*region.nearest_m(), 76, 1);
  }
}

TEST(AnchorRegion, NarrowsWithRepeatedExchanges) {
  std::vector<AnchorDisc> discs = ring(6, 50, 1);
  const double once_m = farthest_m(discs);
  for (AnchorDisc& each : discs) each.exchanges = 4;
  EXPECT_NEAR(farthest_m(discs) / once_m, 0.52, 0.04);
}

// Noise at the envelope's limit, two lists, and in each a wrong anchor that claims any place and range.
TEST(AnchorRegion, HoldsTheDeviceWhereverTheWrongAnchorsStand) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  const auto somewhere = [&] { return Vec2(Vec2::NullaryExpr([&] { return 60 * normal(random); })); };
  double worst = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const Vec2 device_m = somewhere();
    std::vector<AnchorDisc> discs;
    for (int index = 0; index < 8; ++index) {
      const Vec2 centre_m = somewhere();
      const double distance_m = (centre_m - (index % 4 == 0 ? somewhere() : device_m)).norm();
      discs.push_back(disc(centre_m, distance_m + (2 + 0.01 * distance_m) * normal(random), 1, index / 4));
    }
    const AnchorRegion region(kOrigin, discs);
    ASSERT_GE(region.farthest_m().value(), device_m.norm());
    ASSERT_LE(region.nearest_m().value(), device_m.norm());
    worst = std::max(worst, region.misfit(device_m));
  }
  // The limit is not idly wide: one trial in 2,000 comes to a third of it.
  EXPECT_GT(worst, 0.25);
  EXPECT_LT(worst, 0.6);
}

TEST(AnchorRegion, ItsFarthestPointIsThatOfAFineGrid) {
  const AnchorRegion region(kOrigin + from_east_north(kOrigin, {7, -3}), ring(5, 40, 1));
  double by_grid_m = 0;
  for (int east = -400; east <= 400; ++east) {
    for (int north = -400; north <= 400; ++north) {
      const Vec2 point_m = Vec2(east, north) / 4;
      if (point_m.norm() > by_grid_m && region.misfit(point_m) <= 1) by_grid_m = point_m.norm();
    }
  }
  EXPECT_GE(region.farthest_m().value(), by_grid_m);
  EXPECT_LT(region.farthest_m().value(), by_grid_m + 1);
}

// The speed that is allowed for after ten seconds east at `speed_m_s`, with anchors that place it to 50 m.
AnchorSpeed after_steady_ride(double speed_m_s) {
  AnchorSpeed speed;
  for (Epoch epoch = 1; epoch <= 10; ++epoch) {
    speed.feel(epoch, {.change_m_s = 5, .until_s = 1});
    speed.place({kOrigin + from_east_north(kOrigin, {speed_m_s * static_cast<double>(epoch), 0}), 50});
  }
  return speed;
}

TEST(AnchorSpeed, CoversASteadyRideThatNoAccelerometerFeels) {
  EXPECT_LT(after_steady_ride(0).most_m_s(), 40);
  EXPECT_GT(after_steady_ride(45).most_m_s(), 45 + 100.0 / 7);
  EXPECT_EQ(after_steady_ride(90).most_m_s(), AnchorSpeed::kFastestMS);
}

TEST(AnchorSpeed, RisesByWhatIsFeltAndKnowsNothingAfterAGap) {
  const auto next_m_s = [](Epoch epoch, const FeltRide& felt) {
    AnchorSpeed speed = after_steady_ride(0);
    speed.feel(epoch, felt);
    return speed.most_m_s();
  };
  EXPECT_NEAR(next_m_s(11, {20, 1}) - next_m_s(11, {5, 1}), 15, 1e-9);
  EXPECT_EQ(next_m_s(11, {5, 0.9}), AnchorSpeed::kFastestMS);
  EXPECT_EQ(next_m_s(12, {5, 1}), AnchorSpeed::kFastestMS);
}

}  // namespace
}  // namespace canopy::integrity
