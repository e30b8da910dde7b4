#include "device/epoch_plan.h"

#include <gmock/gmock.h>

#include "device/head_start.h"

namespace canopy::device {
namespace {

using ::testing::DoubleNear;
using ::testing::Pointwise;

// A device that learns its head start.
class Schedule : public HeadStartMeter {
 public:
  EpochPlan whole_plan(Situation situation, const Budget& budget = {}) const {
    situation.head_starts = head_starts();
    return plan_epoch(situation, budget);
  }
  Timetable plan(const Situation& situation, const Budget& budget = {}) const {
    return whole_plan(situation, budget).table;
  }
};

Budget hurried(double lateness_s) { return {.is_hurried = true, .lateness_s = lateness_s}; }

double sent_s(const Schedule& schedule) { return schedule.plan({}).sent_s.back(); }

// Peers that keep the same pace send over links whose delays are spread evenly. Returns the share of
// the last epoch's grids that came in time.
double run_epochs(Schedule& schedule, double least_delay_s, double most_delay_s, int peers = 40,
                  int epochs = 30) {
  int timely = 0;
  for (int epoch = 0; epoch < epochs; ++epoch) {
    timely = 0;
    for (int peer = 0; peer < peers; ++peer) {
      const double arrival_s =
          sent_s(schedule) + least_delay_s + (most_delay_s - least_delay_s) * peer / std::max(peers - 1, 1);
      if (arrival_s <= schedule.plan({}).fuse_s) {
        schedule.note_timely_grid();
        ++timely;
      } else {
        schedule.note_late_grid(arrival_s - 1, sent_s(schedule));
      }
    }
    schedule.close_epoch();
  }
  return static_cast<double>(timely) / peers;
}

TEST(EpochPlan, SendsOnePartAndKeepsTheRestOfTheSecondForItself) {
  const Timetable table = Schedule().plan({.log_lag_s = 0.002});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {0.86}));
  EXPECT_DOUBLE_EQ(table.own_s, 1);
  EXPECT_TRUE(table.logs_own_part);
  EXPECT_DOUBLE_EQ(table.fuse_s, 1.18);
}

TEST(EpochPlan, ALoneDeviceLogsOnePart) {
  const Timetable table = Schedule().plan({.log_lag_s = 0.002, .is_alone = true});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {1.0}));
  EXPECT_FALSE(table.logs_own_part);
}

TEST(EpochPlan, EndsTheSentPartEarlierWhileLinksAreSlow) {
  Schedule schedule;
  EXPECT_GE(run_epochs(schedule, 0.1, 0.45), 0.9);
  EXPECT_NEAR(sent_s(schedule), 0.73, 0.035);
  EXPECT_GE(run_epochs(schedule, 0.6, 0.8), 0.85);
  EXPECT_DOUBLE_EQ(schedule.plan({}).own_s, 1);
  run_epochs(schedule, 0.05, 0.3);
  EXPECT_DOUBLE_EQ(sent_s(schedule), 0.86);
}

TEST(EpochPlan, EndsItEarlierForAFewPeersToo) {
  for (const int peers : {1, 2, 3, 4}) {
    Schedule schedule;
    run_epochs(schedule, 0.45, 0.5, peers);
    double timely = 0;
    for (int epoch = 0; epoch < 100; ++epoch) timely += run_epochs(schedule, 0.45, 0.5, peers, 1) / 100;
    EXPECT_GE(timely, 0.7) << peers;
    run_epochs(schedule, 0.05, 0.2, peers);
    EXPECT_DOUBLE_EQ(sent_s(schedule), 0.86) << peers;
  }
}

TEST(EpochPlan, GivesUpNoSignalForGridsThatCouldNeverBeInTime) {
  Schedule schedule;
  run_epochs(schedule, 1.0, 1.2);
  EXPECT_DOUBLE_EQ(sent_s(schedule), 0.86);
}

TEST(EpochPlan, LeavesRoomForASlowLogAndForALateProcess) {
  Schedule schedule;
  EXPECT_NEAR(schedule.plan({.log_lag_s = 0.2}).sent_s.back(), 0.68, 1e-9);
  EXPECT_LT(schedule.plan({}, {.lateness_s = 0.1}).fuse_s + 0.1, kDeadlineS - 0.05);
}

TEST(EpochPlan, ASlowLogShortensTheSentPartSoThatTheLastIsDurableToo) {
  for (const double lag_s : {0.3, 0.35, 0.42, 0.423}) {
    const Timetable table = Schedule().plan({.log_lag_s = lag_s});
    EXPECT_TRUE(table.logs_own_part) << lag_s;
    EXPECT_LT(table.sent_s.back() + 2 * lag_s, table.fuse_s) << lag_s;
    EXPECT_GT(table.own_s + lag_s, 1.13) << lag_s;
  }
}

TEST(EpochPlan, AVerySlowLogGetsOneSyncAndTheWindowStillReachesTheFix) {
  const Timetable table = Schedule().plan({.log_lag_s = 0.52});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {0.36}));
  EXPECT_FALSE(table.logs_own_part);
  EXPECT_DOUBLE_EQ(table.own_s, 1);
}

TEST(EpochPlan, ASlowLogCostsNoMoreAmongDeafPeersThanAlone) {
  for (const double lag_s : {0.002, 0.2, 0.42, 0.7}) {
    const auto named_s = [](const Timetable& table) {
      return table.logs_own_part ? table.own_s : table.sent_s.back();
    };
    EXPECT_GE(named_s(Schedule().plan({.log_lag_s = lag_s, .has_witnesses = false})) + 1e-9,
              named_s(Schedule().plan({.log_lag_s = lag_s, .is_alone = true})));
  }
}

TEST(EpochPlan, ADeviceThatSearchesKeepsOneLongPart) {
  const Timetable table = Schedule().plan({.state = State::kTiming, .log_lag_s = 0.42, .round_s = 0.7});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {0.6}));
}

TEST(EpochPlan, CutsAnEarlyPartForPeersWhoseLinksAreSlowUntilTheyStopAsking) {
  Schedule schedule;
  for (DeviceId peer = 1; peer <= 10; ++peer) schedule.note_request(peer, peer <= 2 ? 0.1 * peer + 0.2 : 0);
  const Timetable table = schedule.plan({});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {0.48, 0.86}));
  EXPECT_THAT(table.slow_peers, ::testing::ElementsAre(1, 2));
  EXPECT_THAT(schedule.plan({.multicasts = true}).sent_s, Pointwise(DoubleNear(1e-9), {0.58}));
  for (int epoch = 0; epoch < 4; ++epoch) schedule.close_epoch();
  EXPECT_EQ(schedule.plan({}).sent_s.size(), 1);
}

TEST(EpochPlan, ServesASharedChannelInTurns) {
  const Timetable table = Schedule().plan({.round_s = 0.6});
  EXPECT_THAT(table.sent_s, Pointwise(DoubleNear(1e-9), {0.36, 0.48, 0.64, 0.8}));
}

TEST(EpochPlan, SlowLinksDoNotShortenTheLateTurnsOfAFullRound) {
  Schedule schedule;
  for (int epoch = 0; epoch < 10; ++epoch) {
    for (int grid = 0; grid < 20; ++grid) schedule.note_late_grid(0.2, sent_s(schedule));
    schedule.close_epoch();
  }
  ASSERT_THAT(schedule.plan({}).sent_s, Pointwise(DoubleNear(1e-9), {0.2}));
  EXPECT_THAT(schedule.plan({.round_s = 0.68}).sent_s, Pointwise(DoubleNear(1e-9), {0.24, 0.4, 0.56, 0.72}));
}

TEST(EpochPlan, AHurriedDeviceRangesInABurstJustBeforeItsMessage) {
  const EpochPlan plan = plan_epoch({}, hurried(0.2));
  EXPECT_LT(plan.table.sent_s.back(), 0.75);
  EXPECT_NEAR(plan.table.sent_s.back() - plan.ranging.at_s.value_or(0), 0.2, 0.02);
}

TEST(EpochPlan, AHurriedDeviceAmongWitnessesRestsBeforeItsAnswer) {
  Schedule schedule;
  const Timetable table = schedule.plan({}, hurried(0.3));
  EXPECT_NEAR(table.fuse_s - table.end_s, 0.12, 0.02);
  EXPECT_TRUE(table.logs_own_part);
  EXPECT_NEAR(schedule.plan({.has_witnesses = false}, hurried(0.3)).end_s, table.fuse_s, 0.02);
}

TEST(EpochPlan, AGridWithoutItsStartCrossesTheUsualLinkBeforeTheEarliestAnswer) {
  Budget budget = hurried(most_lateness_s(true, false));
  budget.shedding.signal = true;
  const Timetable table = Schedule().plan({.log_lag_s = 0.04}, budget);
  ASSERT_TRUE(table.skips_start);
  EXPECT_LE(table.sent_s.back() + 0.04 + 0.3, table.fuse_s);
}

TEST(EpochPlan, PeersThatDoNotFollowAHeadStartDoNotDriveItUp) {
  Schedule schedule;
  for (int epoch = 0; epoch < 40; ++epoch) {
    for (int grid = 0; grid < 32; ++grid) schedule.note_timely_grid();
    for (int grid = 0; grid < 8; ++grid) schedule.note_late_grid(0.2, 0.76);
    schedule.close_epoch();
  }
  const Timetable table = schedule.plan({}, hurried(0.15));
  EXPECT_GT(table.head_start_s, 0.88 - 0.76);
  EXPECT_LT(table.head_start_s, 0.25);
}

TEST(EpochPlan, ACrowdWithoutTimestampsKeepsItsRangesFreshUnlessPeersAskForMuch) {
  const auto sent_after = [](double request_s, bool has_clocks) {
    Schedule schedule;
    schedule.note_request(2, request_s);
    return schedule.plan({.multicasts = true, .has_clocks = has_clocks, .needs_ranges = true}).sent_s.back();
  };
  EXPECT_EQ(sent_after(0.18, false), sent_after(0, false));
  EXPECT_LT(sent_after(0.18, true), 0.71);
  EXPECT_LT(sent_after(0.2, false), 0.69);
}

TEST(EpochPlan, ABurstLeadsItsMessageByNoMoreThanItsResultsTake) {
  Schedule schedule;
  schedule.note_request(2, 0.3);
  const auto ranging_lead_s = [&](double result_delay_s) {
    const EpochPlan plan =
        schedule.whole_plan({.result_delay_s = result_delay_s, .needs_ranges = true, .sleeps = true});
    return plan.table.sent_s.back() - plan.ranging.at_s.value_or(0);
  };
  EXPECT_NEAR(ranging_lead_s(0.14), 0.13, 0.01);
  EXPECT_NEAR(ranging_lead_s(0.43), 0.41, 0.03);
}

TEST(EpochPlan, AHostThatSendsEarlyForItsPeersStillRangesJustBeforeItsMessage) {
  Schedule schedule;
  schedule.note_request(2, 0.14);
  const auto ranging_lead_s = [&](bool has_guests) {
    const EpochPlan plan =
        schedule.whole_plan({.multicasts = true, .has_guests = has_guests, .needs_ranges = true});
    EXPECT_LT(plan.table.sent_s.back(), 0.75);
    // A host's round starts 0.13 s before a burst would end.
    return plan.table.sent_s.back() - plan.ranging.at_s.value_or(0) - (has_guests ? 0.13 : 0);
  };
  EXPECT_NEAR(ranging_lead_s(false), 0.27, 0.01);
  EXPECT_NEAR(ranging_lead_s(true), 0.13, 0.01);
}

TEST(EpochPlan, AColdDeviceSearchesWhatIsLeftOfItsFirstSecond) {
  const auto plan = [](State state, double opened_s, double running_s) {
    return plan_epoch({.state = state, .opened_s = opened_s, .running_s = running_s}, {});
  };
  EXPECT_TRUE(plan(State::kCold, 0.52, 0.02).takes_signal);
  EXPECT_NEAR(plan(State::kCold, 0.52, 0.02).search_from_s, 0.5, 1e-9);
  EXPECT_FALSE(plan(State::kCold, 0.8, 0.02).takes_signal);
  // A device that is late for other reasons has no time to spare, and a window needs its start.
  EXPECT_FALSE(plan(State::kCold, 0.52, 10).takes_signal);
  EXPECT_FALSE(plan(State::kTiming, 0.52, 0.02).takes_signal);
  EXPECT_EQ(plan(State::kCold, 0.2, 10).search_from_s, 0);
}

}  // namespace
}  // namespace canopy::device
