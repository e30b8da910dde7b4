// What strangers and misbehaving members can get into a device, and out of it.
#include <gmock/gmock.h>

#include <numeric>

#include "link/roster.h"
#include "lone_link.h"

namespace canopy::link::testing {
namespace {

using LinkGuard = LoneLink;

// A peer that cannot date this device's datagrams sends its challenge once a second, and other datagrams
// between. If one of those always comes before this device's turn to send, the echo is its only way in.
TEST_F(LinkGuard, AChallengeIsEchoedThoughADatagramWithoutOneFollowsIt) {
  befriend({kPeer});
  Header challenging = header_of();
  challenging.challenge = 4711;
  sent.clear();
  deliver({greeting(challenging), greeting(header_of())});
  for (int tenth = 0; tenth < 30 && sent.empty(); ++tenth) deliver({greeting(header_of())});
  EXPECT_EQ(last_sent_to(kPeer).echo, 4711U);

  sent.clear();
  for (int tenth = 0; tenth < 30 && sent.empty(); ++tenth) deliver({greeting(header_of())});
  ASSERT_FALSE(sent.empty());
  EXPECT_EQ(last_sent_to(kPeer).echo, std::nullopt);
}

TEST_F(LinkGuard, AMessageArrivesWholeAndUnreadableOnTheWay) {
  befriend({kPeer});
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
  EXPECT_EQ(received.message.shortlist, message.shortlist);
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
    EXPECT_EQ(datagram.size(), datagram_bytes(Cast::kUnicast, kSelf, kChallengeBytes));
  }
}

TEST_F(LinkGuard, ADeviceIsNotItsOwnNeighbourAndCountsEachOnce) {
  link->set_neighbours(std::array<DeviceId, 4>{90, kSelf, 80, 90});
  EXPECT_EQ(link->take_neighbours(), (std::vector<DeviceId>{90, 80}));
}

TEST_F(LinkGuard, OnlyAMemberThatIsStillUnlistedShowsTheListToBeLate) {
  deliver({sealed(header_of(), NetworkKey{9})});
  EXPECT_FALSE(link->sample(now().local).has_stranger);
  deliver({sealed(header_of())});
  EXPECT_TRUE(link->sample(now().local).has_stranger);
  EXPECT_FALSE(link->sample(now().local + 3 * kNsPerSecond).has_stranger);
  link->set_neighbours(std::array{kPeer});
  EXPECT_FALSE(link->sample(now().local).has_stranger);
}

TEST_F(LinkGuard, AMemberThatTheListLeavesOutForGoodDoesNotKeepItLate) {
  for (int second = 0; second < 5; ++second) {
    wait(1);
    deliver({sealed(header_of())});
  }
  EXPECT_FALSE(link->sample(now().local).has_stranger);
}

TEST_F(LinkGuard, AMemberIsCountedAsUnlistedOnlyOnceItHasAskedForLong) {
  const auto count_after = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      deliver({greeting(header_of())});
      wait(1);
    }
    return link->counters().unlisted;
  };
  EXPECT_EQ(count_after(10), 0);
  EXPECT_GT(count_after(2), 0);
  EXPECT_EQ(link->counters().last_unlisted, kPeer);
}

TEST_F(LinkGuard, EveryChangedBitAndEveryCutIsRefused) {
  befriend({kPeer});
  Sealer sealer(kSelf, keyring);
  const auto opens = [&](ByteView datagram) {
    const std::optional<Sealed> parts = sealer.unveil(datagram);
    return parts && sealer.open(*parts);
  };
  for (const Cast way : {Cast::kUnicast, Cast::kMulticast}) {
    Header header = header_of();
    header.cast = way;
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
  befriend({kMember, kPeer});
  link->set_neighbours(std::array{kMember, kPeer, kInvented});
  wait(1);
  for (const Cast way : {Cast::kUnicast, Cast::kMulticast}) {
    for (const DeviceId claimed : {kPeer, kInvented, kMember}) {
      Header header = header_of(claimed);
      header.cast = way;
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
  Sealer sender(kPeer, certified(kPeer));
  EXPECT_FALSE(sender.open(sender.unveil(datagram).value_or(Sealed{})));
}

TEST_F(LinkGuard, OneStrangerThatIsInACrowdShowsTheListToBeLate) {
  Header header = header_of();
  header.terms.hearing = false;
  header.terms.warns = true;
  deliver({greeting(header)});
  EXPECT_TRUE(link->sample(now().local).list_is_late);
  link->set_neighbours(std::array{kPeer});
  EXPECT_FALSE(link->sample(now().local).list_is_late);
}

TEST_F(LinkGuard, NeighboursThatRefuseALinkWithRoomMayStillBeWitnesses) {
  std::vector<DeviceId> ids(12);
  std::iota(ids.begin(), ids.end(), kPeer);
  link->set_neighbours(ids);
  wait(1);
  for (const DeviceId id : ids) {
    Header header = header_of(id);
    header.terms.wanted = false;
    deliver({greeting(header)});
  }
  wait(10);
  EXPECT_EQ(link->sample(now().local).left_out, 12);
}

TEST_F(LinkGuard, AStampThatLagsByASlowRadioProvesNoLinkLate) {
  befriend({kPeer});
  for (const bool may_lag : {false, true}) {
    Header header = header_of();
    header.may_lag = may_lag;
    wait(1);
    deliver({greeting(header)});
    EXPECT_EQ(link->sample(now().local).voices.back().least_transit_s > 0.7, !may_lag);
  }
}

TEST_F(LinkGuard, AMessageWithoutAGrantIsRefused) {
  befriend({kPeer});
  link->set_neighbours({});
  for (int second = 0; second < 7; ++second) {
    deliver({sealed(header_of())});
    wait(1);
  }
  EXPECT_EQ(deliver({sealed(header_of())}), 0);
  EXPECT_GT(link->counters().over_limit, 0);
}

TEST_F(LinkGuard, ASmallGroupIsWarnedAtOnceOfTwoStrangersAndAForgerCannotKeepItInDoubt) {
  befriend({kPeer});
  sent.clear();
  deliver({greeting(header_of(kPeer + 1))});
  EXPECT_FALSE(last_sent_to(kPeer).terms.warns || link->sample(now().local).list_is_late);
  deliver({greeting(header_of(kPeer + 2))});
  EXPECT_TRUE(link->sample(now().local).list_is_late);
  EXPECT_TRUE(last_sent_to(kPeer).terms.warns);
  wait(3);
  int doubtful_s = 0;
  for (int second = 0; second < 18; ++second) {
    Header header = header_of();
    header.terms.warns = true;
    deliver({greeting(header)});
    doubtful_s += link->sample(now().local).list_is_late ? 1 : 0;
    wait(1);
  }
  EXPECT_EQ(doubtful_s, 2);
}

TEST_F(LinkGuard, AMessageThatMovesAcrossTheEdgeOfASecondStaysWithinItsGrant) {
  befriend({kPeer});
  wait(2);
  tick += 10 - tick % 10;
  const int first_tick = tick;
  message.grid = {kStartSecond, 'a', Bytes(220)};
  sent.clear();
  // A slow disk holds five messages until just after the edge. The sixth leaves just before it.
  for (const double at_s : {0.005, 1.005, 2.005, 3.005, 4.005, 4.99}) {
    const LinkTime time{(first_tick * 100 + std::lround(at_s * 1000)) * kNsPerMs,
                        gnss::GpsTime{kStartSecond, 0} + (0.1 * first_tick + at_s), 0.02};
    tick = first_tick + static_cast<int>(10 * at_s);
    arriving.push_back(greeting(header_of()));
    link->poll(time);
    link->publish(message, time);
  }
  EXPECT_EQ(std::ranges::count_if(sent, [](const Bytes& datagram) { return datagram.size() > 220; }), 5);
}

TEST_F(LinkGuard, OnASharedChannelEveryPeerHasOneTurnInARound) {
  air_mbit_s = 0.2;
  befriend({kPeer, kPeer + 1, kPeer + 2, kPeer + 3});
  wait(1);
  ASSERT_GT(link->round_s(), 0.1);
  sent.clear();
  const auto turns = [&](double count) {
    return now().local + std::llround(count * link->round_s() / 4 * 1e9);
  };
  link->publish_until(message, now(), turns(0.1));
  EXPECT_EQ(sent.size(), 1);
  link->publish_until(message, now(), turns(0.1));
  EXPECT_EQ(sent.size(), 1);
  link->publish_until(message, now(), turns(1));
  EXPECT_EQ(sent.size(), 2);
  link->publish(message, now());
  EXPECT_EQ(sent.size(), 4);
  for (DeviceId peer = kPeer; peer < kPeer + 4; ++peer) EXPECT_EQ(last_sent_to(peer).from, kSelf);
}

TEST_F(LinkGuard, AFloodFromOneMemberIsCutShortAndCrowdsNoOtherOut) {
  befriend({kPeer, kPeer + 1});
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
  EXPECT_EQ(accepted, 0);
  EXPECT_LE(sent.size(), 3);
  befriend({kPeer, kPeer + 1});
  EXPECT_EQ(deliver({sealed(header_of()), sealed(header_of(kPeer + 1))}), 2);
}

}  // namespace
}  // namespace canopy::link::testing
