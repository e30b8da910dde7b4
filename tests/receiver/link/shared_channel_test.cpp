// Who is served in which second, where unicasts share a crowded channel.
#include "load_test.h"

namespace canopy::link::testing {
namespace {

using Node = MockCluster::Node;

class CrowdedChannel : public LoadTest {
 protected:
  CrowdedChannel() {
    cluster.offer = {.air_mbit_s = 6};
    cluster.needs = {.longest_round_s = 0.72, .sound_peers = 13};
    cluster.grid_bytes = 110;
    cluster.loss = 0;
  }
};

TEST_F(CrowdedChannel, ASmallCrowdIsServedInEverySecond) {
  cluster.add(45);
  cluster.run(10.2);
  for (int second = 0; second < 5; ++second) {
    cluster.run(1);
    EXPECT_GE(fewest(), 20) << second;
  }
}

TEST_F(CrowdedChannel, InALargeCrowdEachDeviceHearsEnoughPeersInAboutHalfOfItsSeconds) {
  // A fifth of the neighbours are 15, and a round serves 16. Most devices find 28 peers, and a few only 23.
  constexpr std::size_t kEnough = 22;
  const std::vector<Node*> nodes = cluster.add(76);
  cluster.run(25.2);
  double grids = 0;
  for (Node* node : nodes) {
    int full_seconds = 0;
    int left_out_in_a_row = 0;
    for (int second = 14; second < 24; ++second) {
      const std::size_t heard = node->grids[second].size();
      grids += static_cast<double>(heard);
      full_seconds += heard >= kEnough ? 1 : 0;
      left_out_in_a_row = heard < kEnough ? left_out_in_a_row + 1 : 0;
      EXPECT_LT(left_out_in_a_row, 3) << node->id << " " << second;
    }
    EXPECT_GE(full_seconds, 4) << node->id;
    EXPECT_LE(node->link->round_s(), 0.73);
  }
  EXPECT_LE(grids / (76 * 10), 17);
}

TEST_F(CrowdedChannel, ACrowdWithoutSignalTakesNoTurns) {
  const std::vector<Node*> nodes = cluster.add(76);
  for (Node* node : nodes) node->has_signal = node->id <= 2;
  cluster.run(15.2);
  for (int second = 0; second < 5; ++second) {
    cluster.run(1);
    EXPECT_GE(fewest(), 10) << second;
  }
}

}  // namespace
}  // namespace canopy::link::testing
