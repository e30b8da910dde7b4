// Devices that wait for a core, and not for their own computing.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "device/load_shedder.h"
#include "device/schedule.h"

namespace canopy::device {
namespace {

constexpr LocalNs kAnswerNs = 8 * kNsPerMs;
// At a device's other steps, for each device on its core.
constexpr LocalNs kOtherWaitNs = 4 * kNsPerMs;

void close_epoch(LoadShedder& shedder, LocalNs wanted_ms, LocalNs computed_ms, bool has_searched = false) {
  for (int step = 0; step < 10; ++step) shedder.note_step(wanted_ms * kNsPerMs / 10);
  shedder.note_computing(computed_ms * kNsPerMs);
  shedder.close_epoch(has_searched, false);
}

TEST(SharedCore, CallsForNoHasteAndCostsNoSignalWhileTheAnswersAreInTime) {
  LoadShedder waiting(1);
  LoadShedder slow(1);
  for (int epoch = 0; epoch < 20; ++epoch) {
    for (LoadShedder* shedder : {&waiting, &slow}) {
      shedder->note_answer(0, 140 * kNsPerMs, epoch % 10 == 0);
      close_epoch(*shedder, 850, shedder == &slow ? 850 : 30);
    }
  }
  EXPECT_TRUE(waiting.is_short() && waiting.shedding().fine_bounds);
  EXPECT_FALSE(waiting.is_hurried() || waiting.shedding().signal || waiting.shedding().most_peers);
  EXPECT_TRUE(slow.is_hurried() && slow.shedding().signal);
  EXPECT_FALSE(slow.should_rest(0));
  EXPECT_EQ(slow.slot(), 0);
}

TEST(SharedCore, HurriesADeviceThatGoesOnMissingUntilItsAnswersFitAgain) {
  LoadShedder shedder(1);
  const auto run = [&](int epochs, int answer_ms, bool is_late, int wanted_ms) {
    for (int epoch = 0; epoch < epochs; ++epoch) {
      shedder.note_answer(0, answer_ms * kNsPerMs, is_late);
      close_epoch(shedder, wanted_ms, 30);
    }
    return shedder.is_hurried();
  };
  EXPECT_FALSE(run(3, 250, true, 500));
  EXPECT_TRUE(run(1, 250, true, 500));
  EXPECT_TRUE(run(60, 250, false, 500));
  EXPECT_FALSE(run(4, 10, false, 40));
}

TEST(SharedCore, MissesCostALargePoolOnlyThePeersThatItsBoundCanSpare) {
  const auto run = [](LoadShedder& shedder, int epochs, double sound_bound_m, bool is_late) {
    for (int epoch = 0; epoch < epochs; ++epoch) {
      shedder.note_answer(0, is_late ? 150 * kNsPerMs : kAnswerNs, is_late);
      shedder.note_fix(static_cast<int>(shedder.shedding().most_peers.value_or(100)), sound_bound_m);
      close_epoch(shedder, is_late ? 300 : 40, 30);
    }
    return shedder.shedding().most_peers;
  };
  LoadShedder strong(1);
  LoadShedder faint(1);
  EXPECT_EQ(run(strong, 5, 38, false), std::nullopt);
  EXPECT_EQ(run(strong, 3, 38, true), 64U);
  EXPECT_EQ(run(faint, 3, 65, true), std::nullopt);
  EXPECT_EQ(run(strong, 33, 38, false), std::nullopt);
}

TEST(SharedCore, AColdStartsSearchesLeaveNoHasteBehind) {
  LoadShedder shedder(1);
  shedder.note_answer(0, kAnswerNs, false);
  close_epoch(shedder, 900, 800, true);
  EXPECT_TRUE(shedder.is_short());
  EXPECT_FALSE(shedder.is_hurried());
}

TEST(SharedCore, AnEarlyAnswerLeavesThePeersTimetableAlone) {
  Schedule schedule;
  schedule.close(0.2);
  const Timetable usual = Schedule().plan({.needs_ranges = true});
  const Timetable first = schedule.plan({.needs_ranges = true});
  EXPECT_LT(first.fuse_s, 1.06);
  EXPECT_EQ(first.sent_s, usual.sent_s);
  EXPECT_EQ(first.ranging_s, usual.ranging_s);
  EXPECT_DOUBLE_EQ(first.grids_by_s, usual.fuse_s);
  EXPECT_DOUBLE_EQ(schedule.plan({.slot = 1}).fuse_s, usual.fuse_s);
}

TEST(SharedCore, ItsMarginEndsSoonAfterTheWaitsDo) {
  Schedule schedule;
  for (int epoch = 0; epoch < 10; ++epoch) schedule.close(0.3);
  for (int epoch = 0; epoch < 7; ++epoch) schedule.close(0.008);
  EXPECT_GT(schedule.plan({}).fuse_s, 1.13);
}

// One core that serves the answers in the order of their slots.
class Queue {
 public:
  explicit Queue(std::size_t size) {
    for (std::size_t k = 0; k < size; ++k) members_.push_back({LoadShedder(k)});
  }
  // The timely answers of each of the first `count` devices.
  std::vector<int> run(std::size_t count, int epochs) {
    std::vector<int> timely(count);
    std::vector<std::size_t> order(count);
    std::iota(order.begin(), order.end(), 0);
    for (int epoch = 0; epoch < epochs; ++epoch) {
      std::ranges::sort(order, {}, [&](std::size_t k) { return members_[k].table().fuse_s; });
      LocalNs now = 0;
      for (const std::size_t k : order)
        timely[k] += members_[k].serve(now, std::ssize(order) * kOtherWaitNs) ? 1 : 0;
    }
    return timely;
  }

 private:
  struct Member {
    LoadShedder shedder;
    Schedule schedule{};

    Timetable table() const {
      return schedule.plan({.is_hurried = shedder.is_hurried(),
                            .slot = shedder.slot(),
                            .extra_margin_s = shedder.extra_margin_s()});
    }
    bool serve(LocalNs& now, LocalNs other_waits_ns) {
      constexpr LocalNs kDeadlineNs = 1250 * kNsPerMs;
      const Timetable planned = table();
      const LocalNs wake = std::llround(planned.fuse_s * 1e9);
      now = std::max(now, wake);
      const LocalNs waited_ns = now - wake;
      const bool rests = shedder.should_rest(kDeadlineNs - now);
      now += rests ? 0 : kAnswerNs;
      rests ? shedder.note_rest(waited_ns) : shedder.note_answer(waited_ns, kAnswerNs, now > kDeadlineNs);
      schedule.close_slot(planned, static_cast<double>(now - wake) * 1e-9, shedder.is_hurried());
      shedder.note_wait(waited_ns + other_waits_ns);
      close_epoch(shedder, 25, 25);
      return !rests && now <= kDeadlineNs;
    }
  };
  std::vector<Member> members_;
};

// The usual margin holds 25 answers, and a hurried one 47.
TEST(SharedCore, MostAnswersOfEveryDeviceStayInTimeAndAllComeBack) {
  for (const std::size_t devices : {30U, 45U}) {
    Queue queue(devices);
    queue.run(devices, 10);
    const std::vector<int> timely = queue.run(devices, 100);
    const int total = std::reduce(timely.begin(), timely.end());
    EXPECT_GE(total, 0.85 * 100 * static_cast<double>(devices)) << devices;
    EXPECT_GE(std::ranges::min(timely), 0.6 * total / static_cast<double>(devices)) << devices;
    queue.run(10, 5);
    EXPECT_EQ(std::ranges::min(queue.run(10, 20)), 20) << devices;
  }
}

}  // namespace
}  // namespace canopy::device
