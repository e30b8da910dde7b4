#include <gmock/gmock.h>

#include <numeric>

#include "mock_cluster.h"

namespace canopy::link {
namespace {

using testing::MockCluster;

struct Hall : MockCluster {
  Hall(int count, double lost, bool has_beacons = true) : MockCluster(61) {
    offer = {.multicast = true, .needs_discovery = has_beacons};
    loss = lost;
    add(count);
  }

  // The share of the others' grids that a device gets, over five more seconds.
  double delivered() {
    double sum = 0;
    for (int second = 0; second < 5; ++second) {
      run(1);
      const std::vector<int> counts = grid_counts();
      sum += std::reduce(counts.begin(), counts.end()) /
             static_cast<double>(counts.size() * (counts.size() - 1));
    }
    return sum / 5;
  }
  // The datagrams that all devices send in a second, over five more seconds, for each device.
  double sent() {
    const auto total = [this] {
      double sum = 0;
      for (const Node* each : running()) sum += static_cast<double>(each->link->counters().sent);
      return sum;
    };
    const double before = total();
    run(5);
    return (total() - before) / 5 / static_cast<double>(running().size());
  }
};

TEST(Copies, SquareTheLossWithOrWithoutBeacons) {
  for (const bool has_beacons : {true, false}) {
    Hall hall(16, 0.4, has_beacons);
    hall.run(15);
    EXPECT_GT(hall.delivered(), 0.8) << has_beacons;
    EXPECT_LE(hall.peak_load(), 1);
    for (const MockCluster::Node* node : hall.running()) EXPECT_EQ(node->repeated_grids, 0);
  }
}

TEST(Copies, EndWithTheLoss) {
  Hall hall(16, 0.4, false);
  hall.run(12);
  EXPECT_GT(hall.sent(), 1.9);
  hall.loss = 0.02;
  hall.run(15);
  EXPECT_LT(hall.sent(), 1.1);
}

TEST(Copies, AreNotSentForMessagesThatBusyPeersLeaveOut) {
  Hall hall(16, 0.02, false);
  hall.run(6);
  for (int second = 0; second < 10; ++second) {
    for (MockCluster::Node* node : hall.running()) node->publishing = (node->id + second) % 3 != 0;
    hall.run(1);
  }
  for (MockCluster::Node* node : hall.running()) node->publishing = true;
  EXPECT_LT(hall.sent(), 1.1);
}

TEST(Copies, TakeNoPlaceOfANeighbourOnAThinLink) {
  Hall hall(16, 0.3, false);
  hall.node(1).kbit_s = 70;
  hall.run(12);
  EXPECT_LT(hall.sent(), 1.5);
  EXPECT_LE(hall.peak_load(), 1);
}

TEST(Copies, FillOnlyTheRoomThatAllNeighboursLeave) {
  Hall hall(26, 0.3, false);
  for (MockCluster::Node* node : hall.running()) node->kbit_s = 130;
  hall.run(15);
  EXPECT_GT(hall.delivered(), 0.74);
  EXPECT_LE(hall.peak_load(), 1);
}

}  // namespace
}  // namespace canopy::link
