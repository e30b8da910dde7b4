#include "client/sequencer.h"

#include <gmock/gmock.h>

#include <random>

#include "client/json.h"
#include "support/outputs.h"

namespace canopy::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::no_fix;
using testing::some_fix;

constexpr std::int64_t due_ns(Epoch epoch) { return (epoch + 1) * kNsPerSecond + 250 * kNsPerMs; }

class Order : public ::testing::Test {
 protected:
  void arrive(const hal::Output& output, std::int64_t late_ns = -kNsPerMs) {
    sequencer_.receive(output, {due_ns(output.epoch)}, [&] { return due_ns(output.epoch) + late_ns; });
  }

  std::vector<std::string> lines_;
  hal::Output last_;
  Sequencer sequencer_{
      7, [this](const hal::Output& output) {
        lines_.push_back(std::to_string(output.epoch) + " " + std::string(status_name(output.status)));
        last_ = output;
      }};
};

TEST_F(Order, HandsOnWhatIsOnTime) {
  arrive(some_fix(1));
  arrive(no_fix(2));
  arrive(some_fix(3), 0);
  EXPECT_THAT(lines_, ElementsAre("1 fix", "2 no_fix", "3 fix"));
}

TEST_F(Order, FixOneNanosecondLateIsMissedAndHasNoPosition) {
  arrive(some_fix(1), 1);
  EXPECT_THAT(lines_, ElementsAre("1 missed"));
  EXPECT_THAT(last_.fix.satellites, IsEmpty());
  EXPECT_EQ(last_.fix.position.lat_deg, 0);
}

TEST_F(Order, LateNoFixIsMissedToo) {
  arrive(no_fix(1), 1);
  EXPECT_THAT(lines_, ElementsAre("1 missed"));
}

TEST_F(Order, SilenceIsMissedAtTheDeadlineAndTheLateFixIsDropped) {
  arrive(some_fix(1));
  EXPECT_EQ(sequencer_.next_deadline_ns(), due_ns(2) + 1);
  sequencer_.advance(due_ns(2));
  EXPECT_EQ(lines_.size(), 1);
  sequencer_.advance(due_ns(2) + 1);
  arrive(some_fix(2), 5);
  arrive(some_fix(3));
  EXPECT_THAT(lines_, ElementsAre("1 fix", "2 missed", "3 fix"));
}

TEST_F(Order, RepeatedAndEarlierEpochsAreDropped) {
  for (const Epoch epoch : {5, 5, 4, 6}) arrive(some_fix(epoch));
  EXPECT_THAT(lines_, ElementsAre("5 fix", "6 fix"));
}

TEST_F(Order, SkippedEpochsAreMissed) {
  for (const Epoch epoch : {1, 4}) arrive(some_fix(epoch));
  EXPECT_THAT(lines_, ElementsAre("1 fix", "2 missed", "3 missed", "4 fix"));
}

TEST_F(Order, JumpOfYearsWritesOnlyAnHour) {
  for (const Epoch epoch : {1, 100'000'000}) arrive(some_fix(epoch));
  EXPECT_EQ(lines_.size(), 3602);
}

TEST_F(Order, AnotherDevicesOutputIsDropped) {
  arrive(some_fix(1, 8));
  EXPECT_THAT(lines_, IsEmpty());
}

TEST_F(Order, DeviceThatNeverStartsIsMissedIfExpected) {
  sequencer_.advance(due_ns(2));
  EXPECT_THAT(lines_, IsEmpty());
  sequencer_.set_connected(false);
  sequencer_.expect(3, due_ns(3));
  sequencer_.advance(due_ns(4) + 1);
  EXPECT_THAT(lines_, ElementsAre("3 missed", "4 missed"));
  EXPECT_THAT(last_.reason, HasSubstr("down"));
}

TEST_F(Order, LateSamplesStayTheReasonWhileTheDeviceSaysSo) {
  arrive(hal::missed(7, 1, hal::Reason::kSamplesLate), 600 * kNsPerMs);
  sequencer_.advance(due_ns(2) + 1);
  EXPECT_EQ(last_.epoch, 2);
  EXPECT_EQ(last_.reason_code, hal::Reason::kSamplesLate);
  sequencer_.advance(due_ns(4) + 1);
  EXPECT_EQ(last_.reason_code, hal::Reason::kSilent);
}

TEST_F(Order, SamplesThatAreSecondsLateFromTheStartDelayNoMissedLine) {
  for (Epoch epoch = 1; epoch < 5; ++epoch) {
    arrive(hal::missed(7, epoch, hal::Reason::kSamplesLate), 3 * kNsPerSecond);
    sequencer_.advance(due_ns(epoch + 3) + 1);
    EXPECT_EQ(last_.epoch, epoch + 3);
    EXPECT_EQ(last_.reason_code, hal::Reason::kSamplesLate);
  }
}

TEST_F(Order, SamplesThatAreLaterThanAnyBufferHoldsDelayNoMissedLine) {
  arrive(hal::missed(7, 1, hal::Reason::kSamplesLate), 10 * kNsPerSecond);
  sequencer_.advance(due_ns(11) + 1);
  EXPECT_EQ(last_.epoch, 11);
}

class VagueDeadline : public Order {
 protected:
  static constexpr std::int64_t kDoubtNs = 200 * kNsPerMs;

  // From a device that has just started, and knows the time to 0.2 s.
  void arrive_vague(const hal::Output& output) {
    const Due due{due_ns(output.epoch) - kDoubtNs, kDoubtNs};
    sequencer_.receive(output, due, [&] { return due.earliest_ns - kNsPerMs; });
  }
  // Once it knows the time, it answers later again.
  bool hands_on_timely_fix(Epoch epoch) {
    sequencer_.advance(due_ns(epoch) - 60 * kNsPerMs);
    arrive(some_fix(epoch), -60 * kNsPerMs);
    return last_.epoch == epoch && last_.status == hal::Status::kFix;
  }
};

TEST_F(VagueDeadline, AfterARestartCostsNoLaterFix) {
  arrive(some_fix(1));
  for (const Epoch epoch : {8, 9}) arrive_vague(no_fix(epoch));
  EXPECT_TRUE(hands_on_timely_fix(11));
}

// A recording that lacks some samples has every later deadline earlier.
TEST_F(VagueDeadline, ThatIsEarlierAndSureIsTheDeadlineAtOnce) {
  arrive(some_fix(1));
  sequencer_.receive(no_fix(2), {due_ns(2) - kDoubtNs}, [] { return due_ns(1); });
  EXPECT_EQ(sequencer_.next_deadline_ns(), due_ns(3) - kDoubtNs + 1);
}

TEST_F(VagueDeadline, AtTheFirstStartCostsNoLaterFix) {
  arrive_vague(no_fix(1));
  EXPECT_TRUE(hands_on_timely_fix(2));
}

// As when it is restarted with a smaller --sample-delay-s. Its last line was a fix.
TEST_F(VagueDeadline, ThatARestartEndsCostsNoFix) {
  arrive_vague(some_fix(1));
  sequencer_.set_connected(false);
  sequencer_.advance(due_ns(2));
  sequencer_.set_connected(true);
  EXPECT_TRUE(hands_on_timely_fix(3));
}

TEST_F(VagueDeadline, KeepsNoFixStandingPastTheNextDeadline) {
  arrive_vague(some_fix(1));
  sequencer_.advance(due_ns(2) - kDoubtNs + 1);
  EXPECT_THAT(lines_, ElementsAre("1 fix", "2 missed"));
}

TEST_F(VagueDeadline, IsAwaitedForAtMostHalfASecond) {
  sequencer_.receive(no_fix(1), {due_ns(1), 60 * kNsPerSecond}, [] { return due_ns(1); });
  EXPECT_EQ(sequencer_.next_deadline_ns(), due_ns(2) + 500 * kNsPerMs + 1);
}

TEST_F(VagueDeadline, HandsOnNoOutputPastItsEarliest) {
  sequencer_.receive(some_fix(1), {due_ns(1), kDoubtNs}, [] { return due_ns(1) + 1; });
  EXPECT_THAT(lines_, ElementsAre("1 missed"));
}

TEST(Sequencer, FixThatGoesStaleWhileAGapIsFilledIsMissed) {
  std::int64_t now_ns = due_ns(1800) - 68 * kNsPerMs;
  hal::Output last;
  Sequencer sequencer(7, [&](const hal::Output& output) {
    last = output;
    now_ns += kNsPerMs;
  });
  sequencer.expect(1, now_ns + 3 * kNsPerSecond);
  sequencer.receive(some_fix(1800), {due_ns(1800)}, [&] { return now_ns; });
  EXPECT_EQ(last.epoch, 1800);
  EXPECT_EQ(last.reason_code, hal::Reason::kLate);
}

TEST(Sequencer, AnyDeviceKeepsToTheFirstThatItHears) {
  std::vector<DeviceId> devices;
  Sequencer sequencer(kAnyDevice, [&](const hal::Output& output) { devices.push_back(output.device); });
  sequencer.receive(some_fix(1, 8), {due_ns(1)}, [] { return 0; });
  sequencer.receive(some_fix(2, 9), {due_ns(2)}, [] { return 0; });
  sequencer.advance(due_ns(2) + 1);
  EXPECT_THAT(devices, ElementsAre(8, 8));
}

TEST(Sequencer, GivesOneLineAnEpochAndNoLateFixWhateverArrives) {
  std::mt19937_64 random(1);
  std::int64_t now_ns = due_ns(10) - 1;
  Epoch next = 10;
  int fixes = 0;
  Sequencer sequencer(7, [&](const hal::Output& output) {
    ASSERT_EQ(output.epoch, next++);
    if (output.status != hal::Status::kFix) return;
    ++fixes;
    ASSERT_LE(now_ns, due_ns(output.epoch));
  });
  sequencer.receive(some_fix(10), {due_ns(10)}, [&] { return now_ns; });
  for (int turn = 0; turn < 20000; ++turn) {
    now_ns += static_cast<std::int64_t>(random() % kNsPerSecond);
    const Epoch epoch = now_ns / kNsPerSecond - static_cast<Epoch>(random() % 4);
    if (random() % 3 != 0) sequencer.receive(some_fix(epoch), {due_ns(epoch)}, [&] { return now_ns; });
    if (random() % 2 == 0) continue;
    sequencer.advance(now_ns);
    ASSERT_GE(due_ns(next), now_ns);
  }
  EXPECT_GT(fixes, 1000);
}

}  // namespace
}  // namespace canopy::client
