// Who exchanges with whom, and at what load.
#include "load_test.h"

namespace canopy::link::testing {
namespace {

using Node = MockCluster::Node;

using LinkBudget = LoadTest;

TEST_F(LinkBudget, SixtyDevicesAllExchangeFromTheirSecondSecond) {
  cluster.loss = 0;
  cluster.add(60);
  cluster.run(2.2);
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(fewest(), 59) << second;
    cluster.run(1);
  }
  EXPECT_EQ(cluster.node(1).link->peers().size(), 59);
  EXPECT_EQ(cluster.node(1).link->rangings_per_second(), 8);
}

TEST_F(LinkBudget, TwoDevicesFindEachOther) {
  cluster.loss = 0;
  cluster.add(2);
  cluster.run(1.2);
  EXPECT_EQ(fewest(), 1);
}

TEST_F(LinkBudget, MessagesThatMoveEarlierBehindSlowRadiosKeepTheBudget) {
  cluster.kbit_s = 60;
  cluster.lag_ticks = 2;
  for (const bool multicast : {false, true}) {
    cluster.offer = {.multicast = multicast};
    cluster.add(30, multicast ? 5000 : 0);
  }
  cluster.run(12.5);
  held_from_second = 6;
  cluster.publish_tick = 6;
  cluster.run(8.7);
  EXPECT_GE(median(), 8);
}

TEST_F(LinkBudget, RestartedDevicesHearEveryoneWithinASecond) {
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(60);
  for (const double down_s : {0.0, 1.0, 8.0}) {
    cluster.run(7.2);
    for (int i = 0; i < 18; ++i) nodes[i]->link.reset();
    cluster.run(down_s);
    for (int i = 0; i < 18; ++i) cluster.start(*nodes[i]);
    cluster.run(1);
    for (int i = 0; i < 18; ++i) EXPECT_GE(nodes[i]->grids[cluster.second() - 1].size(), 42) << down_s;
    cluster.run(1.8);
    EXPECT_EQ(fewest(), 59) << down_s;
  }
}

// The tenths of a second between restarts, the share of the devices that restart, and whether they multicast.
class LinkCrashLoop : public LinkBudget, public ::testing::WithParamInterface<std::tuple<int, int, bool>> {};

TEST_P(LinkCrashLoop, HoldsTheBudgetAndRecovers) {
  const auto [period_ticks, percent, multicast] = GetParam();
  const int devices = multicast ? 24 : 60;
  cluster.offer.multicast = multicast;
  cluster.kbit_s = multicast ? 100 : 300;
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(devices);
  cluster.run(6.9);  // a round of messages has just been sent
  for (int ticks = 0; ticks < 70; ticks += period_ticks) {
    for (int i = 0; i < devices * percent / 100; ++i) cluster.start(*nodes[i]);
    cluster.run(0.1 * period_ticks);
  }
  cluster.run(4.3);
  EXPECT_GE(fewest(), devices - 2);
}

INSTANTIATE_TEST_SUITE_P(Periods, LinkCrashLoop,
                         ::testing::Values(std::tuple(1, 100, false), std::tuple(3, 100, false),
                                           std::tuple(4, 90, false), std::tuple(7, 50, false),
                                           std::tuple(12, 100, false), std::tuple(23, 90, false),
                                           std::tuple(1, 90, true), std::tuple(7, 90, true)));

TEST_F(LinkBudget, MessagesThatMoveAcrossTheEdgeOfASecondHoldTheBudget) {
  cluster.add(70);
  cluster.publish_tick = 0;
  cluster.run(8.5);
  cluster.publish_tick = 9;
  cluster.run(4.9);  // until the last grids, which left a tick later than usual, are in
  EXPECT_GE(median(), 50);
}

TEST_F(LinkBudget, NewcomersReplaceLeaversInAFullCluster) {
  const std::vector<Node*> nodes = cluster.add(60);
  cluster.run(5.2);
  for (int i = 0; i < 8; ++i) {
    nodes[i]->link.reset();
    nodes[i]->present = false;
    Node* newcomer = cluster.add(1).front();
    cluster.run(3);  // up to two seconds pass before it is in others' lists
    EXPECT_GE(newcomer->grids[cluster.second() - 1].size(), 45);
    EXPECT_GE(median(), 53);
  }
}

TEST_F(LinkBudget, SixHundredNeighbours) {
  cluster.add(600);
  cluster.run(9.2);
  EXPECT_GE(fewest(), 25);
  EXPECT_GE(median(), 50);
}

TEST_F(LinkBudget, PeerSetsInACrowdOverlapAndAreStable) {
  cluster.add(200);
  cluster.run(15);
  const std::span<const DeviceId> view = cluster.node(7).link->peers();
  const std::set<DeviceId> mine(view.begin(), view.end());
  cluster.run(10);
  double shared = 0;
  for (const DeviceId peer : mine) {
    for (const DeviceId other : cluster.node(peer).link->peers()) shared += mine.count(other);
  }
  EXPECT_GE(shared / square(mine.size()), 0.65);
  const auto kept =
      std::ranges::count_if(cluster.node(7).link->peers(), [&](DeviceId id) { return mine.contains(id); });
  EXPECT_GE(kept + 3, mine.size());
}

TEST_F(LinkBudget, OverlappingVenuesWhileATrainUnloads) {
  cluster.add(200);
  cluster.add(45, 280);
  cluster.add(25, 520, 40);
  cluster.run(10.2);
  for (int i = 0; i < 50; ++i) {
    cluster.add(2);
    cluster.run(0.1);
  }
  cluster.run(3);
  EXPECT_GE(fewest(), 15);
  cluster.run(6);
  EXPECT_GE(fewest(), 25);
  EXPECT_GE(median(), 50);
}

TEST_F(LinkBudget, ACrowdJoinsAFullCluster) {
  cluster.add(60);
  cluster.run(7.2);
  for (int i = 0; i < 50; ++i) {
    cluster.add(4);
    cluster.run(0.1);
    EXPECT_GE(cluster.node(1).grids[cluster.second() - 2].size(), 12);
  }
  cluster.run(10);
  EXPECT_GE(fewest(), 25);
}

TEST_F(LinkBudget, ADeviceAtTheEdgeOfACrowdIsNotStarved) {
  cluster.add(280, 0, 10);
  cluster.add(15, 200, 10);
  Node* outlier = cluster.add(1, 450, 1).front();
  cluster.run(8.2);
  EXPECT_GE(outlier->grids[cluster.second() - 1].size(), 13);
}

class LinkPartition : public LinkBudget, public ::testing::WithParamInterface<std::tuple<int, int, bool>> {};

TEST_P(LinkPartition, HoldsTheBudgetAndHealsQuickly) {
  const auto [devices, cut_off, one_way] = GetParam();
  const std::vector<Node*> nodes = cluster.add(devices);
  cluster.run(6.2);
  cluster.one_way = one_way;
  for (int i = 0; i < cut_off; ++i) nodes[i]->side = 1;
  cluster.run(15);
  EXPECT_GE(fewest(), (std::min(cut_off, devices - cut_off) - 1) * 2 / 3);
  for (Node* node : nodes) node->side = 0;
  cluster.run(3);
  EXPECT_GE(fewest(), std::min(devices - 1, 59) * (devices <= 60 ? 0.75 : 0.4));
  cluster.run(5);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LinkPartition,
                         ::testing::Values(std::tuple(60, 30, false), std::tuple(60, 30, true),
                                           std::tuple(60, 1, false), std::tuple(100, 40, false),
                                           std::tuple(100, 40, true), std::tuple(100, 60, true)));

TEST_F(LinkBudget, HeavyLossKeepsLinksUp) {
  cluster.loss = 0.25;
  cluster.add(80);
  cluster.run(20.2);
  EXPECT_GE(median(), 39);
}

TEST_F(LinkBudget, ADeviceThatCannotPublishStillListens) {
  cluster.loss = 0;
  for (Node* node : cluster.add(12)) node->publishing = false;
  cluster.add(48);
  cluster.run(12.2);
  EXPECT_EQ(fewest(), 47);
}

TEST_F(LinkBudget, MessagesGrowAndVary) {
  cluster.add(70);
  cluster.run(6.2);
  cluster.report_spread = 30;
  cluster.run(8);
  EXPECT_GE(median(), 46);
  cluster.second_part_bytes = 70;
  cluster.run(12);
  EXPECT_GE(median(), 32);
}

TEST_F(LinkBudget, SmallAndUnequalBudgets) {
  for (Node* node : cluster.add(60)) node->kbit_s = std::array{30, 100, 300}[node->id % 3];
  cluster.run(40.2);
  EXPECT_GE(fewest(), 2);
}

TEST_F(LinkBudget, AllOnASmallBudget) {
  for (Node* node : cluster.add(60)) node->kbit_s = 30;
  cluster.run(40.2);
  EXPECT_GE(median(), 3);
}

TEST_F(LinkBudget, ABudgetThatShrinksHoldsTwoSecondsLater) {
  const std::vector<Node*> nodes = cluster.add(60);
  cluster.run(7);
  for (int i = 0; i < 20; ++i) nodes[i]->kbit_s = 100;
  held_from_second = cluster.second() + 2;
  cluster.run(0.2);
  for (int second = 0; second < 15; ++second) {
    cluster.run(1);
    EXPECT_GE(fewest(), 5) << second;
  }
  EXPECT_GE(fewest(), 12);
}

}  // namespace
}  // namespace canopy::link::testing
