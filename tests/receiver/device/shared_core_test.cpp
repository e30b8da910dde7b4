// Devices that wait for a core, and not for their own computing.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "device/cpu_meter.h"
#include "device/epoch_plan.h"

namespace canopy::device {
namespace {

constexpr LocalNs kAnswerNs = 8 * kNsPerMs;
// At a device's other steps, for each device on its core.
constexpr LocalNs kOtherWaitNs = 4 * kNsPerMs;

void close_epoch(CpuMeter& meter, LocalNs wanted_ms, LocalNs computed_ms, bool has_searched = false) {
  for (int step = 0; step < 10; ++step) meter.note_step(wanted_ms * kNsPerMs / 10);
  meter.note_computing(computed_ms * kNsPerMs);
  meter.close_epoch(has_searched, false);
}

// The answer computes for kAnswerNs, and waits for the rest of its time.
void run(CpuMeter& meter, int epochs, int answer_ms, bool is_late, int wanted_ms) {
  for (int epoch = 0; epoch < epochs; ++epoch) {
    meter.note_answer({.worked_ns = answer_ms * kNsPerMs, .is_late = is_late, .computed_ns = kAnswerNs});
    close_epoch(meter, wanted_ms, 30);
  }
}

TEST(SharedCore, CallsForNoHasteAndCostsNoSignalWhileTheAnswersAreInTime) {
  CpuMeter waiting(1);
  CpuMeter slow(1);
  for (int epoch = 0; epoch < 20; ++epoch) {
    for (CpuMeter* meter : {&waiting, &slow}) {
      meter->note_answer({0, 140 * kNsPerMs, epoch % 10 == 0});
      close_epoch(*meter, 850, meter == &slow ? 850 : 30);
    }
  }
  EXPECT_TRUE(waiting.is_short() && waiting.budget().shedding.fine_bounds);
  EXPECT_FALSE(waiting.is_hurried() || waiting.budget().shedding.signal ||
               waiting.budget().shedding.most_peers);
  EXPECT_TRUE(slow.is_hurried() && slow.budget().shedding.signal);
  EXPECT_FALSE(slow.should_rest(0));
  EXPECT_FALSE(slow.budget().slot);
}

TEST(SharedCore, ADeviceThatGoesOnMissingAnswersEarlyAndAsksNothingOfItsPeers) {
  CpuMeter meter(1);
  run(meter, 4, 250, true, 500);
  EXPECT_LT(plan_epoch({}, meter.budget()).table.fuse_s, 0.95);
  run(meter, 56, 250, true, 500);
  EXPECT_FALSE(meter.is_hurried());
  const Timetable table = plan_epoch({}, meter.budget()).table;
  EXPECT_LT(table.fuse_s, 0.95);
  EXPECT_GE(table.sent_s.back(), 0.76);
  EXPECT_DOUBLE_EQ(table.grids_by_s, 1.18);
  run(meter, 5, 10, false, 35);
  const Timetable after = plan_epoch({}, meter.budget()).table;
  EXPECT_GT(after.fuse_s, 1.16);
  EXPECT_DOUBLE_EQ(after.sent_s.back(), 0.86);
}

TEST(SharedCore, CostsTheOwnPartOnlyWhereThePoolCarriesTheFixAndRangesLimitTheRide) {
  const auto keeps_own_part = [](int peers, bool needs_ranges) {
    CpuMeter meter(1);
    for (int epoch = 0; epoch < 20; ++epoch) {
      meter.note_fix(peers, 40);
      run(meter, 1, 60, false, 150);
    }
    Budget budget = meter.budget();
    budget.slot.value().place = 1;
    return plan_epoch({.needs_ranges = needs_ranges}, budget).table.logs_own_part;
  };
  EXPECT_FALSE(keeps_own_part(30, true));
  EXPECT_TRUE(keeps_own_part(5, true));
  EXPECT_TRUE(keeps_own_part(30, false));
}

TEST(SharedCore, MissesCostALargePoolOnlyThePeersThatItsBoundCanSpare) {
  const auto peers_after = [](CpuMeter& meter, int epochs, double sound_bound_m, bool is_late) {
    for (int epoch = 0; epoch < epochs; ++epoch) {
      meter.note_answer(
          {.worked_ns = is_late ? 150 * kNsPerMs : kAnswerNs, .is_late = is_late, .computed_ns = kAnswerNs});
      meter.note_fix(static_cast<int>(meter.budget().shedding.most_peers.value_or(100)), sound_bound_m);
      close_epoch(meter, is_late ? 300 : 40, 30);
    }
    return meter.budget().shedding.most_peers;
  };
  CpuMeter strong(1);
  CpuMeter faint(1);
  EXPECT_EQ(peers_after(strong, 5, 38, false), std::nullopt);
  EXPECT_EQ(peers_after(strong, 3, 38, true), 64U);
  EXPECT_EQ(peers_after(faint, 3, 65, true), std::nullopt);
  EXPECT_EQ(peers_after(strong, 33, 38, false), std::nullopt);
}

TEST(SharedCore, AColdStartsSearchesLeaveNoHasteBehind) {
  CpuMeter meter(1);
  meter.note_answer({0, kAnswerNs, false});
  close_epoch(meter, 900, 800, true);
  EXPECT_TRUE(meter.is_short());
  EXPECT_FALSE(meter.is_hurried());
}

TEST(SharedCore, AnEarlyAnswerLeavesThePeersTimetableAlone) {
  const EpochPlan usual = plan_epoch({.needs_ranges = true}, {});
  const auto at = [](double place) {
    return plan_epoch({.needs_ranges = true}, {.slot = {{0.13, place, 0.04}}});
  };
  EXPECT_LT(at(0).table.fuse_s, 1.06);
  EXPECT_EQ(at(0).table.sent_s, usual.table.sent_s);
  EXPECT_EQ(at(0).ranging.at_s, usual.ranging.at_s);
  EXPECT_DOUBLE_EQ(at(0).table.grids_by_s, usual.table.fuse_s);
  EXPECT_DOUBLE_EQ(at(1).table.fuse_s, usual.table.fuse_s);
}

TEST(SharedCore, ADeviceWithoutAFixKeepsALateSlotAndSteersAtOnce) {
  const Budget budget{.slot = {{0.2, 0}}};
  EXPECT_TRUE(plan_epoch({}, budget).closes_after_deadline);
  for (const State state : {State::kCold, State::kTiming, State::kLost, State::kTunnel, State::kRegaining}) {
    EXPECT_GT(plan_epoch({.state = state}, budget).table.fuse_s, 1.09);
    EXPECT_FALSE(plan_epoch({.state = state}, budget).closes_after_deadline);
  }
}

TEST(SharedCore, AFindIsFollowedUpWithoutATurnUnlessTheProcessorIsSlow) {
  Budget budget{.shedding = {.searches = true}, .slot = {{0.1, 0}}};
  const EpochPlan plan = plan_epoch({.state = State::kTiming}, budget);
  EXPECT_TRUE(plan.may_search);
  EXPECT_FALSE(plan.may_begin_rounds);
  budget.is_hurried = true;
  EXPECT_FALSE(plan_epoch({.state = State::kTiming}, budget).may_search);
}

TEST(SharedCore, OnlySearchesThatAreCutShortCostTurns) {
  const auto turns = [](bool are_cut_short) {
    CpuMeter meter(1);
    run(meter, 4, 60, false, 150);
    int count = 0;
    for (int epoch = 0; epoch < 200; ++epoch) {
      const bool has_turn = !meter.budget().shedding.searches;
      if (has_turn) meter.note_search(are_cut_short);
      count += has_turn ? 1 : 0;
      close_epoch(meter, 800, 80, has_turn);
    }
    return count;
  };
  EXPECT_EQ(turns(false), 200);
  EXPECT_LT(turns(true), 40);
  EXPECT_GT(turns(true), 10);
}

TEST(SharedCore, MessagesAreTakenInAsTheyComeUntilTheAnswersBegin) {
  const Timetable table = plan_epoch({}, {.slot = {{0.2, 0.9}}}).table;
  ASSERT_GE(table.intakes_s.size(), 2U);
  EXPECT_LT(table.intakes_s.front(), table.sent_s.back() + 0.13);
  EXPECT_GT(table.intakes_s.back(), 0.92);
  EXPECT_LE(table.intakes_s.back(), 0.98);
}

TEST(SharedCore, ARoundOfRangingMovesByLessThanItsMessage) {
  const Situation situation{.has_clocks = false, .needs_ranges = true};
  const EpochPlan usual = plan_epoch(situation, {});
  const EpochPlan crowded = plan_epoch(situation, {.slot = {{0.2, 1}}});
  EXPECT_GT(usual.table.sent_s.back() - crowded.table.sent_s.back(), 0.07);
  EXPECT_LT(usual.ranging.at_s.value() - crowded.ranging.at_s.value(), 0.05);
}

TEST(SharedCore, TheMissesOfAColdStartLeaveTheSlotsUseful) {
  CpuMeter meter(1);
  for (int epoch = 0; epoch < 20; ++epoch) {
    meter.note_answer(
        {.worked_ns = 200 * kNsPerMs, .is_late = true, .computed_ns = kAnswerNs, .has_kept_slot = false});
    close_epoch(meter, 500, 30);
  }
  EXPECT_LE(meter.budget().slot.value().span_s, 0.2);
}

TEST(SharedCore, ItsMarginEndsSoonAfterTheWaitsDo) {
  CpuMeter meter(1);
  run(meter, 10, 300, true, 500);
  run(meter, 7, 8, false, 35);
  EXPECT_GT(plan_epoch({}, meter.budget()).table.fuse_s, 1.13);
}

// One core that serves the answers in the order of their slots.
class Queue {
 public:
  explicit Queue(std::size_t size) {
    for (std::size_t k = 0; k < size; ++k) members_.push_back({CpuMeter(k)});
  }
  // The answers of each of the first `count` devices that are timely, and begin late enough to be good.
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
    CpuMeter meter;

    Timetable table() const { return plan_epoch({}, meter.budget()).table; }
    bool serve(LocalNs& now, LocalNs other_waits_ns) {
      constexpr LocalNs kDeadlineNs = 1250 * kNsPerMs;
      constexpr LocalNs kUsefulFromNs = 975 * kNsPerMs;
      const Timetable planned = table();
      const LocalNs wake = std::llround(planned.fuse_s * 1e9);
      now = std::max(now, wake);
      const LocalNs waited_ns = now - wake;
      const bool rests = meter.should_rest(kDeadlineNs - now);
      now += rests ? 0 : kAnswerNs;
      rests ? meter.note_rest(waited_ns)
            : meter.note_answer({.waited_ns = waited_ns,
                                 .worked_ns = kAnswerNs,
                                 .is_late = now > kDeadlineNs,
                                 .computed_ns = kAnswerNs});
      meter.note_wait(waited_ns + other_waits_ns);
      close_epoch(meter, 25, 25);
      return !rests && now <= kDeadlineNs && now - kAnswerNs >= kUsefulFromNs;
    }
  };
  std::vector<Member> members_;
};

// The useful span holds 31 answers, however many devices want one.
TEST(SharedCore, TheUsefulSpanStaysFullIsSharedFairlyAndAllComeBack) {
  for (const std::size_t devices : {30U, 45U}) {
    Queue queue(devices);
    queue.run(devices, 10);
    const std::vector<int> timely = queue.run(devices, 100);
    const int total = std::reduce(timely.begin(), timely.end());
    EXPECT_GE(total, 0.95 * 100 * std::min<double>(static_cast<double>(devices), 31)) << devices;
    EXPECT_GE(std::ranges::min(timely), 0.6 * total / static_cast<double>(devices)) << devices;
    queue.run(10, 5);
    EXPECT_EQ(std::ranges::min(queue.run(10, 20)), 20) << devices;
  }
}

}  // namespace
}  // namespace canopy::device
