// Whether the peers that a device hears are a fair sample, and what it learns of the other neighbours.
#include "load_test.h"

namespace canopy::link::testing {
namespace {

using Node = MockCluster::Node;

class LinkSample : public LoadTest {
 protected:
  Sample sample_of(const Node& node) { return node.link->sample(cluster.time_of(node).local); }
  const std::set<DeviceId>& heard_by(Node& node) { return node.grids[cluster.second() - 1]; }
};

TEST_F(LinkSample, AFifthThatClaimsTheBestRankIsHeardNoMoreThanItsShare) {
  cluster.kbit_s = 100;
  const std::vector<Node*> nodes = cluster.add(100);
  for (Node* node : nodes) node->claims_best_rank = node->id % 5 == 0;
  cluster.run(20.2);
  const auto claims = [&](DeviceId id) { return cluster.node(id).claims_best_rank; };
  double heard = 0;
  double claimants_heard = 0;
  for (Node* node : nodes) {
    if (node->claims_best_rank) continue;
    heard += static_cast<double>(heard_by(*node).size());
    claimants_heard += static_cast<double>(std::ranges::count_if(heard_by(*node), claims));
  }
  EXPECT_LE(claimants_heard / heard, 0.22);
  EXPECT_GE(median(), 15);
}

TEST_F(LinkSample, InACrowdNearlyAllPeersLieWithinTheDraw) {
  cluster.add(200);
  cluster.run(20.2);
  double beyond = 0;
  for (Node* node : cluster.running()) {
    const Sample sample = sample_of(*node);
    EXPECT_LT(sample.drawn.size(), 80);
    for (const DeviceId id : heard_by(*node)) beyond += std::ranges::binary_search(sample.drawn, id) ? 0 : 1;
  }
  RecordProperty("beyond", std::to_string(beyond / 200));
  EXPECT_LT(beyond / 200, 1);
}

TEST_F(LinkSample, NearPeersComeFirstWhileTheFifthAllowsItAndTheDrawStaysByLot) {
  cluster.kbit_s = 100;
  cluster.knows_distances = true;
  const std::vector<Node*> room = cluster.add(18, 0, 20);
  cluster.add(27, 200, 20);
  const auto roommates_heard = [&] {
    return std::ranges::count_if(heard_by(*room[0]), [](DeviceId id) { return id <= 18; });
  };
  cluster.loss = 0;
  cluster.run(16.2);
  EXPECT_EQ(roommates_heard(), 17);
  const Sample sample = sample_of(*room[0]);
  EXPECT_LT(std::ranges::count_if(sample.drawn, [](DeviceId id) { return id <= 18; }), 15);

  cluster.add(100, 200, 20);
  cluster.run(15);
  EXPECT_LT(roommates_heard(), 9);
}

TEST_F(LinkSample, ASmallGroupHearsItselfAndFillsItsOtherPlacesFromTheCrowd) {
  cluster.kbit_s = 220;
  cluster.knows_distances = true;
  cluster.ranging_reach_m = 300;
  cluster.loss = 0;
  const std::vector<Node*> group = cluster.add(22, 0, 30);
  cluster.add(58, 200, 40);
  cluster.run(16.2);
  for (Node* node : group) {
    EXPECT_EQ(std::ranges::count_if(heard_by(*node), [](DeviceId id) { return id <= 22; }), 21);
    EXPECT_GE(heard_by(*node).size(), sample_of(*node).places - 6);
  }
}

// Whether the link has multicast, and how many of the other neighbours have signal.
class WitnessesAmongTheDeaf : public LinkSample,
                              public ::testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(WitnessesAmongTheDeaf, AreCountedWithinTheFirstInquiryThoughNoneIsAPeer) {
  const auto [multicast, witnesses] = GetParam();
  cluster.offer = {.multicast = multicast, .air_mbit_s = 6};
  cluster.kbit_s = multicast ? 50 : 300;
  const std::vector<Node*> nodes = cluster.add(60);
  for (Node* node : nodes) node->has_signal = false;
  Node& strong = *nodes.front();
  strong.has_signal = true;
  cluster.run(2.2);
  const Sample first = sample_of(strong);
  int left = witnesses;
  for (Node* node : nodes) {
    if (node != &strong && !std::ranges::binary_search(first.drawn, node->id) && left-- > 0)
      node->has_signal = true;
  }
  cluster.run(2);
  EXPECT_GE(sample_of(strong).unasked, 10);
  cluster.run(12);
  EXPECT_LT(sample_of(strong).unasked, 1);
  EXPECT_NEAR(sample_of(strong).unheard_with_signal, witnesses, 0.3 * witnesses);
}

INSTANTIATE_TEST_SUITE_P(Links, WitnessesAmongTheDeaf,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(0, 10)));

}  // namespace
}  // namespace canopy::link::testing
