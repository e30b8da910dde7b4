#include "device/cpu_meter.h"

#include <gtest/gtest.h>

#include "device/epoch_guard.h"
#include "device/epoch_plan.h"

namespace canopy::device {
namespace {

struct Load {
  int answer_ms = 0;
  int other_ms = 0;
  bool is_late = false;
  bool hears_a_sample = false;
};

Shedding run(CpuMeter& meter, int epochs, const Load& load) {
  for (int epoch = 0; epoch < epochs; ++epoch) {
    for (int step = 0; step < 10; ++step) meter.note_step((load.answer_ms + load.other_ms) * kNsPerMs / 10);
    meter.note_answer({0, load.answer_ms * kNsPerMs, load.is_late});
    meter.close_epoch(false, load.hears_a_sample);
  }
  return meter.budget().shedding;
}

TEST(CpuMeter, ShedsBoundsThenSignalThenPeersAndTakesThemBackWithinFiveEpochs) {
  CpuMeter meter(1);
  constexpr Load kSwamped{350, 500, true};
  Shedding shedding = run(meter, 1, kSwamped);
  EXPECT_TRUE(shedding.fine_bounds && !shedding.signal && !shedding.most_peers);
  shedding = run(meter, 1, kSwamped);
  EXPECT_TRUE(shedding.signal && !shedding.most_peers);
  shedding = run(meter, 20, kSwamped);
  EXPECT_TRUE(shedding.searches && shedding.most_peers);
  EXPECT_EQ(shedding.most_peers, 48U);
  shedding = run(meter, 5, {5, 10});
  EXPECT_FALSE(shedding.fine_bounds || shedding.signal || shedding.most_peers);
}

TEST(CpuMeter, GivesNoSignalForAQuickerAnswerUnlessTheMachineIsBusyAndThePoolCanSpareIt) {
  const auto sheds_signal = [](const Load& load) {
    CpuMeter meter(1);
    return run(meter, 10, load).signal;
  };
  EXPECT_TRUE(sheds_signal({260, 150}));
  EXPECT_FALSE(sheds_signal({260, 30}));
  EXPECT_FALSE(sheds_signal({.answer_ms = 260, .other_ms = 150, .hears_a_sample = true}));
}

TEST(CpuMeter, GivesUpTheOwnPartOnlyIfASlowProcessorMakesItsAnswersLate) {
  CpuMeter meter(1);
  constexpr Load kLate{350, 500, true};
  EXPECT_FALSE(run(meter, 10, kLate).own_part);
  meter.note_processor(true);
  EXPECT_FALSE(run(meter, 10, {200, 500}).own_part);
  EXPECT_TRUE(run(meter, 2, kLate).own_part);
  const Timetable table = plan_epoch({}, {.shedding = {.own_part = true}, .is_hurried = true}).table;
  EXPECT_EQ(table.end_s, table.sent_s.back());
  EXPECT_EQ(table.own_s, table.end_s);
  EXPECT_FALSE(run(meter, 2, {5, 10}).own_part);
}

TEST(CpuMeter, TakesAPauseForNoLackOfCpu) {
  CpuMeter meter(1);
  meter.note_wait(2 * kNsPerSecond);
  meter.note_answer({400 * kNsPerMs, 5 * kNsPerMs, true});
  meter.close_epoch(false, false);
  EXPECT_FALSE(meter.is_hurried() || meter.budget().shedding.searches);
}

TEST(HurriedSchedule, CutsALoneDevicesPartInTimeToSendIt) {
  const Timetable table = plan_epoch({.is_alone = true}, {.is_hurried = true, .lateness_s = 0.35}).table;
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
