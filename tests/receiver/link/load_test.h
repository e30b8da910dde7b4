// A test of a mock cluster, which fails if any link passed its budget or delivered a grid twice.
#pragma once

#include <gtest/gtest.h>

#include "mock_cluster.h"

namespace canopy::link::testing {

class LoadTest : public ::testing::Test {
 protected:
  void TearDown() override {
    EXPECT_LE(cluster.peak_load(held_from_second), 1.0);
    for (const MockCluster::Node* node : cluster.running()) EXPECT_EQ(node->repeated_grids, 0);
    RecordProperty("peak_load", std::to_string(cluster.peak_load(held_from_second)));
    RecordProperty("fewest_grids", fewest());
    RecordProperty("median_grids", median());
  }
  int fewest() { return cluster.grid_counts().front(); }
  int median() { return cluster.grid_counts()[cluster.running().size() / 2]; }

  // --gtest_random_seed=N --gtest_shuffle tries other draws.
  MockCluster cluster{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  std::int64_t held_from_second = 0;
};

}  // namespace canopy::link::testing
