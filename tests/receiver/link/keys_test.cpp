// The member list, and revocations and rolls among running devices.
#include <gtest/gtest.h>
#include <sodium.h>

#include "lone_link.h"
#include "mock_cluster.h"
#include "support/expected_failure.h"

namespace canopy::link::testing {
namespace {

Bytes sign(const Membership& membership) {
  return sign_member_list(membership, std::array{kKey, NetworkKey{4}});
}

Bytes told_by(DeviceId teller, ByteView notice) {
  const PublicKey issuer = issuer_of(kKey).public_key();
  return write_telling({veil_id(teller, issuer, 0), false, veil(notice, issuer)});
}

TEST(MemberList, EveryChangedByteAndEveryCutIsRefused) {
  Membership membership = membership_of(3);
  membership.revoked = {9};
  membership.generations.push_back({1, 5, issuer_of(NetworkKey{4}).public_key()});
  const Bytes list = sign(membership);
  EXPECT_EQ(MemberList(list).membership().revoked, membership.revoked);
  for (std::size_t k = 0; k < list.size(); ++k) {
    Bytes changed = list;
    changed[k] ^= 1U << k % 8;
    EXPECT_THROW(MemberList{changed}, InputError) << k;
    EXPECT_THROW(MemberList(ByteView(list).first(k)), InputError) << k;
  }
}

TEST(MemberList, GivesKeysOnlyToListedDevicesOfItsOwnOperator) {
  const MemberList list(sign(membership_of(3)));
  const Keyring keyring = list.keyring(std::array{device_key(2)});
  ASSERT_EQ(keyring.size(), 1);
  EXPECT_EQ(keyring[0].group_key, group_key(kKey, 0));
  EXPECT_EQ(keyring[0].public_key_of(2), keyring[0].identity.public_key());
  EXPECT_FALSE(keyring[0].public_key_of(4));
  EXPECT_TRUE(list.keyring(std::array{device_key(4)}).empty());
  EXPECT_TRUE(list.keyring(std::array{device_key(2, NetworkKey{9})}).empty());
  DeviceKey renamed = device_key(2);
  renamed.id = 3;
  EXPECT_THROW(list.keyring(std::array{renamed}), InputError);
}

TEST(MemberList, PassesOverALaterReleasesSectionUnlessItIsVital) {
  const auto with_section = [](std::uint16_t type) {
    Bytes list = sign(membership_of(3));
    list.resize(list.size() - sizeof(Signature));
    ByteWriter out(list);
    out.put(type);
    out.put(std::uint32_t{1});
    out.put(std::uint8_t{7});
    std::array<std::uint8_t, crypto_generichash_BYTES_MAX> hash;
    crypto_generichash(hash.data(), hash.size(), list.data(), list.size(), nullptr, 0);
    out.put_bytes(issuer_of(kKey).sign(hash));
    return list;
  };
  const MemberList list(with_section(0x7FFF));
  EXPECT_TRUE(list.has_unknown_sections());
  EXPECT_TRUE(list.keyring(std::array{device_key(2)}).at(0).public_key_of(3));
  EXPECT_FALSE(MemberList(sign(membership_of(3))).has_unknown_sections());
  EXPECT_THROW(MemberList{with_section(0x8000)}, InputError);
}

TEST(MemberList, ALostGenerationGivesNoKeysAndNoSignature) {
  Membership membership = membership_of(3);
  const PublicKey lost = issuer_of(NetworkKey{9}).public_key();
  membership.generations = {{5, 0, lost, true}, {6, 100, issuer_of(NetworkKey{4}).public_key()}};
  const MemberList list(sign(membership));
  EXPECT_FALSE(list.is_issued_by(lost));
  const Keyring keyring =
      list.keyring(std::array{device_key(2, NetworkKey{9}), device_key(2, NetworkKey{4})});
  ASSERT_EQ(keyring.size(), 1);
  EXPECT_EQ(keyring[0].number, 6);
}

TEST(MemberList, EachRevocationGivesAMessageKeyThatNoOtherListHas) {
  const auto sealer_of = [](DeviceId id, const std::vector<DeviceId>& revoked) {
    Membership membership = membership_of(4);
    for (const DeviceId gone : revoked) std::erase(membership.members, gone);
    membership.revoked = revoked;
    return Sealer(id, MemberList(sign(membership)).keyring(std::array{device_key(id)}));
  };
  const Header header{1, 7, 1, kStartSecond, {.demand = 300}, Cast::kMulticast};
  const Bytes body = encode_message({.report = {1, 2, 3}}, kStartSecond);
  const auto reads = [&](Sealer reader, const std::vector<DeviceId>& revoked) {
    const Bytes datagram = sealer_of(1, revoked).seal(0, header, body);
    const std::optional<Opened> opened = reader.read(1, datagram);
    return opened && opened->message && opened->message->report == Bytes{1, 2, 3};
  };
  EXPECT_TRUE(reads(sealer_of(2, {3, 4}), {3, 4}));
  EXPECT_TRUE(reads(sealer_of(2, {3, 4}), {}));
  EXPECT_FALSE(reads(sealer_of(4, {}), {4}));
  EXPECT_FALSE(reads(sealer_of(4, {3}), {4}));
  EXPECT_FALSE(reads(sealer_of(4, {3}), {3, 4}));
}

TEST(MemberList, OpenARevokedDeviceCannotTellWhoIsNear) {
  Membership membership = membership_of(3);
  membership.revoked = {4};
  const Bytes beacon = Sealer(1, MemberList(sign(membership)).keyring(std::array{device_key(1)}))
                           .seal(0, {1, 7, 1, kStartSecond, {}, Cast::kMulticast}, {});
  canopy::testing::expect_failure("it reads the sender", [&] {
    EXPECT_FALSE(Sealer(4, certified(4)).unveil(beacon)) << "it reads the sender";
  });
}

TEST_F(LoneLink, AGuestWithALaterListThanAHostsAsksForUnicastsButAForgeryDoesNotMakeIt) {
  const auto keys_of = [](DeviceId id, const std::vector<DeviceId>& revoked) {
    Membership membership = membership_of(3);
    membership.roles[kSelf] = Role::kGuest;
    membership.revoked = revoked;
    return MemberList(sign(membership)).keyring(std::array{device_key(id)});
  };
  multicast = true;
  cast = Cast::kMulticast;
  const auto from = [&](DeviceId host, const std::vector<DeviceId>& revoked) {
    const Header header = header_of(host);
    return Sealer(host, keys_of(host, revoked)).seal(0, header, encode_message(message, header.second));
  };
  for (const bool has_list : {true, false}) {
    link = std::make_unique<PeerLink>(kSelf, keys_of(kSelf, {8, 9}), entropy(), *this, Role::kGuest);
    link->set_budget(300);
    link->set_neighbours(std::vector<DeviceId>{2, 3});
    for (int second = 0; second < 6; ++second) {
      wait(1);
      deliver({from(2, {8, 9}), has_list ? from(3, {8, 9}) : from(3, {8}), from(3, {8})});
    }
    EXPECT_EQ(link->counters().multicast, has_list);
  }
}

class LinkKeys : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr DeviceId kDevices = 12;

  LinkKeys() {
    cluster.loss = 0;
    cluster.offer.multicast = GetParam();
  }
  // The list reaches one device after another, over more than a second.
  void hand_out(const Membership& membership, DeviceId first = 1) {
    const MemberList list(sign(membership));
    for (DeviceId id = first; id <= kDevices; ++id) {
      cluster.node(id).link->set_keyring(
          list.keyring(std::array{device_key(id), device_key(id, NetworkKey{4})}));
      cluster.run(0.1);
    }
  }
  // Among the devices from `first` on, every grid since the start has reached every other.
  void expect_no_grid_lost(DeviceId first) {
    for (DeviceId id = first; id <= kDevices; ++id) {
      for (std::int64_t second = 2; second < cluster.second() - 1; ++second) {
        const std::set<DeviceId>& senders = cluster.node(id).grids[second];
        EXPECT_EQ(std::distance(senders.lower_bound(first), senders.end()), kDevices - first)
            << id << " " << second;
      }
    }
  }
  void expect_first_cut_off(std::int64_t second) {
    EXPECT_TRUE(cluster.node(1).grids[second].empty());
    for (DeviceId id = 2; id <= kDevices; ++id)
      EXPECT_FALSE(cluster.node(id).grids[second].contains(1)) << id;
  }

  MockCluster cluster{1};
};

TEST_P(LinkKeys, ARevokedDeviceIsNoLongerHeardAndTheOthersLoseNothing) {
  cluster.add(kDevices);
  cluster.run(3);
  Membership membership = membership_of(kDevices);
  membership.members.erase(membership.members.begin());
  hand_out(membership, 2);
  cluster.run(3);
  for (DeviceId id = 2; id <= kDevices; ++id) {
    EXPECT_FALSE(cluster.node(id).grids[4].contains(1));
    EXPECT_GT(cluster.node(id).link->counters().uncertified, 0);
  }
  membership.generations.push_back({1, kStartSecond + 10, membership.generations[0].issuer});
  hand_out(membership, 2);
  cluster.run(5);
  expect_first_cut_off(11);
  expect_no_grid_lost(2);
}

TEST_P(LinkKeys, ARollToANewOperatorsKeyLosesNothingThoughClocksDiffer) {
  for (MockCluster::Node* node : cluster.add(kDevices)) node->clock_error_s = node->id % 4;
  cluster.run(3);
  Membership membership = membership_of(kDevices);
  membership.generations.push_back({1, kStartSecond + 9, issuer_of(NetworkKey{4}).public_key()});
  hand_out(membership);
  cluster.run(9);
  expect_no_grid_lost(1);
}

TEST_P(LinkKeys, OldKeysStopWorkingSoonAfterARollWhateverTheirStamps) {
  cluster.add(kDevices).front()->clock_error_s = -1000;
  cluster.run(3);
  Membership membership = membership_of(kDevices);
  membership.generations.push_back({1, kStartSecond - 700, membership.generations[0].issuer});
  hand_out(membership, 2);
  cluster.run(8);
  expect_first_cut_off(10);
}

// Device 1 has no list with the roll, or one from before a revocation gave the roll other keys.
TEST_P(LinkKeys, ADeviceWithALateListKeepsItsPeersForTenMinutes) {
  for (const bool knows_of_roll : {false, true}) {
    cluster = MockCluster(1);
    cluster.loss = 0;
    cluster.offer.multicast = GetParam();
    cluster.keyring_of = [&](DeviceId id) {
      Membership membership = membership_of(kDevices);
      if (id > 1 || knows_of_roll)
        membership.generations.push_back(
            {id > 1 ? 2U : 1U, kStartSecond - 580, membership.generations[0].issuer});
      return MemberList(sign(membership)).keyring(std::array{device_key(id)});
    };
    cluster.add(kDevices);
    cluster.run(30);
    for (std::int64_t second = 8; second < 20; ++second) {
      EXPECT_EQ(cluster.node(1).grids[second].size(), kDevices - 1) << second << " " << knows_of_roll;
      EXPECT_TRUE(cluster.node(2).grids[second].contains(1)) << second << " " << knows_of_roll;
    }
    expect_first_cut_off(25);
    expect_no_grid_lost(2);
  }
}

TEST_P(LinkKeys, AClockFromBeforeTheRollKeepsNoOneOutWhoHasTheKeys) {
  Membership membership = membership_of(kDevices);
  membership.generations.push_back({1, kStartSecond - 660, membership.generations[0].issuer});
  const MemberList list(sign(membership));
  cluster.keyring_of = [&](DeviceId id) { return list.keyring(std::array{device_key(id)}); };
  cluster.add(kDevices).front()->clock_error_s = -900;
  cluster.run(10);
  EXPECT_GT(cluster.node(1).link->counters().accepted, 3 * (kDevices - 1));
  // Its peers' grids give it the time, and it then pools both ways.
  cluster.node(1).clock_error_s = 0;
  cluster.run(12);
  for (std::int64_t second = 17; second < 20; ++second) {
    EXPECT_EQ(cluster.node(1).grids[second].size(), kDevices - 1) << second;
    for (DeviceId id = 2; id <= kDevices; ++id) EXPECT_TRUE(cluster.node(id).grids[second].contains(1)) << id;
  }
}

TEST_P(LinkKeys, AReplacedOperatorsKeyEndsEvenForDevicesWithoutTheirNewKeyFile) {
  Membership membership = membership_of(kDevices);
  membership.generations.push_back({1, kStartSecond - 590, issuer_of(NetworkKey{4}).public_key()});
  const MemberList list(sign(membership));
  cluster.keyring_of = [&](DeviceId id) {
    return id == 1 ? shared_keyring(kKey, id) : list.keyring(std::array{device_key(id)});
  };
  cluster.add(kDevices);
  cluster.run(18);
  EXPECT_TRUE(cluster.node(2).grids[8].contains(1));
  expect_first_cut_off(15);
}

// The devices have a third generation, from a list that knows nothing of the second.
TEST_P(LinkKeys, ThreeGenerationsFollowOneAnotherWithoutLoss) {
  Membership two = membership_of(kDevices);
  two.generations.push_back({1, kStartSecond + 6, two.generations[0].issuer});
  Membership third = membership_of(kDevices);
  third.generations = {{2, kStartSecond + 12, two.generations[0].issuer}};
  cluster.keyring_of = [&](DeviceId id) {
    Keyring keyring = MemberList(sign(two)).keyring(std::array{device_key(id)});
    keyring.back().until_second = kStartSecond + 12;
    keyring.push_back(MemberList(sign(third)).keyring(std::array{device_key(id)}).at(0));
    return keyring;
  };
  cluster.add(kDevices);
  cluster.run(18);
  expect_no_grid_lost(1);
}

// Device 1 has only the keys of the next roll, and the last one was a minute ago.
TEST(Generations, APeerThatStartsEarlyOnTheThirdGenerationIsAnswered) {
  Membership two = membership_of(3);
  two.generations.push_back({1, kStartSecond - 60, two.generations[0].issuer});
  Membership third = membership_of(3);
  third.generations = {{2, kStartSecond + 86400, two.generations[0].issuer}};
  MockCluster cluster(1);
  cluster.loss = 0;
  cluster.keyring_of = [&](DeviceId id) {
    Keyring keyring = MemberList(sign(two)).keyring(std::array{device_key(id)});
    keyring.back().until_second = third.generations[0].from_second;
    if (id == 1) keyring.clear();
    keyring.push_back(MemberList(sign(third)).keyring(std::array{device_key(id)}).at(0));
    return keyring;
  };
  cluster.add(3);
  cluster.run(12);
  for (DeviceId id = 1; id <= 3; ++id) EXPECT_EQ(cluster.node(id).grids[9].size(), 2) << id;
}

// Devices 1 and 2 have only the keys of the next roll. The larger crowd fills its links with multicasts.
TEST(Generations, DevicesThatStartEarlyFindPeersWithoutAList) {
  for (const int devices : {4, 60}) {
    Membership membership = membership_of(devices);
    membership.generations.push_back({1, kStartSecond + 86400, membership.generations[0].issuer});
    const MemberList list(sign(membership));
    MockCluster cluster(1);
    cluster.kbit_s = 100;
    cluster.offer.multicast = cluster.offer.needs_discovery = cluster.offer.groups_are_public = true;
    cluster.keyring_of = [&](DeviceId id) {
      Keyring keyring = list.keyring(std::array{device_key(id)});
      if (id <= 2) keyring.erase(keyring.begin());
      return keyring;
    };
    for (MockCluster::Node* node : cluster.add(devices)) node->listed = false;
    cluster.run(25);
    for (const DeviceId id : {1, 2}) {
      std::set<DeviceId> heard = cluster.node(id).grids[22];
      heard.merge(cluster.node(id).grids[23]);
      EXPECT_GE(heard.size(), std::min(devices - 1, 12)) << id << " of " << devices;
    }
    EXPECT_TRUE(cluster.node(3).link->counters().multicast);
    EXPECT_LE(cluster.peak_load(), 1);
  }
}

TEST_P(LinkKeys, NothingIsSealedUnderAnExposedGroupKey) {
  cluster.keyring_of = [](DeviceId id) {
    Keyring keyring = certified(id);
    keyring.at(0).is_group_key_exposed = id == 1;
    return keyring;
  };
  cluster.add(kDevices);
  cluster.run(8);
  EXPECT_EQ(cluster.node(2).grids[5].contains(1), !cluster.offer.multicast);
  EXPECT_EQ(cluster.node(1).grids[5].size(), kDevices - 1);
  expect_no_grid_lost(2);
}

TEST_P(LinkKeys, DevicesMoveFromASharedKeyToTheirOwnOneByOne) {
  cluster.keyring_of = [](DeviceId id) { return shared_keyring(kKey, id); };
  cluster.add(kDevices);
  cluster.run(3);
  hand_out(membership_of(kDevices));
  cluster.run(3);
  expect_no_grid_lost(1);
}

INSTANTIATE_TEST_SUITE_P(UnicastAndMulticast, LinkKeys, ::testing::Bool());

// Device 1 has an old list, and device 2 is revoked in that of the rest.
class LinkNotices : public ::testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static constexpr DeviceId kDevices = 40;
  static constexpr DeviceId kFarId = 0x12345678;

  LinkNotices() {
    std::tie(cluster.offer.multicast, cluster.offer.needs_discovery) = GetParam();
    latest.revision = 2;
    latest.members.erase(latest.members.begin() + 1);
    latest.revoked = {2};
  }
  void start(int devices = kDevices) {
    cluster.keyring_of = [list = MemberList(sign(latest))](DeviceId id) {
      return id <= 2 ? certified(id)
                     : list.keyring(std::array{device_key(id), device_key(id, NetworkKey{4})});
    };
    cluster.add(devices);
  }
  bool is_told_within(int seconds, const std::function<bool(const Notice&)>& is_wanted) {
    for (int second = 0; second < seconds; ++second) {
      cluster.run(1);
      if (std::ranges::any_of(cluster.node(1).link->take_notices(), is_wanted)) return true;
    }
    return false;
  }
  // In how many seconds device 1 has had a grid of device 2.
  std::ptrdiff_t seconds_with_second_since(std::int64_t from) {
    return std::ranges::count_if(cluster.node(1).grids, [&](const auto& entry) {
      return entry.first >= from && entry.second.contains(2);
    });
  }
  void expect_nothing_shown() {
    Bytes id;
    ByteWriter(id).put(kFarId);
    const PublicKey next_issuer = issuer_of(NetworkKey{4}).public_key();
    int notices = 0;
    for (int tick = 0; tick < 300; ++tick) {
      cluster.run(0.1);
      for (const auto& [at, datagram] : cluster.node(1).arriving) {
        if (!read_telling(datagram)) continue;
        ++notices;
        for (const ByteView hidden : {ByteView(id), ByteView(next_issuer)})
          ASSERT_EQ(std::search(datagram.begin(), datagram.end(), hidden.begin(), hidden.end()),
                    datagram.end());
      }
    }
    EXPECT_GT(notices, 0);
  }
  static bool revokes_second(const Notice& notice) { return std::ranges::binary_search(notice.revoked, 2); }

  MockCluster cluster{1};
  Membership latest = membership_of(kDevices);
};

TEST_P(LinkNotices, ADeviceThatRestartsOnAnOldListIsToldOfTheRevokedNeighbourAmongThousands) {
  for (DeviceId id = 1000; id < 4000; ++id) latest.revoked.push_back(id);
  start();
  cluster.run(30);
  cluster.start(cluster.node(1));
  // By beacons it may take some seconds to find that neighbour at all.
  const std::int64_t restart = cluster.second();
  EXPECT_TRUE(is_told_within(cluster.offer.needs_discovery ? 15 : 3, revokes_second));
  EXPECT_LE(seconds_with_second_since(restart), 2);
}

TEST_P(LinkNotices, ARevokedDeviceReadsNoOneWithTheListAndAMemberWithoutItGoesOnPooling) {
  constexpr DeviceId kFew = 12;
  cluster.loss = 0;
  cluster.add(kFew);
  cluster.run(10);
  const MemberList list(sign(latest));
  for (DeviceId id = kFew / 2 + 1; id <= kFew; ++id)
    cluster.node(id).link->set_keyring(list.keyring(std::array{device_key(id)}));
  cluster.run(30);
  for (std::int64_t second = 11; second < 39; ++second) {
    const std::set<DeviceId>& overheard = cluster.node(2).grids[second];
    EXPECT_EQ(overheard.upper_bound(kFew / 2), overheard.end()) << second;
    for (DeviceId id = 1; id <= kFew && second >= 16; ++id) {
      const std::set<DeviceId>& senders = cluster.node(id).grids[second];
      EXPECT_TRUE(id == 2 || senders.size() - senders.count(2) == kFew - 2) << id << " " << second;
    }
  }
  for (DeviceId id = 1; id <= kFew / 2; ++id)
    cluster.node(id).link->set_keyring(list.keyring(std::array{device_key(id)}));
  cluster.run(8);
  EXPECT_EQ(cluster.node(1).link->counters().multicast, cluster.offer.multicast);
  EXPECT_EQ(cluster.node(1).grids[46].size(), kFew - 2);
  EXPECT_LE(cluster.peak_load(), 1);
}

TEST_P(LinkNotices, ComeAtOnceThoughMostOfTheListIsSwitchedOff) {
  latest = membership_of(200);
  latest.revision = 2;
  latest.members.erase(latest.members.begin() + 1);
  latest.revoked = {2};
  start(200);
  for (MockCluster::Node* node : cluster.running()) {
    if (node->id > 4) node->link.reset();
  }
  for (int restart = 0; restart < 3; ++restart) {
    cluster.run(10);
    cluster.start(cluster.node(1));
    const std::int64_t from = cluster.second();
    EXPECT_TRUE(is_told_within(20, revokes_second));
    EXPECT_LE(seconds_with_second_since(from), 2);
  }
  // Those that come in turn go to the devices that are there.
  cluster.run(10);
  cluster.node(1).link->take_notices();
  EXPECT_TRUE(is_told_within(15, revokes_second));
}

TEST_P(LinkNotices, ADeviceWithNoKeysInCommonCanAskAboutItsNeighbours) {
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  latest.generations = {{9, kStartSecond - 90'000, latest.generations[0].issuer}};
  start();
  EXPECT_TRUE(is_told_within(20, revokes_second));
}

TEST_P(LinkNotices, TellOfARevokedSignerThoughItIsNoNeighbour) {
  constexpr DeviceId kSigner = 3000;
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  Membership old = membership_of(kDevices);
  old.members.push_back(kSigner);
  old.roles[kSigner] = Role::kBulletin;
  cluster.keyring_of = [lists = std::array{MemberList(sign(old)), MemberList(sign(latest))}](DeviceId id) {
    return lists[id <= 2 ? 0 : 1].keyring(std::array{device_key(id)});
  };
  cluster.add(8);
  EXPECT_TRUE(is_told_within(
      20, [&](const Notice& notice) { return std::ranges::count(notice.revoked, kSigner) > 0; }));
}

TEST_P(LinkNotices, TellAGuestOfARevokedSigner) {
  constexpr DeviceId kSigner = 3000;
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  Membership old = membership_of(kDevices);
  old.members.push_back(kSigner);
  old.roles = {{1, Role::kGuest}, {kSigner, Role::kBulletin}};
  latest.roles[1] = Role::kGuest;
  cluster.keyring_of = [lists = std::array{MemberList(sign(old)), MemberList(sign(latest))}](DeviceId id) {
    return lists[id == 1 ? 0 : 1].keyring(std::array{device_key(id)});
  };
  MockCluster::Node& guest = *cluster.add(kDevices).front();
  guest.role = Role::kGuest;
  guest.publishing = false;
  cluster.start(guest);
  EXPECT_TRUE(is_told_within(
      20, [&](const Notice& notice) { return std::ranges::count(notice.revoked, kSigner) > 0; }));
  cluster.run(10);
  EXPECT_LE(cluster.peak_load(), 1);
}

TEST_P(LinkNotices, AHostAsksAboutItsGuests) {
  for (DeviceId id = 1000; id < 9000; ++id) latest.revoked.push_back(id);
  Membership old = membership_of(kDevices);
  old.roles[2] = Role::kGuest;
  cluster.keyring_of = [lists = std::array{MemberList(sign(old)), MemberList(sign(latest))}](DeviceId id) {
    return lists[id <= 2 ? 0 : 1].keyring(std::array{device_key(id)});
  };
  MockCluster::Node& guest = *cluster.add(5).at(1);
  guest.role = Role::kGuest;
  guest.publishing = false;
  cluster.start(guest);
  EXPECT_TRUE(is_told_within(30, revokes_second));
}

TEST_P(LinkNotices, ATellerThatWasCertifiedAfterTheOldListCanBeAsked) {
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  const PublicKey issuer = latest.generations[0].issuer;
  Membership old = membership_of(2);
  old.generations.push_back({5, kStartSecond - 90'000, issuer});
  latest.generations = {old.generations[1], {6, kStartSecond + 90'000, issuer}};
  cluster.keyring_of = [lists = std::array{MemberList(sign(old)), MemberList(sign(latest))}](DeviceId id) {
    return lists[id <= 2 ? 0 : 1].keyring(std::array{device_key(id)});
  };
  cluster.add(3);
  EXPECT_TRUE(is_told_within(20, revokes_second));
}

TEST_P(LinkNotices, ARevokedNeighbourThatNoTellerHearsIsAskedAbout) {
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  start();
  for (MockCluster::Node* node : cluster.running())
    node->place = {node->id == 1 ? 200 : node->id == 2 ? 400 : 0, 0};
  EXPECT_TRUE(is_told_within(15, revokes_second));
}

TEST_P(LinkNotices, OneDeviceWithTheLatestListKeepsItsBudgetAmongAllWithout) {
  cluster.kbit_s = 60;
  for (DeviceId id = 1000; id < 1100; ++id) latest.revoked.push_back(id);
  cluster.add(kDevices);
  cluster.run(20);
  cluster.node(3).link->set_keyring(MemberList(sign(latest)).keyring(std::array{device_key(3)}));
  cluster.run(30);
  EXPECT_LE(cluster.peak_load(), 1);
}

TEST_P(LinkNotices, ADeviceWhoseOperatorsKeyHasEndedIsToldSo) {
  for (DeviceId id = 1000; id < 5000; ++id) latest.revoked.push_back(id);
  latest.generations = {{1, kStartSecond - 90'000, issuer_of(NetworkKey{4}).public_key()}};
  start();
  EXPECT_TRUE(is_told_within(20, [](const Notice& notice) {
    return notice.issuer == issuer_of(kKey).public_key() && notice.until_second == kStartSecond - 90'000;
  }));
}

TEST_P(LinkNotices, AnEndThatMayStillBePostponedIsNotPassedOn) {
  latest.generations.push_back({1, kStartSecond + 100, issuer_of(NetworkKey{4}).public_key()});
  start();
  EXPECT_TRUE(is_told_within(20, revokes_second));
  EXPECT_FALSE(is_told_within(10, [](const Notice& notice) { return notice.until_second != kNever; }));
}

TEST_P(LinkNotices, StayWithinATightBudget) {
  cluster.kbit_s = 60;
  for (DeviceId id = 1000; id < 1100; ++id) latest.revoked.push_back(id);
  start();
  EXPECT_TRUE(is_told_within(30, revokes_second));
  cluster.run(30);
  EXPECT_LE(cluster.peak_load(), 1);
}

TEST_P(LinkNotices, ShowAListenerNoRevokedIdAndNoOperatorsKey) {
  latest.revoked.push_back(kFarId);
  latest.generations.push_back({1, kStartSecond + 100, issuer_of(NetworkKey{4}).public_key()});
  start(8);
  expect_nothing_shown();
}

TEST_P(LinkNotices, CopiesOfANoticeOrAQuestionCostNoGridAndHideNoOtherNotice) {
  start();
  cluster.run(30);
  const Bytes copy = sign_notice(issuer_of(kKey), 2, kNever, std::array{DeviceId{900}});
  const Bytes question =
      Sealer(5, certified(5))
          .seal_question({5, 3, tag_of(issuer_of(kKey).public_key())}, std::vector<DeviceId>(48, 7));
  ASSERT_FALSE(question.empty());
  cluster.node(1).link->take_notices();
  for (int tick = 0; tick < 80; ++tick) {
    for (int copies = 0; copies < 40; ++copies) {
      cluster.node(1).arriving.emplace(0, told_by(3, copy));
      cluster.node(3).arriving.emplace(0, question);
    }
    cluster.run(0.1);
  }
  cluster.node(1).arriving.emplace(0, told_by(0, sign_notice(issuer_of(kKey), 2, kNever, latest.revoked)));
  EXPECT_TRUE(is_told_within(1, revokes_second));
  for (const DeviceId sender : {1, 3}) {
    const auto has_grid = [&](MockCluster::Node* node) { return node->grids[36].contains(sender); };
    EXPECT_GE(std::ranges::count_if(cluster.running(), has_grid), kDevices / 2) << sender;
  }
}

INSTANTIATE_TEST_SUITE_P(EachLink, LinkNotices,
                         ::testing::Values(std::tuple(false, false), std::tuple(true, false),
                                           std::tuple(true, true)));

TEST(Notice, AQuestionShowsNoNeighbourToAListener) {
  MockCluster cluster(1);
  cluster.loss = 0;
  cluster.add(600);
  for (MockCluster::Node* node : cluster.running()) {
    node->present = node->id <= 2 || node->id == 599;
    if (node->id > 2) node->link.reset();
  }
  cluster.run(0.1);
  const Bytes notice = sign_notice(issuer_of(kKey), 2, kNever, std::array{DeviceId{900}});
  cluster.node(1).arriving.emplace(0, told_by(2, notice));
  Bytes question;
  for (int tick = 0; tick < 20; ++tick) {
    cluster.run(0.1);
    for (const auto& [at, datagram] : cluster.node(2).arriving) {
      if (read_question(datagram)) question = datagram;
    }
  }
  ASSERT_FALSE(question.empty());
  for (std::size_t k = 0; k < question.size(); ++k)
    EXPECT_NE(ByteReader(ByteView(question).subspan(k)).get<DeviceId>(), 599) << k;
}

TEST(Notice, TheFirstIdOfAQuestionIsAnsweredFirst) {
  Membership latest = membership_of(2);
  latest.revision = 2;
  for (DeviceId id = 1000; id < 2000; ++id) latest.revoked.push_back(id);
  MockCluster cluster(1);
  cluster.loss = 0;
  cluster.keyring_of = [list = MemberList(sign(latest))](DeviceId id) {
    return list.keyring(std::array{device_key(id)});
  };
  cluster.add(2);
  cluster.run(5);
  std::vector<DeviceId> ids(kMostIdsInAQuestion);
  for (std::size_t k = 0; k < ids.size(); ++k) ids[k] = static_cast<DeviceId>(1000 + k * kMostIdsInANotice);
  cluster.node(1).link->take_notices();
  cluster.node(2).arriving.emplace(
      0, Sealer(1, certified(1)).seal_question({1, 2, tag_of(issuer_of(kKey).public_key())}, ids));
  cluster.run(1);
  EXPECT_TRUE(std::ranges::any_of(cluster.node(1).link->take_notices(),
                                  [](const Notice& notice) { return notice.revoked.at(0) == 1000; }));
}

TEST(Notice, OnlyTheOperatorsOwnUnchangedWordCounts) {
  MockCluster cluster(1);
  MockCluster::Node& node = *cluster.add(1).front();
  const auto is_taken = [&](const Bytes& notice) {
    node.arriving.emplace(0, told_by(7, notice));
    cluster.run(0.1);
    return !node.link->take_notices().empty();
  };
  const std::array<DeviceId, 2> ids = {5, 6};
  const Signer successor = issuer_of(NetworkKey{4});
  const Bytes notice = sign_notice(issuer_of(kKey), 2, kNever, ids, &successor);
  EXPECT_TRUE(is_taken(notice));
  EXPECT_TRUE(is_taken(sign_notice(issuer_of(kKey), 2, kNever, ids)));
  // A thief of the old key puts other ids under the new key's signature.
  Bytes forged(notice.begin(), notice.end() - sizeof(Signature));
  forged[16] ^= 1;
  ByteWriter(forged).put_bytes(issuer_of(kKey).sign(forged));
  EXPECT_FALSE(is_taken(forged));
  EXPECT_FALSE(is_taken(sign_notice(issuer_of(NetworkKey{4}), 2, kNever, ids)));
  EXPECT_FALSE(is_taken(sign_notice(identity_of(device_secret(kKey, 2), 0), 2, kNever, ids)));
  for (std::size_t k = 0; k < notice.size(); ++k) {
    Bytes changed = notice;
    changed[k] ^= 1U << k % 8;
    EXPECT_FALSE(is_taken(changed)) << k;
    changed.resize(k + 1);
    EXPECT_FALSE(is_taken(changed)) << k;
  }
}

}  // namespace
}  // namespace canopy::link::testing
