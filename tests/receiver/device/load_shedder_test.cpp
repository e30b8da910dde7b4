#include "device/load_shedder.h"

#include <gtest/gtest.h>

#include "device/epoch_guard.h"
#include "device/schedule.h"

namespace canopy::device {
namespace {

struct Load {
  int answer_ms = 0;
  int other_ms = 0;
  bool is_late = false;
  bool hears_a_sample = false;
};

const Shedding& run(LoadShedder& shedder, int epochs, const Load& load) {
  for (int epoch = 0; epoch < epochs; ++epoch) {
    for (int step = 0; step < 10; ++step) shedder.note_step((load.answer_ms + load.other_ms) * kNsPerMs / 10);
    shedder.note_answer(0, load.answer_ms * kNsPerMs, load.is_late);
    shedder.close_epoch(false, load.hears_a_sample);
  }
  return shedder.shedding();
}

TEST(LoadShedder, ShedsBoundsThenSignalThenPeersAndTakesThemBackWithinFiveEpochs) {
  LoadShedder shedder(1);
  constexpr Load kSwamped{350, 500, true};
  const Shedding& shedding = run(shedder, 1, kSwamped);
  EXPECT_TRUE(shedding.fine_bounds && !shedding.signal && !shedding.most_peers);
  run(shedder, 1, kSwamped);
  EXPECT_TRUE(shedding.signal && !shedding.most_peers);
  run(shedder, 20, kSwamped);
  EXPECT_TRUE(shedding.searches && shedding.most_peers);
  EXPECT_EQ(shedding.most_peers, 48U);
  run(shedder, 5, {5, 10});
  EXPECT_FALSE(shedding.fine_bounds || shedding.signal || shedding.most_peers);
}

TEST(LoadShedder, GivesNoSignalForAQuickerAnswerUnlessTheMachineIsBusyAndThePoolCanSpareIt) {
  const auto sheds_signal = [](const Load& load) {
    LoadShedder shedder(1);
    return run(shedder, 10, load).signal;
  };
  EXPECT_TRUE(sheds_signal({260, 150}));
  EXPECT_FALSE(sheds_signal({260, 30}));
  EXPECT_FALSE(sheds_signal({.answer_ms = 260, .other_ms = 150, .hears_a_sample = true}));
}

TEST(LoadShedder, GivesUpTheOwnPartOnlyIfASlowProcessorMakesItsAnswersLate) {
  LoadShedder shedder(1);
  constexpr Load kLate{350, 500, true};
  EXPECT_FALSE(run(shedder, 10, kLate).own_part);
  shedder.note_processor(true);
  EXPECT_FALSE(run(shedder, 10, {200, 500}).own_part);
  EXPECT_TRUE(run(shedder, 2, kLate).own_part);
  const Timetable table = Schedule().plan({.is_hurried = true, .skips_own_part = true});
  EXPECT_EQ(table.end_s, table.sent_s.back());
  EXPECT_EQ(table.own_s, table.end_s);
  EXPECT_FALSE(run(shedder, 2, {5, 10}).own_part);
}

TEST(LoadShedder, TakesAPauseForNoLackOfCpu) {
  LoadShedder shedder(1);
  shedder.note_wait(2 * kNsPerSecond);
  shedder.note_answer(400 * kNsPerMs, 5 * kNsPerMs, true);
  shedder.close_epoch(false, false);
  EXPECT_FALSE(shedder.is_hurried() || shedder.shedding().searches);
}

TEST(HurriedSchedule, CutsALoneDevicesPartInTimeToSendIt) {
  Schedule schedule;
  schedule.close(0.35, true);
  const Timetable table = schedule.plan({.is_alone = true, .is_hurried = true});
  EXPECT_LT(table.fuse_s, 0.9);
  EXPECT_LT(table.sent_s.back(), table.fuse_s);
}

TEST(EpochGuard, TellsAWaitForACoreFromALeapByTheHostsClock) {
  constexpr Epoch kEpoch = 1'400'000'000;
  Tracker tracker;
  hal::Assistance assistance;
  assistance.time.seconds = kEpoch;
  assistance.at = kNsPerSecond;
  tracker.assist(assistance);
  EpochGuard guard(tracker, 0);
  guard.watch(guard.plan(1000 * kNsPerMs), 7000 * kNsPerMs);
  guard.watch(1400 * kNsPerMs, 7400 * kNsPerMs);
  EXPECT_EQ(guard.objection(kEpoch), hal::Reason::kNone);
  guard.watch(2100 * kNsPerMs, 7800 * kNsPerMs);
  EXPECT_EQ(guard.objection(kEpoch), hal::Reason::kClockJump);
}

}  // namespace
}  // namespace canopy::device
