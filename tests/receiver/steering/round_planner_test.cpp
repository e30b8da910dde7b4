#include "steering/round_planner.h"

#include <gtest/gtest.h>

#include "support/cluster.h"

namespace canopy::device {
namespace {

// The reference's own time would show nothing until the device gave it up, 20 s later.
TEST(RoundPlanner, AfterASuspendSearchesAtTheTimeOfTheWake) {
  constexpr double kSleptS = 600.3;
  Tracker tracker;
  tracker.assist({100 * kNsPerSecond, {kEpoch, 0.4}, 0.2, {47.6, -122.3, 20}, 3000, 0, 2, 300});
  tracker.try_found(tracker.clock(kEpoch));
  tracker.steer({}, some_sky(), true, true);
  ASSERT_TRUE(tracker.proven());
  const Reference before = tracker.clock(kEpoch + 1);

  hal::Readings wake;
  wake.slept_s = kSleptS;
  tracker.add_readings(wake, 100 * kNsPerSecond);
  tracker.roll(kEpoch + 1, Vec2::Zero());
  const Reference centre = RoundPlanner(1, 1).next(kEpoch + 1, tracker, {}, false).front().centre;
  EXPECT_NEAR(static_cast<double>(centre.epoch - before.epoch) + centre.since_middle_s(before.middle),
              kSleptS, 1e-3);
}

// Six blocks find about 21 dB-Hz, so a crowd at 15 to 20 would find nothing in its first second.
TEST(RoundPlanner, TheFirstRoundIsDeeperWhileBeaconsMayYetListACrowd) {
  Tracker tracker;
  tracker.assist({100 * kNsPerSecond, {kEpoch, 0.4}, 0.2, {47.6, -122.3, 20}, 3000, 0, 2, 300});
  const auto deep_blocks = [&](RoundPlanner& planner, bool awaits_beacons) {
    SearchHints hints;
    hints.awaits_beacons = awaits_beacons;
    return planner.next(kEpoch, tracker, hints, false).back().guesses.blocks;
  };
  RoundPlanner listed(1, 1);
  RoundPlanner discovering(1, 1);
  const int lone_blocks = deep_blocks(listed, false);
  EXPECT_GE(deep_blocks(discovering, true), 2 * lone_blocks);
  EXPECT_EQ(deep_blocks(discovering, true), lone_blocks);
}

// Neighbours that have the signal search for no one, so a share of the guesses would most likely miss it.
TEST(RoundPlanner, ANewcomerToACrowdWithSignalTriesEveryGuessOfANarrowSearchAtOnce) {
  Tracker tracker;
  tracker.assist({100 * kNsPerSecond, {kEpoch, 0.4}, 0.15, {47.6, -122.3, 20}, 1500, 0, 0.3, 100});
  const auto first_round = [&](const SearchHints& hints) {
    return RoundPlanner(1, 1).next(kEpoch, tracker, hints, false).back().guesses;
  };
  const auto all =
      static_cast<std::size_t>(SearchPlanner::guesses_within(assisted_limit_hz(tracker.assistance())));
  SearchHints hints;
  hints.helpers = 10;
  EXPECT_LT(first_round(hints).guesses.size(), all / 2);
  hints.helpers = 0;
  hints.joins_crowd = true;
  EXPECT_GE(first_round(hints).guesses.size(), all);
  EXPECT_EQ(first_round(hints).blocks, kWholeWindow);
}

}  // namespace
}  // namespace canopy::device
