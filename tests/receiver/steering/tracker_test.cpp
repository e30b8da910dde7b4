#include "steering/tracker.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

constexpr Epoch kFirst = 1'393'315'200;

// Made 0.4 s into each window.
hal::Assistance assistance_at(int second, int stepped_back_s) {
  return {(100 + second - stepped_back_s) * kNsPerSecond,
          {kFirst + second, 0.4},
          0.02,
          {47.6, -122.3, 20},
          300,
          0,
          0.1,
          300};
}

// The window that is open during a step holds signal from before it, and so do the peers' grids.
TEST(Tracker, PilotsFromBeforeAStepBackDoNotConfirmTheTimeAfterIt) {
  TimeVote pilots{TimeStatus::kConfirmed};
  pilots.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  const std::vector<PeerTime> peers(20, {pilots, 0});
  for (const int step_s : {1, 2, 30}) {
    Tracker tracker;
    tracker.assist(assistance_at(0, 0));
    tracker.try_found(tracker.clock(kFirst));
    for (int second = 1; second <= 4; ++second) {
      tracker.assist(assistance_at(second, 0));
      tracker.roll(kFirst + second, Vec2::Zero());
      tracker.settle_time({peers, peers.size()});
    }
    ASSERT_TRUE(tracker.knows_time());
    tracker.roll(kFirst + 5, Vec2::Zero());
    tracker.assist(assistance_at(5, step_s));
    tracker.settle_time({peers, peers.size()});
    EXPECT_FALSE(tracker.knows_time()) << step_s;
    EXPECT_GE(tracker.time().range().value_or(TimeRange{}).most_s, step_s - 0.001);
  }
}

// The ranging radio runs 4 ppm off the samples, and the carrier's offset has made up for that in a fix.
TEST(Tracker, KeepsNoCarrierOffsetFromTimestampsThatItHasRefuted) {
  TimeVote pilots{TimeStatus::kConfirmed};
  pilots.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  const std::vector<PeerTime> peers(20, {pilots, 0});
  Tracker tracker;
  tracker.assist(assistance_at(0, 0));
  tracker.try_found(tracker.clock(kFirst));
  for (int second = 1; second <= 4; ++second) {
    tracker.assist(assistance_at(second, 0));
    tracker.roll(kFirst + second, Vec2::Zero());
    tracker.settle_time({peers, peers.size()});
  }
  tracker.retune(-4e-6);
  tracker.set_carrier_offset(-6300);
  Solution solution;
  solution.free_time_sigma_s = 1;
  tracker.steer(solution, {}, true, true);
  ASSERT_NE(tracker.assisted(kFirst + 4).carrier_offset_hz, 0);
  for (int epoch = 0; epoch < 3; ++epoch) tracker.check_timestamps(nullptr, {});
  ASSERT_TRUE(tracker.refutes_timestamps());
  EXPECT_EQ(tracker.assisted(kFirst + 5).carrier_offset_hz, 0);
}

class SleepingTracker : public ::testing::Test {
 protected:
  static constexpr int kSleptS = 3 * 3600;

  SleepingTracker() {
    TimeVote pilots{TimeStatus::kConfirmed};
    pilots.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
    const std::vector<PeerTime> peers(20, {pilots, 0});
    tracker_.assist(assistance_at(0, 0));
    tracker_.try_found(tracker_.clock(kFirst));
    for (int second = 1; second <= 4; ++second) {
      tracker_.assist(assistance_at(second, 0));
      tracker_.roll(kFirst + second, Vec2::Zero());
      tracker_.settle_time({peers, peers.size()});
    }
    tracker_.coast();
    hal::Readings wake;
    wake.slept_s = kSleptS;
    tracker_.add_readings(wake, 104 * kNsPerSecond);
  }
  // By the clock, since the first assistance.
  double passed_s() const { return static_cast<double>(tracker_.epoch_at(105 * kNsPerSecond) - kFirst); }

  Tracker tracker_;
};

// The evening's orbits still serve the evening, and a bulletin of the morning would never come into force.
TEST_F(SleepingTracker, CountsTheSleepWithoutAnySignal) {
  tracker_.assist(assistance_at(5 + kSleptS, kSleptS));
  tracker_.catch_up(false);
  EXPECT_NEAR(passed_s(), 5 + kSleptS, 1);
  EXPECT_FALSE(tracker_.knows_time());
}

TEST_F(SleepingTracker, CountsItAfterAFindThatCameToNothing) {
  tracker_.assist(assistance_at(5 + kSleptS, kSleptS));
  tracker_.try_found(tracker_.assisted(kFirst + 5));
  while (tracker_.reference()) {
    tracker_.coast();
    tracker_.catch_up(false);
  }
  EXPECT_NEAR(passed_s(), 5 + kSleptS, 1);
}

TEST_F(SleepingTracker, StaysWithARecordingThatGoesOnWhereItStopped) {
  tracker_.assist(assistance_at(5, 0));
  tracker_.catch_up(true);
  EXPECT_EQ(passed_s(), 5);
  EXPECT_TRUE(tracker_.reference());
}

}  // namespace
}  // namespace canopy::device
