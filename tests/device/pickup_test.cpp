#include "device/pickup.h"

#include <gtest/gtest.h>

#include <numeric>

#include "cluster.h"

namespace canopy::device {
namespace {

Grid grid_of(double power, int satellites = 10, double looks = 43) {
  Grid grid;
  grid.looks = looks;
  for (int prn = 1; prn <= satellites; ++prn) {
    Slice& slice = grid.slices.emplace_back();
    slice.id.prn = prn;
    slice.taps[hal::kPromptTap] = static_cast<float>(power);
  }
  return grid;
}

double unseen_after_s(Pickup& pickup, const Grid& grid, int epochs = 1) {
  for (int epoch = 0; epoch < epochs; ++epoch) pickup.observe(&grid);
  return pickup.unseen_s();
}

Pickup used_to(double power) {
  Pickup pickup;
  unseen_after_s(pickup, grid_of(power), 20);
  return pickup;
}

double least_bound_m(const Pickup& pickup, double sideways_m = 0) {
  Solution solution;
  solution.expected_m2 = 4 * Mat3::Identity();
  neighbourhood::GeometryError geometry;
  geometry.overbound_m2 = 6 * Mat2::Identity();
  geometry.sideways_m = sideways_m;
  return pickup.least_bound_m(solution, geometry);
}

TEST(Pickup, ASteadySignalLeavesLittleOpen) {
  EXPECT_LT(used_to(1.1).unseen_s(), 0.55);
  EXPECT_LT(least_bound_m(used_to(1.1)), 30);
}

TEST(Pickup, ThePowerThatIsMissingDatesIt) {
  for (const double before_s : {0.3, 0.5, 0.7}) {
    Pickup pickup = used_to(100);
    const double unseen_s = unseen_after_s(pickup, grid_of(100 * (0.2 + 0.8 * before_s / 0.86)));
    EXPECT_GT(unseen_s, 1 - before_s);
    EXPECT_LT(unseen_s, 2.2 * (1 - before_s));
  }
}

TEST(Pickup, ARideOutlastsTheSlicesLevels) {
  Pickup pickup = used_to(100);
  EXPECT_GT(unseen_after_s(pickup, grid_of(15), 5), 5);
  EXPECT_GT(least_bound_m(pickup), 55);
  EXPECT_LT(unseen_after_s(pickup, grid_of(100)), 0.5);
}

TEST(Pickup, ARideThatRangesTakeForATurnOutlastsOneGoodWindow) {
  constexpr double kSidewaysM = 500;
  Pickup pickup = used_to(100);
  EXPECT_EQ(least_bound_m(pickup, kSidewaysM), least_bound_m(pickup));
  unseen_after_s(pickup, grid_of(55), 8);
  unseen_after_s(pickup, grid_of(90));
  EXPECT_GT(least_bound_m(pickup, kSidewaysM), 9 * 30);
  EXPECT_LT(least_bound_m(pickup), 30);
  unseen_after_s(pickup, grid_of(100), 10);
  EXPECT_LT(least_bound_m(pickup, kSidewaysM), 30);
}

TEST(Pickup, ANewDeviceMayHaveBeenRidingFromTheStart) {
  Pickup pickup;
  unseen_after_s(pickup, grid_of(100), 8);
  EXPECT_GT(least_bound_m(pickup, 500), 8 * 30);
  EXPECT_LT(least_bound_m(pickup), 30);
}

TEST(Pickup, WhatIsMissingOrTooWeakVouchesForNothing) {
  Pickup few_slices = used_to(100);
  EXPECT_GT(unseen_after_s(few_slices, grid_of(100, 3)), 1);
  Pickup short_window = used_to(100);
  EXPECT_GT(unseen_after_s(short_window, grid_of(100, 10, 10)), 0.8);
  Pickup no_grid = used_to(100);
  no_grid.observe(nullptr);
  EXPECT_GT(least_bound_m(no_grid), 40);
  EXPECT_GT(least_bound_m(used_to(0.1)), 40);
}

TEST(Pickup, GridsThatHaveLostTheirSignalHaveNoShareInTheFix) {
  Cluster cluster(1);
  cluster.add_scattered(20, 2);
  std::vector<Contribution> grids;
  for (const Contribution* contribution : cluster.all()) grids.push_back(*contribution);
  std::vector<const Contribution*> all;
  for (Contribution& grid : grids) {
    all.push_back(&grid);
    if (grid.id.device > 10) continue;
    for (ShiftedSlice& slice : grid.slices) slice.taps.setZero();
  }
  const Joint joint = join(all, cluster.sky.size());
  EXPECT_LT(std::reduce(joint.shares.begin(), joint.shares.begin() + 10), 0.05);
}

}  // namespace
}  // namespace canopy::device
