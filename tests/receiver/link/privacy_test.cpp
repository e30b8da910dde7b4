// What an outsider could follow a device by: its datagrams' bytes, and its group.
#include <gtest/gtest.h>

#include "link/bulk.h"
#include "link/group_aliases.h"
#include "load_test.h"
#include "lone_link.h"
#include "support/expected_failure.h"

namespace canopy::link::testing {
namespace {

// Of the bits in those bytes of the datagrams, how many are the same in over two thirds of them.
int steady_bits(std::span<const Bytes> datagrams, std::size_t from, std::size_t to) {
  int steady = 0;
  for (std::size_t bit = 8 * from; bit < 8 * to; ++bit) {
    const auto set = std::ranges::count_if(
        datagrams, [&](const Bytes& bytes) { return (bytes.at(bit / 8) >> bit % 8 & 1U) != 0; });
    steady += 3 * set < std::ssize(datagrams) || 3 * set > 2 * std::ssize(datagrams) ? 1 : 0;
  }
  return steady;
}

TEST(Privacy, ASendersDatagramsHaveNoBitInCommonAfterTheFirstByte) {
  Sealer sealer(300, certified(300));
  for (const Cast cast : {Cast::kUnicast, Cast::kMulticast}) {
    std::vector<Bytes> datagrams;
    for (std::uint32_t counter = 0; counter < 400; ++counter)
      datagrams.push_back(sealer.seal(1, {300, 77, counter, kStartSecond, {}, cast}, Bytes(20)));
    // The top of any signature's last byte is zero.
    EXPECT_EQ(steady_bits(datagrams, 1, datagrams[0].size() - 1), 0);
  }
}

TEST(Privacy, TheMemberListDoesNotShowWhoseASignatureIs) {
  Sealer sealer(300, certified(300));
  const Bytes datagram = sealer.seal(0, {300, 77, 1, kStartSecond, {}, Cast::kMulticast}, {});
  const Sealed sealed = sealer.unveil(datagram).value_or(Sealed{});
  const PublicKey key = certified(300)[0].identity.public_key();
  Bytes content(datagram.begin(), datagram.end() - kSignatureBytes);
  EXPECT_FALSE(is_signed(key, content, sealed.proof));
  // Nor if the outsider has guessed the preamble.
  std::ranges::copy(sealed.head(), content.begin());
  EXPECT_FALSE(is_signed(key, content, sealed.proof));
  EXPECT_TRUE(Sealer(1, certified(1)).open(sealed));
}

TEST(Privacy, NoticesAndQuestionsDoNotShowTheirSenders) {
  Membership latest = membership_of(2);
  latest.revoked = {900};
  MockCluster cluster(1);
  cluster.keyring_of = [list = MemberList(sign_member_list(latest, {&kKey, 1}))](DeviceId id) {
    return list.keyring(std::array{device_key(id)});
  };
  cluster.add(2);
  std::vector<Bytes> tellings;
  for (int tick = 0; tick < 9000; ++tick) {
    cluster.run(0.1);
    for (const auto& [at, datagram] : cluster.node(1).arriving) {
      if (read_telling(datagram) && std::ranges::count(tellings, datagram) == 0) tellings.push_back(datagram);
    }
  }
  ASSERT_GE(tellings.size(), 400);
  // Both start with four bytes of framing, and then have eight that could name a device.
  EXPECT_EQ(steady_bits(tellings, 4, 12), 0);
  Sealer asker(1, certified(1));
  std::vector<Bytes> questions(400);
  for (Bytes& question : questions)
    question = asker.seal_question({1, 2, tag_of(issuer_of(kKey).public_key())}, latest.revoked);
  EXPECT_EQ(steady_bits(questions, 4, 12), 0);
}

TEST(Privacy, NoTwoAliasesOfALargeNetworkShareAnAddressAndNoneIsACells) {
  constexpr hal::GroupId kAddresses = 1U << hal::kLeastGroupBits;
  std::vector<bool> is_taken(kAddresses);
  is_taken[hal::kDiscoveryGroup] = true;
  for (std::size_t cell = 0; cell < hal::kCells; ++cell) is_taken[hal::cell_group(cell) % kAddresses] = true;
  for (DeviceId id = 1; id < 130'000; ++id) {
    for (const std::int64_t second : {kStartSecond, kStartSecond + kAliasPeriodS}) {
      const hal::GroupId address = group_alias(kKey, id, second) % kAddresses;
      ASSERT_FALSE(is_taken[address]) << id;
      is_taken[address] = true;
    }
  }
}

TEST(Privacy, ADevicesAliasesHaveNoBitInCommon) {
  std::vector<Bytes> aliases(400);
  for (std::uint32_t k = 0; k < aliases.size(); ++k)
    ByteWriter(aliases[k]).put(group_alias(kKey, 7, kStartSecond + k * kAliasPeriodS));
  EXPECT_EQ(steady_bits(aliases, 0, sizeof(hal::GroupId)), 0);
  EXPECT_NE(group_alias(kKey, 7, kStartSecond), group_alias(NetworkKey{9}, 7, kStartSecond));
}

class PublicGroups : public LoadTest {
 protected:
  static constexpr int kDevices = 6;

  PublicGroups() {
    cluster.loss = 0;
    cluster.offer = {.multicast = true, .needs_discovery = true, .groups_are_public = true};
  }
  std::set<hal::GroupId> devices_groups() {
    std::set<hal::GroupId> groups(cluster.node(1).groups.begin(), cluster.node(1).groups.end());
    std::erase_if(groups,
                  [](hal::GroupId group) { return group == hal::kDiscoveryGroup || hal::is_cell(group); });
    return groups;
  }
  // Every group must change between 40 and 90 s.
  void expect_change_without_loss() {
    cluster.run(12.2);
    std::set<hal::GroupId> groups = devices_groups();
    ASSERT_EQ(groups.size(), kDevices - 1);
    EXPECT_GT(*groups.begin(), kDevices);
    for (; cluster.second() < 120; cluster.run(1)) {
      EXPECT_EQ(fewest(), kDevices - 1) << cluster.second();
      EXPECT_TRUE(cluster.node(1).link->counters().multicast);
    }
    EXPECT_EQ(devices_groups().size(), kDevices - 1);
    groups.merge(devices_groups());
    EXPECT_EQ(groups.size(), 2 * (kDevices - 1));
  }
};

TEST_F(PublicGroups, ChangeAndCostNoGridThoughClocksAreHoursApart) {
  static_assert(kStartSecond % kAliasPeriodS == 0);
  cluster.has_signal_time = false;
  for (MockCluster::Node* node : cluster.add(kDevices))
    node->clock_error_s = 3593.3 * node->id - 3 * 3600 - 40;
  expect_change_without_loss();
}

TEST_F(PublicGroups, ChangeAndCostNoGridOnceARollsGraceHasEnded) {
  constexpr int kAheadS = 120;  // clear of the quarter hour, so that the roll makes the only change
  Membership membership = membership_of(kDevices);
  membership.generations.push_back({1, kStartSecond + kAheadS - 570, membership.generations[0].issuer});
  cluster.keyring_of = [list = MemberList(sign_member_list(membership, {&kKey, 1}))](DeviceId id) {
    return list.keyring(std::array{device_key(id)});
  };
  for (MockCluster::Node* node : cluster.add(kDevices)) node->clock_error_s = kAheadS;
  expect_change_without_loss();
}

TEST_F(PublicGroups, OutlastARestart) {
  for (MockCluster::Node* node : cluster.add(kDevices)) node->clock_error_s = 100;
  cluster.run(10);
  const std::set<hal::GroupId> before = devices_groups();
  cluster.start(cluster.node(2));
  cluster.run(2.2);
  EXPECT_EQ(devices_groups(), before);
  EXPECT_TRUE(cluster.node(1).grids[11].contains(2));
}

TEST_F(PublicGroups, AreFoundAgainAfterASendersClockIsSetRight) {
  cluster.has_signal_time = false;
  cluster.add(kDevices)[1]->clock_error_s = 7000;
  cluster.run(20);
  cluster.node(2).clock_error_s = 0;
  cluster.run(12.2);
  EXPECT_EQ(fewest(), kDevices - 1);
}

class Replayed : public LoneLink {
 protected:
  static constexpr DeviceId kOther = 2;
  static constexpr DeviceId kGuest = 9;

  hal::LinkOffer offer() override {
    return {.multicast = true, .needs_discovery = true, .groups_are_public = true};
  }
  void send_to_group(hal::GroupId /*group*/, ByteView datagram) override {
    if (read_telling(datagram)) ++tellings;
  }
  // From three hours ago.
  Bytes old(DeviceId from, std::optional<DeviceId> to, std::optional<std::uint32_t> challenge = {},
            ByteView body = {}) {
    Header header{from, 5, ++counter, kStartSecond - 3 * 3600, {}, to ? Cast::kUnicast : Cast::kMulticast};
    header.challenge = challenge;
    return Sealer(from, certified(from)).seal(to.value_or(0), header, body);
  }
  // The tick and the length of each unicast with which a new process answers. The datagrams come a tick
  // apart.
  std::vector<std::pair<std::size_t, std::size_t>> answers_to(const std::vector<Bytes>& datagrams) {
    restart();
    wait(10);
    std::vector<std::pair<std::size_t, std::size_t>> answers;
    for (std::size_t k = 0; k < 30; ++k) {
      sent.clear();
      deliver(k < datagrams.size() ? std::vector<Bytes>{datagrams[k]} : std::vector<Bytes>());
      for (const Bytes& answer : sent) {
        answers.emplace_back(k, answer.size());
        EXPECT_TRUE(Sealer(kOther, certified(kOther)).unveil(answer));
      }
    }
    EXPECT_FALSE(answers.empty());
    return answers;
  }

  int tellings = 0;
};

TEST_F(Replayed, AUnicastDrawsTheSameFromItsReceiverAsFromItsSenderOrAnyOther) {
  for (const std::optional<std::uint32_t> challenge : {std::optional<std::uint32_t>(), std::optional(7U)}) {
    const auto of_receiver = answers_to({old(kPeer, kSelf, challenge)});
    EXPECT_EQ(answers_to({old(kPeer, kOther, challenge)}), of_receiver);
    EXPECT_EQ(answers_to({old(kSelf, kOther, challenge)}), of_receiver);
    EXPECT_EQ(answers_to({old(kPeer, kOther, challenge), old(kPeer, {})}),
              answers_to({old(kPeer, kSelf, challenge), old(kPeer, {})}));
    EXPECT_EQ(answers_to(std::vector(20, old(kPeer, kOther, challenge))),
              answers_to(std::vector(20, old(kPeer, kSelf, challenge))));
  }
}

TEST_F(Replayed, ABeaconDrawsTheSameFromItsSenderAsFromAnyOther) {
  EXPECT_EQ(answers_to({old(kSelf, {})}), answers_to({old(kOther, {})}));
}

TEST_F(Replayed, AGuestsRequestDrawsTheSameFromItsHostAsFromAnyOther) {
  keyring.at(0).roles = std::make_shared<const Roles>(Roles{{kGuest, Role::kGuest}});
  const Bytes request = encode_request({});
  EXPECT_EQ(answers_to({old(kGuest, kOther, {}, request)}), answers_to({old(kGuest, kSelf, {}, request)}));
}

TEST_F(Replayed, AFloodDrawsTheSameFromTheReceiverAsFromAnyOther) {
  const auto answers_in_a_flood = [&](DeviceId receiver) {
    answers_to({old(kPeer, receiver)});
    std::vector<Bytes> flood;
    for (DeviceId id = 10; id < 110; ++id) flood.push_back(old(id, kOther));
    flood.push_back(old(kPeer, receiver));
    sent.clear();
    deliver(flood);
    return sent.size();
  };
  EXPECT_EQ(answers_in_a_flood(kSelf), answers_in_a_flood(kOther)) << "the decoys have run out";
}

TEST_F(Replayed, AGuestsRequestInAFloodDrawsTheSameFromItsHostAsFromAnyOther) {
  keyring.at(0).roles = std::make_shared<const Roles>(Roles{{kGuest, Role::kGuest}});
  const auto answers_in_a_flood = [&](DeviceId host) {
    std::vector<Bytes> flood;
    for (DeviceId id = 10; id < 110; ++id) flood.push_back(old(id, kOther));
    flood.push_back(old(kGuest, host, {}, encode_request({})));
    answers_to({old(kPeer, kOther)});
    sent.clear();
    deliver(flood);
    return sent.size();
  };
  EXPECT_EQ(answers_in_a_flood(kSelf), answers_in_a_flood(kOther));
}

TEST_F(Replayed, AParcelIsTakenOnlyFromAGuestThatIsThere) {
  keyring.at(0).roles = std::make_shared<const Roles>(Roles{{kGuest, Role::kGuest}});
  Sealer guest(kGuest, certified(kGuest));
  const Bytes parcel = bulk_datagram(SectionType::kParcel, guest.seal_parcel(kSelf, Bytes{1}, kStartSecond));
  answers_to({old(kGuest, kSelf, {}, encode_request({})), parcel});
  EXPECT_TRUE(link->parcels().take().empty());
  deliver({guest.seal(kSelf, header_of(kGuest), encode_request({})), parcel});
  EXPECT_EQ(link->parcels().take().size(), 1);
}

TEST_F(Replayed, OpenAQuestionDrawsTheSameFromItsTellerAsFromAnyOther) {
  Membership latest = membership_of(2);
  latest.revoked = {900};
  keyring = MemberList(sign_member_list(latest, {&kKey, 1})).keyring(std::array{device_key(kSelf)});
  const auto tellings_after_one_to = [&](DeviceId teller) {
    entropy.seed(1);
    restart();
    wait(10);
    tellings = 0;
    deliver({Sealer(kPeer, certified(kPeer))
                 .seal_question({kPeer, teller, tag_of(issuer_of(kKey).public_key())}, latest.revoked)});
    return tellings;
  };
  canopy::testing::expect_failure("tellings_after_one_to", [&] {
    EXPECT_EQ(tellings_after_one_to(kSelf), tellings_after_one_to(kOther));
  });
}

// Such datagrams share the decoys' allowance.
TEST_F(PublicGroups, ACrowdWhoseClocksAllDifferStillMeets) {
  cluster.has_signal_time = false;
  for (MockCluster::Node* node : cluster.add(30)) node->clock_error_s = 100.3 * node->id;
  for (cluster.run(2.2); fewest() < 29 && cluster.second() < 60;) cluster.run(1);
  RecordProperty("seconds", static_cast<int>(cluster.second()));
  EXPECT_LT(cluster.second(), 20);
}

}  // namespace
}  // namespace canopy::link::testing
