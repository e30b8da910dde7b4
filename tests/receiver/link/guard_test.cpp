// What strangers, replays and misbehaving members can get into a device, and out of it.
#include <gmock/gmock.h>

#include <deque>

#include "link/identity/sealer.h"
#include "link/roster.h"
#include "mock_cluster.h"

namespace canopy::link::testing {
namespace {

constexpr DeviceId kSelf = 1;
constexpr DeviceId kPeer = 300;
constexpr std::uint32_t kSession = 0x2bcdef;

class LinkGuard : public ::testing::Test, public hal::Network {
 protected:
  LinkGuard() { restart(kSession); }

  void send(DeviceId /*to*/, ByteView datagram) override {
    sent.emplace_back(datagram.begin(), datagram.end());
  }
  void flush() override {}
  hal::LinkOffer offer() override { return {.multicast = multicast}; }
  ByteView receive() override {
    if (arriving.empty()) return {};
    current = std::move(arriving.front());
    arriving.pop_front();
    return current;
  }

  void restart(std::uint64_t session) {
    link = std::make_unique<PeerLink>(kSelf, keyring, session, *this);
    link->set_budget(300);
  }
  LinkTime now() const { return {tick * 100 * kNsPerMs, gnss::GpsTime{kStartSecond, 0} + 0.1 * tick, 0.02}; }
  Header header_of(DeviceId from = kPeer) {
    const Terms terms{.wanted = true, .hearing = true, .rank = 0, .demand = 300, .grant = 300};
    return {from, 77, ++counter, static_cast<std::uint32_t>(now().gps.seconds), kSession, terms};
  }
  Bytes sealed(const Header& header, const NetworkKey& key = kKey, DeviceId to = kSelf) const {
    return Sealer(header.from, shared_keyring(key, header.from))
        .seal(to, header, encode_message(message, header.second));
  }
  // The number of messages that the link hands on, a tenth of a second later.
  std::size_t deliver(const std::vector<Bytes>& datagrams) {
    arriving.insert(arriving.end(), datagrams.begin(), datagrams.end());
    ++tick;
    return link->poll(now()).size();
  }
  void wait(int seconds) {
    for (int i = 0; i < 10 * seconds; ++i) deliver({});
  }

  Message message{SharedGrid{kStartSecond - 1, 'a', Bytes(100, 0x55)}, {1, 2, 3}, {4, 5}};
  Keyring keyring = certified(kSelf);
  std::unique_ptr<PeerLink> link;
  std::deque<Bytes> arriving;
  Bytes current;
  std::vector<Bytes> sent;
  bool multicast = false;
  int tick = 0;
  std::uint32_t counter = 0;
};

TEST_F(LinkGuard, AMessageArrivesWholeAndUnreadableOnTheWay) {
  const Bytes datagram = sealed(header_of());
  EXPECT_EQ(std::search_n(datagram.begin(), datagram.end(), 4, 0x55), datagram.end());
  EXPECT_EQ(datagram.size(),
            datagram_bytes(Cast::kUnicast, kPeer, encode_message(message, kStartSecond).size()));
  arriving.push_back(datagram);
  const Received received = link->poll(now()).at(0);
  const SharedGrid grid = received.message.grid.value_or(SharedGrid{});
  EXPECT_EQ(received.from, kPeer);
  EXPECT_EQ(grid.epoch, kStartSecond - 1);
  EXPECT_EQ(grid.payload, Bytes(100, 0x55));
  EXPECT_EQ(received.message.report, message.report);
  EXPECT_EQ(received.message.votes, message.votes);
}

TEST_F(LinkGuard, AStrangerInTheNeighbourListGetsNothingInAndNoMessageOut) {
  const NetworkKey other_key = {9};
  link->set_neighbours(std::array{kPeer});
  for (int second = 0; second < 20; ++second) {
    EXPECT_EQ(deliver({sealed(header_of(), other_key)}), 0);
    link->publish(message, now());
    wait(1);
  }
  EXPECT_EQ(link->counters().unauthentic, 20);
  EXPECT_TRUE(link->peers().empty());
  ASSERT_FALSE(sent.empty());
  for (const Bytes& datagram : sent) {
    EXPECT_FALSE(open_datagram(other_key, kPeer, datagram));
    EXPECT_EQ(datagram.size(), datagram_bytes(Cast::kUnicast, kSelf, 0));
  }
}

TEST_F(LinkGuard, OnlyAMemberThatIsStillUnlistedShowsTheListToBeLate) {
  deliver({sealed(header_of(), NetworkKey{9})});
  EXPECT_FALSE(link->hears_unlisted(now().local));
  deliver({sealed(header_of())});
  EXPECT_TRUE(link->hears_unlisted(now().local));
  EXPECT_FALSE(link->hears_unlisted(now().local + 3 * kNsPerSecond));
  link->set_neighbours(std::array{kPeer});
  EXPECT_FALSE(link->hears_unlisted(now().local));
}

TEST_F(LinkGuard, AMemberThatTheListLeavesOutForGoodDoesNotKeepItLate) {
  for (int second = 0; second < 5; ++second) {
    wait(1);
    deliver({sealed(header_of())});
  }
  EXPECT_FALSE(link->hears_unlisted(now().local));
}

TEST_F(LinkGuard, EveryChangedBitAndEveryCutIsRefused) {
  Sealer sealer(kSelf, keyring);
  const auto opens = [&](ByteView datagram) {
    const std::optional<Sealed> parts = split(datagram);
    return parts && sealer.open(*parts);
  };
  for (const Cast cast : {Cast::kUnicast, Cast::kMulticast}) {
    Header header = header_of();
    header.cast = cast;
    const Bytes datagram = sealed(header);
    EXPECT_TRUE(opens(datagram));
    EXPECT_EQ(std::search_n(datagram.begin(), datagram.end(), 4, 0x55), datagram.end());
    for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
      Bytes changed = datagram;
      changed[bit / 8] ^= 1U << bit % 8;
      EXPECT_FALSE(opens(changed)) << bit;
      EXPECT_FALSE(opens(ByteView(datagram).first(bit / 8))) << bit;
    }
  }
  EXPECT_EQ(deliver({sealed(header_of(), kKey, 2)}), 0);
  EXPECT_EQ(deliver({sealed(header_of())}), 1);
}

TEST_F(LinkGuard, AMemberCannotSendUnderAnothersIdOrAnInventedOne) {
  constexpr DeviceId kMember = 7;
  constexpr DeviceId kInvented = 5000;
  multicast = true;
  link->set_neighbours(std::array{kMember, kPeer, kInvented});
  wait(1);
  for (const Cast cast : {Cast::kUnicast, Cast::kMulticast}) {
    for (const DeviceId claimed : {kPeer, kInvented, kMember}) {
      Header header = header_of(claimed);
      header.cast = cast;
      const Bytes datagram =
          Sealer(claimed, certified(kMember)).seal(kSelf, header, encode_message(message, header.second));
      EXPECT_EQ(deliver({datagram}), claimed == kMember ? 1 : 0) << claimed;
    }
    message.report.push_back(0);
  }
  EXPECT_EQ(link->counters().unauthentic, 2);
  EXPECT_EQ(link->counters().uncertified, 2);
}

TEST_F(LinkGuard, AThirdMemberCannotReadAUnicastAndItsSenderDoesNotTakeItBack) {
  const Bytes datagram = sealed(header_of());
  EXPECT_FALSE(Sealer(7, certified(7)).read(kPeer, datagram));
  EXPECT_FALSE(Sealer(kPeer, certified(kPeer)).open(split(datagram).value_or(Sealed{})));
}

TEST_F(LinkGuard, AClockThatIsWrongByAnyAmountKeepsNoOneOut) {
  for (const std::int64_t error_s : {-1'000'000, 86'400, -10, 0}) {
    Header header = header_of();
    header.second += error_s;
    EXPECT_EQ(deliver({sealed(header)}), 1) << error_s;
  }
  wait(4);
  Header restarted = header_of();
  restarted.session = 78;
  restarted.second -= 100;
  EXPECT_EQ(deliver({sealed(restarted)}), 1);
}

TEST_F(LinkGuard, WhatWaitedThroughALongPauseIsRefused) {
  wait(1);
  const Bytes old = sealed(header_of());
  tick += 80;
  EXPECT_EQ(deliver({old, sealed(header_of())}), 1);
  EXPECT_EQ(link->counters().stale, 1);
}

TEST_F(LinkGuard, AReplayOfAnUnknownSessionCannotLockTheTrueOneOut) {
  Header recorded = header_of();
  recorded.session = 76;
  recorded.second -= 1000;
  EXPECT_EQ(deliver({sealed(header_of()), sealed(recorded)}), 1);
  wait(4);
  deliver({sealed(recorded)});
  EXPECT_EQ(deliver({sealed(header_of())}), 1);
  wait(4);
  EXPECT_EQ(deliver({sealed(recorded)}), 0);
}

TEST_F(LinkGuard, ReorderedDatagramsGetInOnceEach) {
  const Bytes first = sealed(header_of());
  const Bytes second = sealed(header_of());
  EXPECT_EQ(deliver({second, second, first, first, second}), 2);
  EXPECT_EQ(link->counters().repeated, 3);
}

TEST_F(LinkGuard, AReplayFailsAtEveryLaterTimeEvenOnceTheSenderIsForgotten) {
  const Bytes datagram = sealed(header_of());
  EXPECT_EQ(deliver({datagram}), 1);
  for (int second = 0; second < 60; ++second) {
    wait(1);
    EXPECT_EQ(deliver({datagram}), 0) << second;
  }
}

TEST_F(LinkGuard, AReplayFailsAfterEitherEndRestarts) {
  const Bytes datagram = sealed(header_of());
  EXPECT_EQ(deliver({datagram}), 1);
  wait(1);
  Header restarted = header_of();
  restarted.session = 78;
  EXPECT_EQ(deliver({sealed(restarted)}), 1);
  EXPECT_EQ(deliver({datagram}), 0);

  restart(kSession + 1);
  EXPECT_EQ(deliver({datagram}), 0);
}

TEST_F(LinkGuard, AFloodFromOneMemberIsCutShortAndCrowdsNoOtherOut) {
  link->set_neighbours(std::array{kPeer, kPeer + 1});
  Sealer member(kPeer, certified(kPeer));
  std::size_t accepted = 0;
  for (int step = 0; step < 100; ++step) {
    std::vector<Bytes> flood(50);
    for (Bytes& datagram : flood)
      datagram = member.seal(kSelf, header_of(), encode_message(message, now().gps.seconds));
    accepted += deliver(flood);
    if (step % 10 == 0) {
      EXPECT_EQ(deliver({sealed(header_of(kPeer + 1))}), 1);
    }
  }
  EXPECT_LE(accepted, kSenderBurst + 6 * 11);
  EXPECT_LE(sent.size(), 40);
}

TEST_F(LinkGuard, OneStepReadsABoundedNumberOfDatagrams) {
  deliver(std::vector<Bytes>(5000, Bytes(1200, 7)));
  EXPECT_EQ(link->counters().unauthentic, 1024);
}

TEST_F(LinkGuard, MadeUpSendersGetNoAnswerAndCannotKeepANeighbourOut) {
  // Under a shared key every id passes for a member's.
  link->set_keyring(shared_keyring(kKey, kSelf));
  link->set_neighbours(std::array{kPeer});
  std::size_t accepted = 0;
  for (DeviceId id = 1000; id < 11'000; id += 100) {
    std::vector<Bytes> flood;
    for (DeviceId k = 0; k < 100; ++k) flood.push_back(sealed(header_of(id + k)));
    accepted += deliver(flood);
  }
  EXPECT_LE(accepted, Roster::kMaxContacts);
  EXPECT_LE(sent.size(), 3);
  link->set_neighbours(std::array{kPeer, kPeer + 1});
  EXPECT_EQ(deliver({sealed(header_of()), sealed(header_of(kPeer + 1))}), 2);
}

}  // namespace
}  // namespace canopy::link::testing
