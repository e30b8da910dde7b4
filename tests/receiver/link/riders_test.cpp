// Riders on the link: their cards, and the ledger that peers pass on.
#include <gtest/gtest.h>

#include <numeric>

#include "enrolled_network.h"
#include "support/expected_failure.h"

namespace canopy::link::testing {
namespace {

using Node = MockCluster::Node;

constexpr hal::LinkOffer kUnicast{};
constexpr hal::LinkOffer kListedGroups{.multicast = true};
constexpr hal::LinkOffer kBeacons{.multicast = true, .needs_discovery = true, .groups_are_public = true};

// The senders whose grids it has had in the last three whole seconds.
std::set<DeviceId> heard_by(MockCluster& cluster, DeviceId id) {
  std::set<DeviceId> senders;
  for (std::int64_t second = cluster.second() - 4; second < cluster.second() - 1; ++second)
    senders.merge(std::set(cluster.node(id).grids[second]));
  return senders;
}

std::size_t hearers_of(MockCluster& cluster, DeviceId id) {
  return std::ranges::count_if(cluster.running(),
                               [&](const Node* node) { return heard_by(cluster, node->id).contains(id); });
}

class Riders : public ::testing::TestWithParam<hal::LinkOffer> {
 protected:
  Riders() { cluster_.offer = GetParam(); }
  MockCluster cluster_{1};
};

std::string name_of(const ::testing::TestParamInfo<hal::LinkOffer>& link) {
  return std::array{"Unicast", "ListedGroups", "Beacons"}[link.index];
}

INSTANTIATE_TEST_SUITE_P(Links, Riders, ::testing::Values(kUnicast, kListedGroups, kBeacons), name_of);

TEST_P(Riders, PoolWithStrangersAndListedDevicesWithinTheBudget) {
  EnrolledNetwork network(cluster_, 5);
  cluster_.add(30);
  network.run(12);
  for (DeviceId id = 1; id <= 30; ++id) EXPECT_EQ(heard_by(cluster_, id).size(), 29U) << id;
  // Nobody has been told of the one, and the other has forgotten all cards.
  cluster_.add(1);
  cluster_.start(cluster_.node(20));
  network.run(9);
  for (const DeviceId id : {20, 31}) {
    EXPECT_EQ(heard_by(cluster_, id).size(), 30U) << id;
    EXPECT_EQ(hearers_of(cluster_, id), 30U) << id;
  }
  EXPECT_LE(cluster_.peak_load(), 1);
}

TEST_P(Riders, ARevocationSpreadsFromOneRiderAndTheRevokedReadsNothingNew) {
  EnrolledNetwork network(cluster_, 5);
  cluster_.add(30);
  network.run(10);
  ASSERT_EQ(heard_by(cluster_, 7).size(), 29U);
  network.give(9, network.revoke({2, 7}));
  network.run(10);
  EXPECT_EQ(network.up_to_date(), 28U);
  network.run(4);
  for (const DeviceId id : {2, 7}) {
    EXPECT_NE(network.held.at(id).key, network.latest.key);
    EXPECT_LE(heard_by(cluster_, id).size(), 1U) << "each may hear the other";
    EXPECT_LE(hearers_of(cluster_, id), 1U);
  }
  EXPECT_EQ(heard_by(cluster_, 1).size(), 27U);
  EXPECT_EQ(heard_by(cluster_, 30).size(), 27U);
  EXPECT_LE(cluster_.peak_load(), 1);
}

TEST_P(Riders, OpenARevokedRiderLearnsWhyItHasNoPeers) {
  EnrolledNetwork network(cluster_);
  cluster_.add(2);
  network.run(5);
  network.give(1, network.revoke({2}));
  network.run(15);
  canopy::testing::expect_failure("certified",
                                  [&] { EXPECT_FALSE(cluster_.node(2).link->counters().certified); });
}

TEST_P(Riders, ThoseThatAreFarBehindOrHaveNoLedgerCatchUp) {
  EnrolledNetwork network(cluster_, 5);
  network.held[1] = {};
  network.held[10] = network.latest;
  std::vector<DeviceId> ids(1000);
  std::iota(ids.begin(), ids.end(), 5000);
  network.held[11] = {network.revoke(ids).ledger};
  cluster_.add(12);
  network.run(30);
  EXPECT_EQ(network.up_to_date(), 12U);
  for (const DeviceId id : {1, 10, 11}) {
    EXPECT_EQ(heard_by(cluster_, id).size(), 11U) << id;
    EXPECT_EQ(hearers_of(cluster_, id), 11U) << id;
  }
  EXPECT_LE(cluster_.peak_load(), 1);
}

TEST_P(Riders, ALedgerThatHasGoneAnotherWayIsFetchedWhole) {
  EnrolledNetwork network(cluster_);
  LedgerDraft restored = network.draft;
  restored.revoke(std::array<DeviceId, 1>{500});
  const HeldLedger rival = restored.sign({&kKey, 1});
  for (const DeviceId id : {1, 2, 3}) network.held[id] = rival;
  network.revoke({600, 601});
  cluster_.add(8);
  network.run(15);
  EXPECT_EQ(network.up_to_date(), 5U);
  network.draft.merge(*rival.ledger);
  network.give(8, network.sign());
  network.run(20);
  EXPECT_EQ(network.up_to_date(), 8U);
  EXPECT_EQ(heard_by(cluster_, 1).size(), 7U);
}

TEST_P(Riders, ACardCountsUntilItExpiresOrItsDayIsCut) {
  using Network = EnrolledNetwork;
  Network network(cluster_);
  network.card_days = {{1, Network::kToday - Network::kValidDays - 1},
                       {2, Network::kToday - Network::kValidDays},
                       {3, Network::kToday - 1},
                       {4, Network::kToday - 2},
                       {5, Network::kToday - 2}};
  cluster_.add(6);
  network.run(10);
  EXPECT_EQ(heard_by(cluster_, 5), (std::set<DeviceId>{2, 3, 4, 6}));
  network.draft.cut(Network::kEnroller, Network::kToday - 1);
  network.give(4, network.sign());
  network.run(12);
  EXPECT_EQ(heard_by(cluster_, 5), (std::set<DeviceId>{2, 4}));
  for (const DeviceId id : {1, 3, 6}) EXPECT_NE(network.held.at(id).key, network.latest.key) << id;
}

TEST_P(Riders, ANoticeOfAStolenKeyStopsAllItsRidersUntilTheLedgerSaysWhichAreSound) {
  using Network = EnrolledNetwork;
  Network network(cluster_, 1);
  for (const DeviceId id : {2, 3, 4}) network.card_days[id] = Network::kToday - 1;
  cluster_.add(5);
  network.run(10);
  Keyring told = network.keyring_of(2);
  told[0].revoked = std::make_shared<const std::vector<DeviceId>>(1, Network::kEnroller);
  cluster_.node(2).link->set_keyring(with_ledger(told, 2, network.latest));
  network.run(25);
  EXPECT_EQ(heard_by(cluster_, 2), std::set<DeviceId>{1});
  EXPECT_FALSE(heard_by(cluster_, 5).contains(2));
  cluster_.node(1).link.reset();
  network.draft.cut(Network::kEnroller, Network::kToday);
  network.give(3, network.revoke({Network::kEnroller}));
  network.run(12);
  EXPECT_EQ(heard_by(cluster_, 2), (std::set<DeviceId>{3, 4}));
}

TEST_P(Riders, AFreshCardShowsADeviceWithoutTheTimeThatAnOldOneHasExpired) {
  EnrolledNetwork network(cluster_, 1);
  cluster_.has_signal_time = false;
  network.card_days[2] = EnrolledNetwork::kFirstDay;
  cluster_.add(3);
  network.run(15);
  EXPECT_EQ(heard_by(cluster_, 1), std::set<DeviceId>{3});
}

TEST_P(Riders, AWrongClockKeepsNoOneOut) {
  EnrolledNetwork network(cluster_);
  cluster_.has_signal_time = false;
  cluster_.add(6);
  cluster_.node(1).clock_error_s = 400.0 * kDayS;
  cluster_.node(2).clock_error_s = -400.0 * kDayS;
  network.run(15);
  for (DeviceId id = 1; id <= 6; ++id) EXPECT_EQ(heard_by(cluster_, id).size(), 5U) << id;
}

TEST_P(Riders, AGuestIsServedAndKeptUpToDateButIsNoNeighbour) {
  EnrolledNetwork network(cluster_, 2, 13);
  cluster_.lends_time = true;
  cluster_.add(13);
  Node& guest = cluster_.node(13);
  guest.role = Role::kGuest;
  guest.publishing = false;
  cluster_.start(guest);
  network.run(20);
  EXPECT_EQ(heard_by(cluster_, 13).size(), 12U);
  EXPECT_GT(guest.link->counters().passes, 11U);
  EXPECT_EQ(cluster_.node(5).link->sample(0).drawn.size(), 11U);
  network.give(1, network.revoke({700}));
  network.run(15);
  EXPECT_EQ(network.up_to_date(), 13U);
  EXPECT_EQ(heard_by(cluster_, 13).size(), 12U);
}

class Cards : public ::testing::Test {
 protected:
  // Whether device 1 takes a beacon from one with these keys.
  bool is_taken(DeviceId id, const Keyring& keyring) {
    const Bytes beacon = Sealer(id, keyring).seal(0, header_of(id), {});
    const std::optional<Sealed> sealed = reader_.unveil(beacon);
    return sealed && reader_.open(*sealed);
  }
  static Header header_of(DeviceId id) { return {id, 1, 1, kStartSecond, {}, Cast::kMulticast}; }

  MockCluster cluster_{1};
  EnrolledNetwork network_{cluster_, 2};
  Sealer reader_{1, network_.keyring_of(1)};
};

TEST_F(Cards, AnEnrolmentKeyGrantsOnlyItsOwnIdsOnItsOwnDays) {
  const Keyring sound = network_.keyring_of(10);
  const auto with_card = [&](DeviceId id, Day day, Day signers_day) {
    Keyring keyring = sound;
    keyring[0].card =
        sign_card(EnrolledNetwork::signer_of(signers_day), id, day, sound[0].identity.public_key());
    return keyring;
  };
  constexpr Day kToday = EnrolledNetwork::kToday;
  EXPECT_FALSE(is_taken(11, sound)) << "another id's card";
  EXPECT_FALSE(is_taken(2, with_card(2, kToday, kToday))) << "a listed id";
  EXPECT_FALSE(is_taken(1'000'001, with_card(1'000'001, kToday, kToday)));
  EXPECT_FALSE(is_taken(12, with_card(12, kToday - 1, kToday))) << "backdated";
  EXPECT_FALSE(is_taken(12, with_card(12, kToday + 50, kToday + 50))) << "after the key's end";
  EXPECT_TRUE(is_taken(12, with_card(12, kToday, kToday)));
  // A card that was overheard is of no use without its secret.
  Keyring copied = network_.keyring_of(13);
  copied[0].card = sound[0].card;
  EXPECT_FALSE(is_taken(10, copied));
  EXPECT_TRUE(is_taken(10, sound));
}

TEST_F(Cards, ACardIsVerifiedOnceAndShowsAnOutsiderNothing) {
  const Keyring keyring = network_.keyring_of(10);
  for (int beacons = 0; beacons < 5; ++beacons) ASSERT_TRUE(is_taken(10, keyring));
  EXPECT_EQ(reader_.public_key_operations(), 6U);
  Sealer rider(10, keyring);
  Header header = header_of(10);
  const Bytes first = rider.seal(0, header, {});
  ++header.counter;
  const Bytes second = rider.seal(0, header, {});
  ASSERT_EQ(first.size(), datagram_bytes(Cast::kMulticast, 10, kCardBytes));
  for (std::size_t at = 1; at + 6 <= first.size(); ++at)
    EXPECT_EQ(::memmem(second.data(), second.size(), &first[at], 6), nullptr) << at;
}

TEST_F(Cards, NoMessageIsSealedUnderAKeyThatTheRevokedMayHave) {
  Header header = header_of(10);
  header.terms.demand = 300;
  const Bytes body = encode_message({}, kStartSecond);
  const auto seals = [&](const Keyring& keyring) {
    return !Sealer(10, keyring).seal(0, header, body).empty();
  };
  Keyring keyring = network_.keyring_of(10);
  EXPECT_TRUE(seals(keyring));
  EXPECT_FALSE(seals(with_ledger(keyring, 10, {network_.latest.ledger})));
  EXPECT_FALSE(seals(with_ledger(keyring, 10, network_.latest, {{77, 0}})));
  keyring[0].revoked = std::make_shared<const std::vector<DeviceId>>(1, 77);
  EXPECT_FALSE(seals(with_ledger(keyring, 10, network_.latest)));
  EXPECT_TRUE(seals(with_ledger(keyring, 10, network_.revoke({77}))));
}

}  // namespace
}  // namespace canopy::link::testing
