// No datagram gets in twice or late, by unicast or multicast, whoever restarts and whatever the clocks say.
#include "lone_link.h"

namespace canopy::link::testing {
namespace {

class LinkReplay : public LoneLink, public ::testing::WithParamInterface<Cast> {
 protected:
  LinkReplay() {
    cast = GetParam();
    multicast = cast == Cast::kMulticast;
  }
  // The peer sends a message each second, and echoes any challenge. Returns what it sent.
  std::vector<Bytes> talk(int seconds) {
    link->set_neighbours(std::array{kPeer});
    std::vector<Bytes> recorded;
    for (int second = 0; second < seconds; ++second) {
      wait(1);
      if (last_sent_to(kPeer, true).challenge) echo(kPeer);
      sent.clear();
      ++message.report[0];
      accepted = deliver({recorded.emplace_back(sealed(header_of()))});
    }
    return recorded;
  }
  // Offers the datagrams one at a time, too slowly for the limit on a sender's rate.
  std::size_t replay(std::span<const Bytes> recorded) {
    std::size_t count = 0;
    for (const Bytes& datagram : recorded) count += deliver({datagram}) + deliver({});
    return count;
  }

  std::size_t accepted = 0;  // of the last message of talk()
};

TEST_P(LinkReplay, ReorderedDatagramsGetInOnceEach) {
  talk(2);
  ++message.report[0];
  const Bytes first = sealed(header_of());
  ++message.report[0];
  const Bytes second = sealed(header_of());
  EXPECT_EQ(deliver({second, second, first, first, second}), 2);
  EXPECT_EQ(link->counters().repeated, 3);
}

TEST_P(LinkReplay, FailsAtEveryLaterTimeEvenOnceTheSenderIsForgotten) {
  const std::vector<Bytes> recorded = talk(3);
  ASSERT_EQ(accepted, 1);
  for (int second = 0; second < 60; ++second) {
    if (second == 10) link->set_neighbours({});
    if (second == 40) link->set_neighbours(std::array{kPeer});
    wait(1);
    EXPECT_EQ(deliver(recorded), 0) << second;
  }
}

TEST_P(LinkReplay, FailsAfterAnyNumberOfTheSendersRestartsAndCannotLockItOut) {
  std::vector<Bytes> recorded;
  for (int start = 0; start < 6; ++start) {
    ++session;
    counter = 0;
    std::ranges::copy(talk(4), std::back_inserter(recorded));
    ASSERT_EQ(accepted, 1) << start;
    EXPECT_EQ(replay(recorded), 0) << start;
  }
  wait(5);
  EXPECT_EQ(replay(recorded), 0);
  talk(2);
  EXPECT_EQ(accepted, 1);
}

TEST_P(LinkReplay, FailsAfterTheReceiverRestartsAtOnceOrLater) {
  for (const int down_ticks : {0, 10, 600}) {
    std::vector<Bytes> recorded = talk(8);
    ASSERT_EQ(accepted, 1);
    tick += down_ticks;
    restart();
    link->set_neighbours(std::array{kPeer});
    std::ranges::reverse(recorded);
    EXPECT_EQ(replay(recorded), 0) << down_ticks;
    std::ranges::reverse(recorded);
    EXPECT_EQ(replay(recorded), 0) << down_ticks;
  }
}

TEST_P(LinkReplay, WhatWasHeldBackOverASuspendIsRefusedAndTheLinkGoesOn) {
  for (const bool has_old_time : {false, true}) {
    talk(3);
    ASSERT_EQ(accepted, 1);
    ++message.report[0];
    const Bytes held = sealed(header_of());
    tick += 300;
    slept_ticks += 300;
    may_lack_sleep = has_old_time;
    own_error_s = has_old_time ? -30 : 0;
    EXPECT_EQ(deliver({held}), 0) << has_old_time;
    may_lack_sleep = false;
    own_error_s = 0;
    talk(3);
    EXPECT_EQ(accepted, 1);
  }
}

TEST_P(LinkReplay, CannotMakeALoneDeviceBelieveInACrowd) {
  const std::vector<Bytes> recorded = talk(3);
  wait(7);
  restart();
  for (const Bytes& datagram : recorded) {
    deliver({datagram});
    const Sample sample = link->sample(now().local);
    EXPECT_FALSE(sample.has_stranger);
    EXPECT_TRUE(std::ranges::none_of(sample.voices, &Voice::is_fresh));
  }
}

TEST_P(LinkReplay, WhatWasHeldBackOrWaitedThroughALongPauseIsRefused) {
  talk(3);
  const std::uint64_t stale = link->counters().stale;
  ++message.report[0];
  const Bytes old = sealed(header_of());
  tick += 80;
  EXPECT_EQ(deliver({old}), 0);
  EXPECT_EQ(link->counters().stale, stale + 1);
  talk(2);
  EXPECT_EQ(accepted, 1);
}

TEST_P(LinkReplay, AClockThatIsWrongByAnyAmountKeepsNoOneOutAndLetsNoReplayIn) {
  for (const double error_s : {-1e6, 86'400.0, -10.0, 0.0}) {
    for (const bool restarts : {false, true}) {
      peer_error_s = error_s;
      session += restarts ? 1 : 0;
      const std::vector<Bytes> recorded = talk(5);
      EXPECT_EQ(accepted, 1) << error_s << " " << restarts;
      wait(7);
      EXPECT_EQ(replay(recorded), 0) << error_s << " " << restarts;
    }
  }
  own_error_s = 3600;
  restart();
  talk(5);
  EXPECT_EQ(accepted, 1);
}

TEST_P(LinkReplay, FailsAtTheTimeThatASendersFastClockNamed) {
  peer_error_s = 60;
  const std::vector<Bytes> recorded = talk(12);
  ASSERT_EQ(accepted, 1);
  restart();
  link->set_neighbours(std::array{kPeer});
  wait(45);
  for (int second = 0; second < 25; ++second) {
    EXPECT_EQ(replay(std::span(recorded).subspan(std::clamp(second - 3, 0, 11), 1)), 0) << second;
    tick += 8;
  }
}

TEST_P(LinkReplay, WhatIsHeldBackForAsLongAsTheSendersClockIsFastStaysOut) {
  peer_error_s = 20;
  talk(8);
  ASSERT_EQ(accepted, 1);
  std::vector<Bytes> held;
  for (int second = 0; second < 32; ++second) {
    ++message.report[0];
    held.push_back(sealed(header_of()));
    EXPECT_EQ(replay(std::span(held).subspan(std::max(second - 20, 0), second < 20 ? 0 : 1)), 0) << second;
    tick += second < 20 ? 10 : 8;
  }
}

TEST_P(LinkReplay, FailsAtAReceiverWhoseClockIsBehindByItsAge) {
  const std::vector<Bytes> recorded = talk(12);
  ASSERT_EQ(accepted, 1);
  wait(45);
  own_error_s = -60;
  restart();
  link->set_neighbours(std::array{kPeer});
  for (int second = 0; second < 25; ++second) {
    EXPECT_EQ(replay(std::span(recorded).subspan(std::clamp(second - 4, 0, 11), 1)), 0) << second;
    tick += 8;
  }
}

INSTANTIATE_TEST_SUITE_P(Casts, LinkReplay, ::testing::Values(Cast::kUnicast, Cast::kMulticast));

}  // namespace
}  // namespace canopy::link::testing
