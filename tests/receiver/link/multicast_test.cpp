// Who hears whom by multicast, and at what load.
#include "load_test.h"
#include "support/expected_failure.h"

namespace canopy::link::testing {
namespace {

using Node = MockCluster::Node;

class LinkMulticast : public LoadTest {
 protected:
  LinkMulticast() {
    cluster.offer.multicast = true;
    cluster.grid_bytes = 180;
  }
};

// Signatures are slow to check, so most of these use a third of the usual budget.
class ThinMulticast : public LinkMulticast {
 protected:
  ThinMulticast() { cluster.kbit_s = 100; }
  static constexpr int kPlaces = 24;
};

TEST_F(LinkMulticast, SixtyDevicesAllHearEachOtherInTheirFirstSecondWithOneDatagramEach) {
  cluster.loss = 0;
  cluster.add(60);
  cluster.run(1.2);
  for (int second = 0; second < 5; ++second) {
    EXPECT_EQ(fewest(), 59) << second;
    cluster.run(1);
  }
  EXPECT_EQ(cluster.node(1).link->counters().sent, 6);
  EXPECT_EQ(cluster.node(1).link->peers().size(), 59);
  EXPECT_EQ(cluster.node(1).link->rangings_per_second(), 8);
}

TEST_F(LinkMulticast, ACrowdWithoutTheTimeProvesItsMulticastsNewInItsThirdSecondWithNoUnicast) {
  cluster.has_signal_time = false;
  cluster.loss = 0;
  cluster.add(60);
  cluster.run(2.2);
  EXPECT_GE(median(), 50);
  cluster.run(1);
  EXPECT_EQ(fewest(), 59);
  for (int second = 3; second < 8; ++second) {
    cluster.run(1);
    EXPECT_EQ(fewest(), 59) << second;
  }
  EXPECT_EQ(cluster.node(1).link->counters().sent, 9);
}

TEST_F(ThinMulticast, ADeviceThatRestartsWithoutTheTimeHearsItsPeersInItsSecondSecond) {
  cluster.has_signal_time = false;
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(20);
  cluster.run(20);
  cluster.start(*nodes[0]);
  cluster.run(2.2);
  EXPECT_EQ(fewest(), 19);
}

TEST_F(ThinMulticast, CrashLoopsWithoutTheTimeHoldTheBudget) {
  cluster.has_signal_time = false;
  const std::vector<Node*> nodes = cluster.add(30);
  for (const double period_s : {0.4, 0.7, 1.0, 1.3, 2.0}) {
    for (int start = 0; start * period_s < 6; ++start) {
      for (Node* node : std::span(nodes).first(20)) cluster.start(*node);
      cluster.run(period_s);
    }
  }
  cluster.run(3.2);
  EXPECT_GE(median(), kPlaces - 7);
}

TEST_F(ThinMulticast, SixHundredNeighbours) {
  cluster.add(600);
  cluster.run(6.2);
  EXPECT_GE(fewest(), kPlaces - 4);
}

TEST_F(ThinMulticast, ACrowdCostsThoseAlreadyThereFewGrids) {
  cluster.add(30);
  cluster.run(6.2);
  for (int i = 0; i < 50; ++i) {
    cluster.add(2);
    cluster.run(0.1);
    EXPECT_GE(cluster.node(1).grids[cluster.second() - 2].size(), kPlaces - 7);
  }
  cluster.run(3);
  EXPECT_GE(fewest(), kPlaces - 7);
}

TEST_F(ThinMulticast, SilentGroupsGiveWayInAPartition) {
  const std::vector<Node*> nodes = cluster.add(60);
  cluster.run(4.2);
  for (int i = 0; i < 30; ++i) nodes[i]->side = 1;
  cluster.run(18);
  EXPECT_GE(median(), kPlaces - 4);
  for (Node* node : nodes) node->side = 0;
  cluster.run(3);
  EXPECT_GE(fewest(), kPlaces - 7);
}

TEST_F(ThinMulticast, MessagesThatGrowAllAtOnceUnderHeavyLossCostNoGridAndHoldTheBudget) {
  cluster.grid_bytes = 20;
  cluster.loss = 0.5;
  cluster.add(50);
  cluster.run(8.2);
  cluster.grid_bytes = 190;
  for (int second = 0; second < 8; ++second) {
    cluster.run(1);
    EXPECT_GE(median(), 8) << second;
  }
}

TEST_F(ThinMulticast, AMessageThatOutgrowsItsRateAtTheStartWaitsForReceiversToMakeRoom) {
  cluster.loss = 0;
  cluster.grid_bytes = 20;
  cluster.add(40);
  cluster.run(4.2);
  cluster.grid_bytes = 255;
  cluster.run(8);
  EXPECT_GE(fewest(), 20);
}

TEST_F(ThinMulticast, UnequalBudgetsAndLongerHeaders) {
  cluster.offer.header_bytes = hal::kIpv6UdpHeaderBytes;
  for (Node* node : cluster.add(45)) node->kbit_s = std::array{30, 100, 300}[node->id % 3];
  cluster.run(12.2);
  EXPECT_GE(fewest(), 4);
}

TEST_F(ThinMulticast, DevicesWithoutMulticastStillGetPeers) {
  const std::vector<Node*> nodes = cluster.add(36);
  cluster.offer.multicast = false;
  const std::vector<Node*> others = cluster.add(4);
  cluster.run(12.2);
  for (Node* node : others) EXPECT_GE(node->grids[10].size(), 10);
  for (Node* node : nodes) EXPECT_GE(node->grids[10].size(), 15);
}

TEST_F(ThinMulticast, TheLinkFollowsWhatIsOfferedWithoutRepeatingAGrid) {
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(10);
  cluster.run(4.2);
  for (Node* node : nodes) node->offered.multicast = false;
  cluster.run(2);
  EXPECT_EQ(fewest(), 9);
  for (Node* node : nodes) node->offered.multicast = true;
  for (int second = 0; second < 8; ++second) {
    cluster.run(1);
    EXPECT_EQ(fewest(), 9) << second;
  }
  const std::uint64_t sent = nodes[0]->link->counters().sent;
  cluster.run(3);
  EXPECT_EQ(nodes[0]->link->counters().sent, sent + 3);
}

TEST_F(ThinMulticast, FallsBackToUnicastWhereMulticastIsFiltered) {
  cluster.loss = 0;
  cluster.filters_multicast = true;
  cluster.add(10);
  cluster.run(7.2);
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(fewest(), 9) << second;
    cluster.run(1);
  }
  EXPECT_FALSE(cluster.node(1).link->counters().multicast);
}

TEST_F(LinkMulticast, AFullLinkReturnsToMulticastOnceThatIsPassedAgain) {
  cluster.loss = 0;
  cluster.kbit_s = 45;
  cluster.grid_bytes = 125;
  cluster.offer.needs_discovery = true;
  cluster.add(12);
  cluster.run(15.2);
  const int before = median();
  cluster.filters_multicast = true;
  cluster.run(8);
  cluster.filters_multicast = false;
  cluster.run(25);
  for (Node* node : cluster.running()) EXPECT_TRUE(node->link->counters().multicast) << node->id;
  EXPECT_GE(median(), before);
}

TEST_F(LinkMulticast, ListedNeighboursThatAreSwitchedOffEvictNoPeer) {
  cluster.loss = 0;
  for (Node* node : cluster.add(500)) {
    if (node->id > 12) node->link.reset();
  }
  cluster.run(150.2);
  for (Node* node : cluster.running()) {
    // The first pass through the list is over by then. An eviction lasts for seconds.
    for (int second = 55; second < 150; ++second) {
      std::set<DeviceId> heard = node->grids[second];
      heard.insert(node->grids[second - 1].begin(), node->grids[second - 1].end());
      ASSERT_EQ(heard.size(), 11) << node->id << " at " << second;
    }
  }
}

TEST_F(LinkMulticast, ADozenOnAListOf500FindEachOtherByBeaconsAndLoseNoOneWhileTheyTryTheRest) {
  cluster.loss = 0;
  cluster.offer.needs_discovery = true;
  for (Node* node : cluster.add(500)) {
    node->listed = true;
    if (node->id > 12) node->link.reset();
  }
  cluster.run(7.2);
  for (int second = 7; second < 50; ++second, cluster.run(1)) ASSERT_EQ(fewest(), 11) << second;
}

TEST_F(LinkMulticast, OpenADozenOnAListOf500FindEachOtherSoonWithoutBeacons) {
  cluster.loss = 0;
  for (Node* node : cluster.add(500)) {
    if (node->id > 12) node->link.reset();
  }
  cluster.run(15.2);
  canopy::testing::expect_failure("fewest", [&] { EXPECT_EQ(fewest(), 11); });
}

TEST_F(LinkMulticast, NeighboursWithOnePartnerCostNoPeerThoughHundredsOnTheListAreOff) {
  cluster.loss = 0;
  cluster.offer.multicast = false;
  cluster.add(1);
  cluster.offer.multicast = cluster.offer.needs_discovery = true;
  for (Node* node : cluster.add(507)) {
    node->listed = true;
    if (node->id > 8) node->link.reset();
  }
  cluster.run(25.2);
  ASSERT_GE(fewest(), 6);
  // These three then state one partner each, as a new process may.
  for (const DeviceId id : {2, 3, 4}) cluster.node(id).link->limit_places(1);
  for (int second = 0; second < 10; ++second) {
    cluster.run(1);
    for (DeviceId id = 5; id <= 8; ++id)
      ASSERT_GE(cluster.node(id).grids[cluster.second() - 1].size(), 6) << second;
  }
}

TEST_F(LinkMulticast, ListedPeersThatOnlyUnicastReachesAreUsedBesideThoseThatMulticast) {
  cluster.loss = 0;
  for (Node* node : cluster.add(12)) node->access_point = static_cast<int>(node->id % 2);
  cluster.run(30.2);
  EXPECT_EQ(fewest(), 11);
}

TEST_F(ThinMulticast, OpenListedPeersThatOnlyUnicastReachesAreUsedOnAFullLink) {
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(34);
  for (Node* node : std::span(nodes).last(3)) node->access_point = 1;
  cluster.run(30.2);
  const std::set<DeviceId>& senders = nodes[0]->grids[cluster.second() - 1];
  const auto beyond = std::ranges::count_if(senders, [](DeviceId id) { return id > 31; });
  canopy::testing::expect_failure("beyond", [&] { EXPECT_GT(beyond, 0); });
}

TEST_F(LinkMulticast, PeersThatMoveBeyondMulticastAreUsedByUnicast) {
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(12);
  cluster.run(5);
  for (Node* node : nodes) node->access_point = static_cast<int>(node->id % 2);
  cluster.run(40.2);
  EXPECT_EQ(fewest(), 11);
  for (Node* node : nodes) node->access_point = 0;
  cluster.run(8);
  const std::uint64_t sent = nodes[0]->link->counters().sent;
  cluster.run(3);
  EXPECT_EQ(fewest(), 11);
  EXPECT_EQ(nodes[0]->link->counters().sent, sent + 3);
}

TEST_F(LinkMulticast, ANearlyFullLinkHasItsPeersBackSoonAfterALongPartition) {
  cluster.kbit_s = 100;
  const std::vector<Node*> nodes = cluster.add(26);
  cluster.run(8.2);
  const int before = median();
  for (Node* node : nodes) node->side = static_cast<int>(node->id % 2);
  cluster.run(25);
  for (Node* node : nodes) node->side = 0;
  cluster.run(10);
  EXPECT_GE(median(), before - 1);
}

TEST_F(LinkMulticast, ListedPeersThatAreSwitchedOnLateKeepNoLinkByUnicast) {
  cluster.loss = 0;
  const std::vector<Node*> nodes = cluster.add(20);
  for (Node* node : std::span(nodes).last(10)) node->link.reset();
  cluster.run(20);
  for (Node* node : std::span(nodes).last(10)) cluster.start(*node);
  cluster.run(8.2);
  const std::uint64_t sent = nodes[0]->link->counters().sent;
  cluster.run(3);
  EXPECT_EQ(fewest(), 19);
  EXPECT_EQ(nodes[0]->link->counters().sent, sent + 3);
}

TEST_F(LinkMulticast, ALooseLimitOnTheAssistancesTimeCostsNoMessage) {
  cluster.loss = 0;
  cluster.time_limit_s = 0.2;
  cluster.add(6);
  cluster.run(3.2);
  for (int second = 0; second < 20; ++second, cluster.run(1)) EXPECT_EQ(fewest(), 5) << second;
}

TEST_F(ThinMulticast, ADeviceBetweenGroupsLeavesRoomForAllTheirRanging) {
  cluster.add(1, 0, 0);
  for (int gate = 0; gate < 5; ++gate) {
    const double angle = 2 * kPi * gate / 5;
    for (Node* node : cluster.add(6)) node->place = 280 * Vec2(std::cos(angle), std::sin(angle));
  }
  cluster.run(30.2);
  EXPECT_GE(cluster.node(1).grids[cluster.second() - 1].size(), 15);
}

TEST_F(LinkMulticast, DevicesFindEachOtherWithoutAListAndForgetThoseThatLeave) {
  cluster.loss = 0;
  cluster.offer.needs_discovery = true;
  const std::vector<Node*> nodes = cluster.add(12);
  cluster.run(4.2);
  EXPECT_EQ(fewest(), 11);
  EXPECT_EQ(nodes[0]->link->take_neighbours().value_or(std::vector<DeviceId>()).size(), 11);
  nodes[5]->link.reset();
  cluster.run(8);
  EXPECT_EQ(nodes[0]->link->take_neighbours().value_or(std::vector<DeviceId>()).size(), 10);
}

TEST_F(ThinMulticast, ACrowdThatStartsAtOnceWithoutAListHoldsTheBudget) {
  cluster.offer.needs_discovery = true;
  cluster.add(300);
  cluster.run(7.2);
  EXPECT_GE(median(), kPlaces - 6);
}

// Their beacons go to the same cells, and cannot be read or counted.
TEST(AnotherNetwork, OpenItsBeaconsStayWithinTheBudget) {
  MockCluster cluster(0);
  cluster.offer = {.multicast = true, .needs_discovery = true};
  cluster.keyring_of = [](DeviceId id) {
    return id <= 12 ? certified(id) : shared_keyring(NetworkKey{9}, id);
  };
  cluster.kbit_s = 100;
  const std::vector<Node*> own = cluster.add(12);
  for (Node* node : cluster.add(250)) node->publishing = false;
  cluster.run(8);
  double load = 0;
  for (const Node* node : own) {
    double bytes = 0;
    for (int second = 3; second < 8; ++second) bytes += node->load_bytes.at(second);
    load = std::max(load, bytes / (5 * 125 * node->kbit_s));
  }
  canopy::testing::expect_failure("(load) <= (1.0)", [&] { EXPECT_LE(load, 1.0); });
}

TEST_F(LinkMulticast, OnASharedChannelWithoutMulticastADeviceKeepsFewPeers) {
  cluster.offer = {.air_mbit_s = 6};
  cluster.add(60);
  cluster.run(10.2);
  for (Node* node : cluster.running()) EXPECT_LE(node->link->peers().size(), 9);
  EXPECT_GE(median(), 7);
}

}  // namespace
}  // namespace canopy::link::testing
