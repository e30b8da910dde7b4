// Ranging radios that give no clock, the wrong clock, or reach less far than the link.
#include <gtest/gtest.h>

#include <numeric>

#include "outcomes.h"
#include "relative_nav/measurements/report.h"
#include "relative_nav/measurements/schedule.h"

namespace canopy::relative_nav {
namespace {

double clocks_known(const Outcomes& outcomes) {
  double known = 0;
  double count = 0;
  for (const Outcome& outcome : outcomes) {
    known += static_cast<double>(std::ranges::count_if(outcome.pooled, &PeerError::clock_known));
    count += static_cast<double>(outcome.pooled.size());
  }
  return known / count;
}

TEST(Radios, DistancesAndForeignTimestampsGiveTheGeometryAndNoClock) {
  for (const char* name : {"distances", "foreign_stamps", "handsets"}) {
    const Outcomes outcomes = run(name, 2, 10, 20);
    EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.5), 1.6) << name;
    EXPECT_GT(of_fixes(outcomes, pooled_share, 0.1), 0.9) << name;
    EXPECT_EQ(clocks_known(outcomes), 0) << name;
    EXPECT_EQ(outcomes.back().ranging, RangingState::kDistances) << name;
  }
}

TEST(Radios, AMixedClusterKeepsTheClocksThatAreRight) {
  const Outcomes outcomes = run("mixed_radios", 2, 10, 20);
  EXPECT_GT(clocks_known(outcomes), 0.1);
  EXPECT_LT(of_peers(outcomes, &PeerError::clock_m, 1), 10);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.5), 1.6);
}

TEST(Radios, CheapOscillatorsAreFollowed) {
  for (const char* name : {"cheap_clocks", "wide_clocks"}) {
    const Outcomes outcomes = run(name, 2, 15, 25);
    EXPECT_LT(of_peers(outcomes, &PeerError::clock_m, 0.95), 2.5) << name;
    EXPECT_LT(of_peers(outcomes, &PeerError::rate_ppb, 0.95), 7) << name;
  }
}

TEST(Radios, StateNamesRangingThatFailsOrDisagrees) {
  const auto last_state = [](const std::string& scenario) {
    return run_trial({"duration_s = 10\n" + scenario}).back().ranging;
  };
  EXPECT_EQ(last_state(venue(1)), RangingState::kAlone);
  EXPECT_EQ(last_state(venue(8)), RangingState::kTimestamps);
  EXPECT_EQ(last_state("[ranging]\nrange_m = 0\n" + venue(8)), RangingState::kNone);
  EXPECT_TRUE(std::ranges::any_of(run("bad_ranging_200", 2, 20, 22), [](const Outcome& outcome) {
    return outcome.ranges_badly && outcome.ranging == RangingState::kDisagrees;
  }));
}

TEST(Report, CarriesADistanceWithoutAClockOffset) {
  constexpr LocalNs kNow = 50 * kNsPerSecond;
  const Report sent{kNow, Vec2::Zero(), {}, {{7, kNow, std::nullopt, 41.7}, {8, kNow, 123, 5}}, true};
  const Bytes bytes = pack(sent);
  EXPECT_LE(bytes.size(), 18);
  const Report got = unpack(bytes).value_or(Report{});
  ASSERT_EQ(got.rangings.size(), 2);
  EXPECT_TRUE(got.foreign_timestamps);
  EXPECT_EQ(got.rangings[0].offset_ns, 123);
  EXPECT_FALSE(got.rangings[1].offset_ns);
  EXPECT_NEAR(got.rangings[1].range_m, 41.7, 0.15);
  EXPECT_FALSE(to_ranging({.peer = 7, .sent = kNow, .distance_m = std::nan("")}));
}

TEST(RangingSchedule, GivesMostTurnsToThoseWhoAnswerAndStillTriesTheRest) {
  std::vector<DeviceId> peers(60);
  std::iota(peers.begin(), peers.end(), 2);
  RangingSchedule schedule;
  std::set<DeviceId> tried;
  int answered = 0;
  for (int turn = 0; turn < 1200; ++turn) {
    const DeviceId target = schedule.next(1, peers, [](DeviceId) { return false; });
    if (target % 4 == 0) schedule.note_answer(target);
    if (turn < 900) continue;
    answered += target % 4 == 0 ? 1 : 0;
    if (target % 4 != 0) tried.insert(target);
  }
  EXPECT_GT(answered, 240);
  // Those behind it on the ring are theirs to ask.
  EXPECT_GE(tried.size(), 45 / 2);
}

TEST(RangingSchedule, SeldomTriesThoseWhoAreKnownToBeOutOfReachButTriesThemAll) {
  std::vector<DeviceId> peers(32);
  std::iota(peers.begin(), peers.end(), 2);
  const auto is_far = [](DeviceId peer) { return peer % 2 == 1; };
  RangingSchedule schedule;
  for (const DeviceId peer : peers) schedule.ask(peer);
  std::multiset<DeviceId> tried;
  for (int turn = 0; turn < 480; ++turn) {
    const DeviceId target = schedule.next(1, peers, std::not_fn(is_far), {}, is_far);
    if (is_far(target)) tried.insert(target);
  }
  EXPECT_LT(tried.size(), 480 / 16);
  EXPECT_EQ(std::set(tried.begin(), tried.end()).size(), 16);
}

}  // namespace
}  // namespace canopy::relative_nav
