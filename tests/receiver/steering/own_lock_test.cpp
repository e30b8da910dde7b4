#include "steering/own_lock.h"

#include <gtest/gtest.h>

#include "steering/tracker.h"

namespace canopy::device {
namespace {

Solution by_peers(double own_signal_sigmas) {
  Solution solution;
  solution.own_signal_sigmas = own_signal_sigmas;
  return solution;
}

TEST(OwnLock, NoiseDoesNotProveAClockAndAnOldLockLendsANewOneNothing) {
  OwnLock lock;
  EXPECT_TRUE(lock.holds_clock(by_peers(12)));
  EXPECT_TRUE(lock.holds_clock(by_peers(1.2)));
  EXPECT_FALSE(lock.holds_clock(by_peers(1.2)));
  EXPECT_TRUE(lock.holds_clock(by_peers(12)));
  lock.restart();
  EXPECT_FALSE(lock.holds_clock(by_peers(3.3)));
  EXPECT_TRUE(lock.holds_clock(by_peers(3.3)));
}

TEST(OwnLock, ALockThatGivesNoTimeIsDroppedAndTheNextGetsTwiceAsLong) {
  OwnLock lock;
  const auto epochs_until_dropped = [&](bool knows_time) {
    lock.restart();
    int epochs = 1;
    while (epochs < 1000 && !lock.has_waited_in_vain(by_peers(5), knows_time)) ++epochs;
    return epochs;
  };
  EXPECT_EQ(epochs_until_dropped(false), 40);
  EXPECT_EQ(epochs_until_dropped(false), 80);
  EXPECT_EQ(epochs_until_dropped(true), 1000);
  EXPECT_EQ(epochs_until_dropped(false), 40);
}

TEST(OwnLock, ASignalThatWasClearCountsForTwoMoreEpochs) {
  OwnLock lock;
  Grid grid;
  grid.slices.emplace_back().looks = 1;
  std::vector<bool> counts;
  for (const float sigmas : {20.0F, 0.0F, 0.0F, 0.0F, 20.0F}) {
    grid.slices[0].taps[hal::kPromptTap] = sigmas;
    lock.observe({}, grid);
    counts.push_back(lock.was_lately_clear());
  }
  EXPECT_EQ(counts, (std::vector{true, true, true, false, true}));
  lock.restart();
  EXPECT_FALSE(lock.was_lately_clear());
}

// How far the carrier moves when the device follows peers whose rate is 120 Hz from its own, after epochs in
// which its own signal had these deviations.
double carrier_moves_hz(std::initializer_list<float> own_sigmas, double tuner_limit_hz) {
  constexpr Epoch kEpoch = 1'393'315'200;
  hal::Assistance assistance{100 * kNsPerSecond, {kEpoch, 0.4}, 0.02, {47.6, -122.3, 20}, 300, 0, 2, 300};
  assistance.tuner_limit_hz = tuner_limit_hz;
  Tracker tracker;
  tracker.assist(assistance);
  tracker.try_found(tracker.clock(kEpoch));
  Grid grid;
  grid.reference = tracker.clock(kEpoch);
  grid.slices.emplace_back().looks = 1;
  for (const float sigmas : own_sigmas) {
    grid.slices[0].taps[hal::kPromptTap] = sigmas;
    tracker.observe_time({}, grid, {}, nullptr);
  }
  PeerAid aid{grid.reference, LockState::kConfirmed, Vec2::Zero(), {2}};
  aid.reference.clock_rate += 120 / gnss::kCarrierHz;
  tracker.follow(aid);
  const Reference followed = tracker.clock(kEpoch);
  EXPECT_EQ(followed.clock_rate, aid.reference.clock_rate);
  return followed.clock_rate * gnss::kCarrierHz - followed.carrier_offset_hz;
}

TEST(FollowedRate, DoesNotTakeADeviceOffTheCarrierOnWhichItsSignalShows) {
  EXPECT_NEAR(carrier_moves_hz({20, 20}, 0), 0, 0.01);
  EXPECT_NEAR(carrier_moves_hz({4}, 1200), 0, 0.01);
}

TEST(FollowedRate, MovesACarrierThatShowsNothingOrOnlyASidelobe) {
  EXPECT_NEAR(carrier_moves_hz({20, 1}, 1200), 120, 0.01);
  EXPECT_NEAR(carrier_moves_hz({900, 20}, 0), 120, 0.01);
}

}  // namespace
}  // namespace canopy::device
