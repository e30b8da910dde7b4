#include <gmock/gmock.h>
#include <sys/stat.h>

#include <thread>

#include "frontend/receiver.h"
#include "support/expected_failure.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::frontend {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::refusal;

constexpr int kFrameSamples = 16;

// The oscillator reads the same as the host's clock, which the test moves.
class FrontEnd : public ::testing::Test {
 protected:
  FrontEnd() { feeder_.set_clock(0, 0); }

  Receiver start() {
    const auto never = [] { return std::int64_t{0}; };
    return Receiver(
        feeder_.path(), [this] { return host_ns_; }, never, never);
  }
  void feed(std::int64_t from, std::int64_t to) {
    for (std::int64_t index = from; index < to; ++index) {
      std::ranges::fill(feeder_.begin_frame(index), hal::Sample{static_cast<std::int8_t>(index % 100), 1});
      feeder_.commit_frame(index);
    }
  }

  Feeder feeder_{kFrameSamples};
  std::int64_t host_ns_ = 0;
};

TEST_F(FrontEnd, FramesFromTheFutureStayHidden) {
  Receiver receiver = start();
  feed(0, 150);
  host_ns_ = 40 * kNsPerMs + 999;
  EXPECT_EQ(receiver.end_frame(), 40);
  ASSERT_EQ(receiver.frame(39).size(), kFrameSamples);
  EXPECT_EQ(receiver.frame(39).back().i, 39);
  EXPECT_TRUE(receiver.frame(40).empty());
  EXPECT_TRUE(receiver.frame(-1).empty());
}

TEST_F(FrontEnd, FramesThatItSleptThroughAreAbsentButNotLost) {
  Receiver receiver = start();
  EXPECT_EQ(feeder_.sleep_plan().around(15), nullptr);
  receiver.allow_sleep({{{{10, 20}}}});
  ASSERT_NE(feeder_.sleep_plan().around(19), nullptr);
  EXPECT_EQ(feeder_.sleep_plan().around(20), nullptr);
  feed(0, 10);
  for (std::int64_t index = 10; index < 20; ++index) feeder_.sleep_through(index);
  feed(21, 30);
  host_ns_ = 30 * kNsPerMs;
  ASSERT_EQ(receiver.end_frame(), 30);
  EXPECT_TRUE(receiver.frame(15).empty());
  for (std::int64_t index = 0; index < 30; ++index) EXPECT_EQ(receiver.is_lost(index), index == 20) << index;
}

TEST_F(FrontEnd, HoldsFourHundredFramesWhileTheFeederIsFarAhead) {
  Receiver receiver = start();
  feed(0, 5000 + kMaxFramesAhead);
  host_ns_ = 5000 * kNsPerMs;
  ASSERT_EQ(receiver.end_frame(), 5000);
  for (std::int64_t index = 4600; index < 5000; ++index) ASSERT_EQ(receiver.frame(index)[0].i, index % 100);
  EXPECT_FALSE(receiver.take_overrun());
}

TEST_F(FrontEnd, GapNeverShowsTheOlderFrameInItsPlace) {
  Receiver receiver = start();
  feed(0, 1000);
  feed(1010, 1020);
  feeder_.skip_to(1030);
  host_ns_ = 2 * kNsPerSecond;
  ASSERT_EQ(receiver.end_frame(), 1030);
  for (std::int64_t index = 990; index < 1030; ++index) {
    EXPECT_EQ(receiver.frame(index).empty(), index / 10 % 2 == 0) << index;
  }
}

TEST_F(FrontEnd, StalledReaderLearnsThatItsFrameWasOverwritten) {
  Receiver receiver = start();
  feed(0, 10);
  host_ns_ = 10 * kNsPerMs;
  receiver.end_frame();
  ASSERT_FALSE(receiver.frame(5).empty());
  feed(10, 5 + kRingFrames);
  EXPECT_FALSE(receiver.take_overrun());
  ASSERT_FALSE(receiver.frame(5).empty());
  feeder_.begin_frame(5 + kRingFrames);
  EXPECT_TRUE(receiver.take_overrun());
  EXPECT_TRUE(receiver.frame(5).empty());
}

TEST_F(FrontEnd, ClockFollowsItsRateAndNeverRunsBack) {
  feeder_.set_clock(0, 5 * kNsPerSecond, 2);
  Receiver receiver = start();
  host_ns_ = kNsPerSecond;
  EXPECT_EQ(receiver.now(), 6 * kNsPerSecond + 2000);
  EXPECT_EQ(receiver.host_time_ns(7 * kNsPerSecond + 4000), 2 * kNsPerSecond);
  feeder_.set_clock(host_ns_, 6 * kNsPerSecond);
  EXPECT_EQ(receiver.now(), 6 * kNsPerSecond + 2000);
}

// An output of this epoch, from a device whose time the signal last showed at `shown_at`.
hal::Output output_of(Epoch epoch, LocalNs shown_at) {
  hal::Output output;
  output.epoch = epoch;
  output.time_shown_at = shown_at;
  return output;
}

TEST_F(FrontEnd, JumpBackDelaysNoDeadlineUntilTheSignalShowsTheTimeAgain) {
  constexpr LocalNs kDue = 5250 * kNsPerMs;
  Receiver receiver = start();
  host_ns_ = 5100 * kNsPerMs;
  feeder_.set_clock(host_ns_, host_ns_ - 600 * kNsPerMs);
  receiver.poll();
  EXPECT_EQ(receiver.deadline(output_of(4, 0), kDue).monotonic_ns, kDue);
  host_ns_ = kDue + 1;
  EXPECT_EQ(receiver.deadline(output_of(4, 0), kDue).why_missed, hal::Reason::kClockJump);

  // The device has found the jump, so its next deadline is 600 ms earlier on its oscillator.
  const hal::Output next = output_of(6, 5200 * kNsPerMs);
  const Deadline deadline = receiver.deadline(next, 6650 * kNsPerMs);
  EXPECT_EQ(deadline.monotonic_ns, 7250 * kNsPerMs);
  EXPECT_EQ(deadline.why_missed, hal::Reason::kNone);
}

TEST_F(FrontEnd, ClockThatJittersDoesNotEatUpTheDeadline) {
  Receiver receiver = start();
  for (int second = 0; second < 600; ++second) {
    host_ns_ = second * kNsPerSecond;
    feeder_.set_clock(host_ns_, host_ns_ - second % 2 * 3 * kNsPerMs);
    receiver.poll();
    ASSERT_EQ(receiver.deadline(output_of(second, 0), host_ns_).monotonic_ns, host_ns_);
  }
}

TEST_F(FrontEnd, ReadingsComeOnceAndNotBeforeTheirTime) {
  Receiver receiver = start();
  feeder_.push(hal::MotionSample{100, 1, 2});
  feeder_.push(hal::BarometerSample{200, 30});
  feeder_.push(hal::AccelerationSample{200, 3, 4});
  feeder_.push(hal::RangingResult{9, 1, 2, 3, 4}, 200);
  host_ns_ = 150;
  const hal::Readings first = receiver.poll();
  ASSERT_EQ(first.motion.size(), 1);
  EXPECT_EQ(first.motion[0].north_m_s, 2);
  EXPECT_THAT(first.barometer, IsEmpty());
  EXPECT_THAT(first.acceleration, IsEmpty());
  EXPECT_THAT(first.ranging, IsEmpty());
  host_ns_ = 200;
  const hal::Readings second = receiver.poll();
  EXPECT_THAT(second.motion, IsEmpty());
  EXPECT_EQ(second.barometer.size(), 1);
  ASSERT_EQ(second.acceleration.size(), 1);
  EXPECT_EQ(second.acceleration[0].north_m_s2, 4);
  ASSERT_EQ(second.ranging.size(), 1);
  EXPECT_EQ(second.ranging[0].peer_replied, 3);
}

TEST_F(FrontEnd, RestartGetsTheLatestStateAndNoOldReadings) {
  gnss::NavigationData navigation;
  navigation.ephemerides.emplace_back().prn = 4;
  navigation.next_leap = gnss::GpsTime{77, 0};
  feeder_.set_navigation(navigation);
  hal::Assistance assistance;
  assistance.link_kbit_s = 300;
  feeder_.set_assistance(assistance);
  feeder_.set_neighbours(std::array{Neighbour{9, {1, 2}}, Neighbour{3, {4, 5}}});
  feeder_.push(hal::MotionSample{100, 1, 2});
  start().poll();

  host_ns_ = kNsPerSecond;
  Receiver receiver = start();
  const hal::Readings readings = receiver.poll();
  ASSERT_TRUE(readings.navigation && readings.assistance && readings.neighbours);
  EXPECT_EQ(readings.navigation->ephemerides.at(0).prn, 4);
  EXPECT_EQ(readings.navigation->next_leap, (gnss::GpsTime{77, 0}));
  EXPECT_EQ(readings.assistance->link_kbit_s, 300);
  EXPECT_THAT(*readings.neighbours, ElementsAre(9, 3));
  EXPECT_THAT(readings.motion, IsEmpty());
  EXPECT_EQ(receiver.address_of(3), (os::UdpAddress{4, 5}));
  EXPECT_EQ(receiver.address_of(4), std::nullopt);
  const hal::Readings again = receiver.poll();
  EXPECT_FALSE(again.navigation || again.assistance || again.neighbours);
}

TEST(AddressBook, TriesEachAddressOfASilentNeighbourAndKeepsTheOneThatItSpeaksFrom) {
  const os::UdpAddress old = os::parse_udp_address("192.0.2.1:1");
  const os::UdpAddress present = os::parse_udp_address("192.0.2.2:1");
  const std::vector<Neighbour> list{{7, old}, {7, os::parse_udp_address("[2001:db8::1]:1")}, {7, present}};
  AddressBook book;
  book.list(list);
  for (const os::UdpAddress& next : {present, old}) {
    book.try_another(7);
    EXPECT_EQ(book.address_of(7), next);
  }
  book.note_source(7, os::parse_udp_address("[::ffff:192.0.2.2]:1"));
  book.list(list);
  EXPECT_EQ(book.address_of(7), present);
  book.note_source(7, os::parse_udp_address("192.0.2.9:2"));
  EXPECT_EQ(book.address_of(7), old);
  book.try_another(7);
  book.list({list[0], list[1]});
  EXPECT_EQ(book.address_of(7), old);
}

TEST(AddressBook, KeepsTheInterfaceThatANeighbourHasJustSpokenOnThroughProbes) {
  const os::UdpAddress present = os::parse_udp_address("[fe80::1%2]:1");
  AddressBook book;
  book.set_own(os::parse_udp_address("[::]:1"));
  book.list({{7, os::parse_udp_address("[fe80::1%1]:1")}, {7, present}});
  book.note_source(7, present);
  for (int probes = 0; probes < 3; ++probes, book.try_another(7)) EXPECT_EQ(book.address_of(7), present);
}

TEST(AddressBook, TriesTheOtherNetworkSoonAfterOneFails) {
  const os::UdpAddress failed = os::parse_udp_address("192.0.2.1:1");
  const os::UdpAddress other = os::parse_udp_address("198.51.100.1:1");
  AddressBook book;
  book.list({{7, failed}, {7, other}, {8, failed}, {8, other}});
  book.note_source(7, failed);
  book.note_source(8, failed, true);
  std::this_thread::sleep_for(std::chrono::seconds(4));
  book.try_another(7);
  EXPECT_EQ(book.address_of(7), other);
  book.try_another(8);
  EXPECT_EQ(book.address_of(8), failed) << "a guest keeps the address of its last request";
}

TEST(AddressBook, AnswersANeighbourWithSeveralAddressesAtOneThatTheListLacks) {
  const auto at = [](const std::string& host) { return os::parse_udp_address("[2001:db8::" + host + "]:1"); };
  const std::vector<Neighbour> list{{7, at("1")}, {7, at("2")}, {8, at("1")}};
  AddressBook book;
  book.set_own(os::parse_udp_address("[::]:1"));
  book.list(list);
  for (const char* source : {"33", "44", "2"}) {
    for (const DeviceId id : {7, 8}) book.note_source(id, at(source));
    book.list(list);
    EXPECT_EQ(book.address_of(7), at(source));
    EXPECT_EQ(book.address_of(8), at("1"));
  }
}

TEST_F(FrontEnd, ANeighbourAtSeveralAddressesHasTheFirstThatTheSocketCanSendTo) {
  const std::array addresses{os::parse_udp_address("[2001:db8::1]:1"), os::parse_udp_address("192.0.2.1:1"),
                             os::parse_udp_address("192.0.2.2:1")};
  std::vector<Neighbour> list;
  for (DeviceId id = 20; id > 0; --id) {
    for (const os::UdpAddress& address : addresses) list.push_back({id, address});
  }
  feeder_.set_neighbours(list);
  Receiver receiver = start();
  receiver.poll();
  for (const auto& [own, index] : {std::pair{"0.0.0.0:4710", 1}, {"[::]:4710", 0}}) {
    receiver.announce(os::parse_udp_address(own));
    for (DeviceId id = 1; id <= 20; ++id) ASSERT_EQ(receiver.address_of(id), addresses.at(index)) << own;
  }
}

TEST_F(FrontEnd, FeederHearsRequestsAndTheAddress) {
  Receiver receiver = start();
  receiver.announce({0x7F000001, 4710});
  receiver.request_ranging(9, 1234);
  EXPECT_EQ(feeder_.daemon_address(), (os::UdpAddress{0x7F000001, 4710}));
  const RangingRequest request = feeder_.take_ranging_requests().at(0);
  EXPECT_EQ(request.peer, 9);
  EXPECT_EQ(request.token, 1234);
  EXPECT_TRUE(feeder_.take_ranging_requests().empty());
}

TEST(FrontEndFile, ClosesWithItsFeeder) {
  const testing::Scratch scratch;
  auto feeder = std::make_unique<Feeder>(kFrameSamples, scratch / "front");
  feeder->set_clock(0, 0);
  const Receiver receiver(scratch / "front");
  EXPECT_FALSE(receiver.closed());
  feeder.reset();
  EXPECT_TRUE(receiver.closed());
  EXPECT_THAT(refusal([&] { Receiver(scratch / "front"); }), HasSubstr("has closed"));
}

TEST(FrontEndFile, AnythingElseIsRefused) {
  const testing::Scratch scratch;
  for (const std::size_t size : {0, 4 << 20}) {
    EXPECT_THAT(refusal([&] { Receiver(scratch.write("samples.bin", std::string(size, 'x'))); }),
                HasSubstr("use --samples"));
  }
  EXPECT_THAT(refusal([] { Feeder(kMaxSamplesPerFrame + 1); }), HasSubstr("25000"));
}

TEST(Shared, ReaderNeverSeesAHalfWrittenValue) {
  using Value = std::array<std::uint64_t, 64>;
  constexpr std::uint64_t kLast = 200'000;
  const auto slot = std::make_unique<Slot<Value>>();
  const auto ring = std::make_unique<Ring<Value, 4>>();
  const std::jthread writer([&] {
    for (std::uint64_t k = 1; k <= kLast; ++k) {
      slot->write([&](Value& value) { value.fill(k); });
      ring->push(slot->value);
    }
  });
  std::uint64_t seen = 0;
  std::uint64_t cursor = 0;
  for (std::uint64_t newest = 0; newest < kLast;) {
    Value copy{};
    if (slot->read(seen, [&](const Value& value) { copy = value; })) {
      ASSERT_THAT(copy, ::testing::Each(copy[0]));
    }
    std::vector<Value> values;
    ring->take(cursor, values);
    for (const Value& value : values) {
      ASSERT_THAT(value, ::testing::Each(value[0]));
      ASSERT_GT(value[0], std::exchange(newest, value[0]));
    }
  }
}

TEST(Feeder, ReplacesAnEarlierFeedersFileAndNoOther) {
  const testing::Scratch scratch;
  const Feeder first(1, scratch / "memory");
  EXPECT_NO_THROW(Feeder(2, scratch / "memory"));
  const auto mine = scratch.write("samples.bin", "a recording of mine");
  EXPECT_THAT(refusal([&] { Feeder(1, mine); }), HasSubstr("would be lost"));
  EXPECT_TRUE(testing::read_text(mine) == "a recording of mine");
}

TEST(Receiver, TellsOnceOfFramesThatWereSkippedSinceItAttached) {
  Feeder feeder(1);
  feeder.set_clock(0, 0);
  feeder.note_skip(5);
  Receiver receiver(feeder.path());
  feeder.note_skip(64);
  EXPECT_DOUBLE_EQ(receiver.poll().skipped_s, 0.064);
  EXPECT_EQ(receiver.poll().skipped_s, 0);
}

TEST(Receiver, TellsOfOverdueFramesUntilTheFeederTakesThatBack) {
  Feeder feeder(1);
  feeder.set_clock(0, 0);
  Receiver receiver(feeder.path());
  feeder.set_overdue(64);
  for (int poll = 0; poll < 2; ++poll) EXPECT_DOUBLE_EQ(receiver.poll().overdue_s, 0.064);
  feeder.set_overdue(0);
  EXPECT_EQ(receiver.poll().overdue_s, 0);
}

TEST(Feeder, ItsFilesGroupMayWriteUnderTheUsualUmask) {
  const testing::Scratch dir;
  const mode_t before = ::umask(022);
  const Feeder feeder(1, dir / "block");
  ::umask(before);
  EXPECT_EQ(std::filesystem::status(dir / "block").permissions(), std::filesystem::perms{0660});
}

}  // namespace
}  // namespace canopy::frontend
