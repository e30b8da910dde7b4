// Whether the peers that a device hears are a fair sample, and what it learns of the other neighbours.
#include "load_test.h"
#include "support/expected_failure.h"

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
class WitnessesAmongTheDeaf : public LinkSample, public ::testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  // Starts a crowd in which one device and the witnesses have signal. None of those is drawn as its peer.
  Node& start() {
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
    return strong;
  }
};

TEST_P(WitnessesAmongTheDeaf, AreAllowedForThoughNoneIsAPeer) {
  const Node& strong = start();
  for (int second = 0; second < 14; ++second) {
    cluster.run(1);
    EXPECT_GE(sample_of(strong).left_out, 10) << second;
  }
}

// A neighbour that says it has no signal may be a witness all the same.
TEST_P(WitnessesAmongTheDeaf, OpenAreCountedWithinTheFirstInquiryThoughNoneIsAPeer) {
  const Node& strong = start();
  cluster.run(14);
  const int witnesses = std::get<1>(GetParam());
  canopy::testing::expect_failure(
      "left_out", [&] { EXPECT_NEAR(sample_of(strong).left_out, witnesses, 0.3 * witnesses); });
}

INSTANTIATE_TEST_SUITE_P(Links, WitnessesAmongTheDeaf,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(0, 10)));

TEST_F(LinkSample, NeighboursThatAFullLinkDoesNotHearAreLeftOut) {
  cluster.kbit_s = 50;
  cluster.run(0.2);
  for (const bool multicast : {false, true}) {
    cluster.offer = {.multicast = multicast};
    Node& node = *cluster.add(60, multicast ? 5000 : 0).front();
    cluster.run(10);
    EXPECT_NEAR(sample_of(node).left_out, 59 - heard_by(node).size(), 3);
  }
}

// The chance that a device hears none of ten witnesses that stay for 4 s at a loss of 60%. Their links
// lose datagrams independently.
double chance_to_miss_ten(double witness_kbit_s, bool by_beacons, double own_kbit_s = 300) {
  constexpr int kStays = 40;
  double unheard = 0;
  for (int stay = 0; stay < kStays; ++stay) {
    MockCluster cluster(stay);
    cluster.loss = 0.6;
    cluster.offer = {.multicast = by_beacons, .needs_discovery = by_beacons};
    cluster.kbit_s = own_kbit_s;
    Node& device = *cluster.add(1).front();
    cluster.kbit_s = witness_kbit_s;
    cluster.add(10);
    device.side = 1;
    cluster.run(6 + 0.1 * stay);
    device.side = 0;
    cluster.run(4);
    device.side = 1;
    cluster.run(0.5);
    std::set<DeviceId> heard;
    for (const Voice& voice : device.link->sample(cluster.time_of(device).local).voices)
      heard.insert(voice.from);
    unheard += (1 - static_cast<double>(heard.size()) / 10) / kStays;
  }
  return std::pow(unheard, 10);
}

// Neighbours that are switched off give the same silence, which is why the census cannot take it for
// evidence.
TEST(BriefWitnesses, OnThinLinksGoUnheardWithMoreThanTheRiskOfAFix) {
  EXPECT_GT(chance_to_miss_ten(30, false), 1e-7);
}

// With no list, a device that missed them would have the inputs of one that is alone.
TEST(BriefWitnesses, ByBeaconsAreMissedWithLessThanTheRiskOfAFix) {
  EXPECT_LE(chance_to_miss_ten(30, true), 1e-7);
}

// It can afford to call only a few cells, to which most of their beacons go. The census allows for that.
TEST(BriefWitnesses, ByBeaconsAreMissedMoreOftenOnlyByADeviceOnAThinLink) {
  EXPECT_LE(chance_to_miss_ten(30, true, kWatchfulKbitS), 1e-7);
  const double chance = chance_to_miss_ten(30, true, 30);
  EXPECT_GT(chance, 1e-7);
  EXPECT_LE(chance, 1e-2);
}

// What a device on a thin link has had after such a stay, or after the same time alone.
struct Stay {
  bool has_datagram = false;
  Sample sample;
};

Stay stay_on_thin_links(int seed, bool is_alone) {
  MockCluster cluster(seed);
  cluster.loss = 0.6;
  cluster.offer = {.multicast = true, .needs_discovery = true};
  cluster.kbit_s = 30;
  Node& device = *cluster.add(1).front();
  if (!is_alone) cluster.add(10);
  device.side = 1;
  cluster.run(8);
  cluster.loss = 0.9;  // each outcome of which a loss of 60% has too, but more rarely
  Stay stay;
  for (int tick = 0; tick < 45; ++tick) {
    device.side = tick < 40 ? 0 : 1;
    cluster.run(0.1);
    stay.has_datagram = stay.has_datagram || !device.arriving.empty();
  }
  stay.sample = device.link->sample(cluster.time_of(device).local);
  return stay;
}

// So a device that is alone on a thin link must allow for them too.
TEST(BriefWitnesses, ThatGoUnheardLeaveTheInputsOfADeviceThatIsAlone) {
  int unheard = 0;
  for (int seed = 0; seed < 60; ++seed) {
    const Stay passed = stay_on_thin_links(seed, false);
    if (!passed.sample.voices.empty()) continue;
    EXPECT_FALSE(passed.has_datagram);
    const auto inputs = [](const Sample& sample) {
      return std::tuple(sample.drawn, sample.has_stranger, sample.list_is_late, sample.yet_to_find);
    };
    EXPECT_EQ(inputs(passed.sample), inputs(stay_on_thin_links(seed, true).sample));
    ++unheard;
  }
  EXPECT_GT(unheard, 0);
}

TEST(CutOffCrowd, KeepsTheBudgetOfANeighbourWithAThinnerLink) {
  MockCluster cluster(0);
  for (Node* node : cluster.add(30)) node->side = static_cast<int>(node->id);
  cluster.kbit_s = 10;
  cluster.add(1);
  cluster.run(15);
  EXPECT_LE(cluster.peak_load(5), 1.0);
}

double load_at_the_start(double thin_kbit_s) {
  MockCluster cluster(0);
  cluster.add(39);
  cluster.kbit_s = thin_kbit_s;
  cluster.add(1);
  cluster.run(10);
  return cluster.peak_load();
}

TEST(StartingCrowd, KeepsTheBudgetOfANeighbourWithAThinnerLink) { EXPECT_LE(load_at_the_start(10), 1.0); }

// Its neighbours have never heard it, and two greetings from each are more than its whole budget.
TEST(StartingCrowd, OpenKeepsTheBudgetOfANeighbourWithAVeryThinLink) {
  const double load = load_at_the_start(5);
  EXPECT_LE(load, 1.7);
  canopy::testing::expect_failure("(load) <= (1.0)", [&] { EXPECT_LE(load, 1.0); });
}

double load_after_a_cut(double thin_kbit_s) {
  MockCluster cluster(0);
  const std::vector<Node*> nodes = cluster.add(60);
  cluster.run(5);
  for (Node* node : nodes) {
    node->side = static_cast<int>(node->id);
    if (node->id % 5 == 0) node->kbit_s = thin_kbit_s;
  }
  cluster.run(10);
  for (Node* node : nodes) node->side = 0;
  cluster.run(15);
  return cluster.peak_load(14);
}

TEST(HealingCrowd, KeepsTheBudgetOfNeighboursWithThinnerLinks) { EXPECT_LE(load_after_a_cut(20), 1.0); }

// Their budgets fell during the cut, so no neighbour can know of them.
TEST(HealingCrowd, OpenKeepsTheBudgetOfNeighboursWithVeryThinLinks) {
  const double load = load_after_a_cut(10);
  EXPECT_LE(load, 1.2);
  canopy::testing::expect_failure("(load) <= (1.0)", [&] { EXPECT_LE(load, 1.0); });
}

TEST_F(LinkSample, ACrowdThatIsCutOffKeepsItsBudget) {
  for (Node* node : cluster.add(55)) {
    node->side = static_cast<int>(node->id);
  }
  cluster.run(12);
  EXPECT_EQ(sample_of(cluster.node(1)).left_out, 0);
}

TEST_F(LinkSample, SilenceSaysNothingIfTheLinkHasFewerPlacesThanNeighbours) {
  cluster.kbit_s = 130;
  const std::vector<Node*> nodes = cluster.add(60);
  for (Node* node : std::span(nodes).subspan(1)) node->link.reset();
  cluster.run(10);
  EXPECT_EQ(sample_of(*nodes[0]).left_out, 59);
}

TEST_F(LinkSample, TenOfAListOf500FindEachOtherWithin40Seconds) {
  const std::vector<Node*> nodes = cluster.add(500);
  for (Node* node : std::span(nodes).subspan(10)) node->link.reset();
  cluster.loss = 0;
  cluster.run(40.2);
  EXPECT_EQ(fewest(), 9);
}

TEST_F(LinkSample, ASmallGroupKnowsThatItsListIsLateUntilBeaconsHaveBroughtAllOfACrowd) {
  cluster.offer = {.multicast = true, .needs_discovery = true};
  cluster.kbit_s = 30;
  Node& lone = *cluster.add(1).front();
  cluster.run(12);
  EXPECT_FALSE(sample_of(lone).list_is_late);
  cluster.add(10);
  cluster.run(3);
  std::size_t known = 0;
  for (int second = 0; second < 15; ++second, cluster.run(1)) {
    if (const auto neighbours = lone.link->take_neighbours()) known = neighbours->size();
    EXPECT_TRUE(sample_of(lone).list_is_late || known == 10) << second;
  }
  EXPECT_EQ(known, 10);
}

TEST_F(LinkSample, ANewcomerAllowsForTheCrowdThatBeaconsHaveYetToBring) {
  cluster.offer = {.multicast = true, .needs_discovery = true};
  cluster.kbit_s = 100;
  cluster.add(40);
  cluster.run(6);
  Node& newcomer = *cluster.add(1).front();
  std::size_t known = 0;
  for (int second = 0; second < 22; ++second) {
    cluster.run(1);
    if (const auto neighbours = newcomer.link->take_neighbours()) known = neighbours->size();
    EXPECT_GE(known + sample_of(newcomer).yet_to_find, 40) << second << " s, " << known;
  }
  EXPECT_EQ(known, 40);
  const std::size_t wrong = (known + sample_of(newcomer).yet_to_find) / 5;
  EXPECT_LE(wrong, 20);
  // After a minute, the margin adds at most two wrong peers.
  cluster.run(44);
  EXPECT_LE((known + sample_of(newcomer).yet_to_find) / 5, 40 / 5 + 2);
  canopy::testing::expect_failure("wrong", [&] { EXPECT_EQ(wrong, 40 / 5); });
}

TEST_F(LinkSample, AClockThatIsWrongByAnyAmountKeepsNoOneOutOfAListOfBeacons) {
  cluster.offer = {.multicast = true, .needs_discovery = true};
  cluster.has_signal_time = false;
  cluster.loss = 0;
  cluster.run(0.2);
  double east_m = 0;
  for (const double error_s : {0.6, 2.0, -2.0, 30.0, -3600.0}) {
    const std::vector<Node*> nodes = cluster.add(5, east_m += 5000);
    nodes.front()->clock_error_s = error_s;
    cluster.run(9);
    for (Node* node : nodes) EXPECT_EQ(heard_by(*node).size(), 4) << error_s;
  }
}

TEST_F(LinkSample, StampsDateEarlierDatagramsOnlyIfBothClocksWereRight) {
  cluster.has_signal_time = false;
  const std::vector<Node*> nodes = cluster.add(3);
  nodes[2]->clock_error_s = 0.2;
  cluster.run(4);
  EXPECT_TRUE(std::ranges::none_of(sample_of(*nodes[0]).voices, &Voice::dates_earlier));
  cluster.has_signal_time = true;
  nodes[2]->clock_error_s = 0;
  cluster.run(4);
  for (Node* node : nodes) {
    std::set<DeviceId> dated;
    for (const Voice& voice : sample_of(*node).voices) {
      if (voice.dates_earlier) dated.insert(voice.from);
    }
    EXPECT_EQ(dated, node->id == 3 ? std::set<DeviceId>{} : std::set<DeviceId>{3 - node->id});
  }
}

}  // namespace
}  // namespace canopy::link::testing
