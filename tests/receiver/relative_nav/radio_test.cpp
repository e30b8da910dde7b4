// Ranging radios that give no clock, the wrong clock, or reach less far than the link.
#include <gtest/gtest.h>

#include <functional>
#include <numeric>

#include "outcomes.h"
#include "relative_nav/measurements/report.h"
#include "relative_nav/measurements/schedule.h"
#include "relative_nav/measurements/stamp_clock.h"
#include "support/expected_failure.h"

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

// Ten minutes of a count that wraps. Nobody is in reach for 40 s, and later the results fall 5 s behind.
TEST(StampClock, DatesExchangesAcrossWrapsASilenceAndABacklog) {
  constexpr LocalNs kWrapNs = 17 * kNsPerSecond;
  StampClock clock;
  int undated = 0;
  for (int i = 0; i < 4800; i += i == 1000 ? 320 : 1) {
    const LocalNs at = 1000 * kNsPerSecond + i * 125 * kNsPerMs;
    clock.observe(at % kWrapNs, at + (i % 3) * 100 * kNsPerMs + (i > 4400 ? 5 * kNsPerSecond : 0));
    EXPECT_TRUE(clock.is_foreign());
    undated += clock.to_local() ? 0 : 1;
    EXPECT_LE(std::abs(clock.to_local().value_or(at) - at), (i > 4400 ? 400 : 200) * kNsPerMs) << i;
  }
  EXPECT_LE(undated, 600 / 17);
}

TEST(StampClock, ACountThatBeganWithTheOscillatorIsForeignOnceItWraps) {
  constexpr LocalNs kWrapNs = 17 * kNsPerSecond;
  StampClock clock;
  for (LocalNs at = 0; at < 60 * kNsPerSecond; at += 125 * kNsPerMs) {
    clock.observe(at % kWrapNs, at);
    EXPECT_EQ(clock.is_foreign(), at >= kWrapNs + 15 * 125 * kNsPerMs) << at;
  }
}

constexpr LocalNs kTurnNs = 125 * kNsPerMs;
constexpr LocalNs kCountWrapNs = 17'207'401'025;

// The worst error of a date in a minute of a count that starts at `lead_ns`. As in the survey, a stamp that
// is taken for the oscillator's is its own date.
LocalNs worst_date_ns(LocalNs lead_ns, LocalNs wrap_ns, const std::function<LocalNs(LocalNs)>& late_ns) {
  StampClock clock;
  LocalNs worst_ns = 0;
  for (LocalNs at = 0; at < 60 * kNsPerSecond; at += kTurnNs) {
    const LocalNs stamp = (at + lead_ns) % wrap_ns;
    clock.observe(stamp, at + late_ns(at));
    const LocalNs date = clock.is_foreign() ? clock.to_local().value_or(at) : stamp;
    worst_ns = std::max(worst_ns, std::abs(date - at));
  }
  return worst_ns;
}

LocalNs backlog_ns(LocalNs at) { return at > 10 * kNsPerSecond ? 10 * kNsPerSecond : 0; }

TEST(StampClock, ABacklogDoesNotMakeAClockThatLeadsTheOscillators) {
  for (const LocalNs lead_s : {1, 5, 10, 100})
    EXPECT_LT(worst_date_ns(lead_s * kNsPerSecond, 1000 * kNsPerSecond, backlog_ns), kTurnNs) << lead_s;
}

TEST(StampClock, ABacklogThatBeginsJustBeforeAWrapOutlastsIt) {
  for (const LocalNs wrap_at_ms : {10'400, 11'000, 11'900, 15'000})
    EXPECT_LT(worst_date_ns(kCountWrapNs - wrap_at_ms * kNsPerMs, kCountWrapNs, backlog_ns), kTurnNs)
        << wrap_at_ms;
}

TEST(StampClock, OneLateResultBeforeAWrapIsNoBacklog) {
  const auto late_ns = [](LocalNs at) { return at == 11 * kNsPerSecond - kTurnNs ? 2 * kNsPerSecond : 0; };
  EXPECT_LT(worst_date_ns(kCountWrapNs - 11 * kNsPerSecond, kCountWrapNs, late_ns), kTurnNs);
}

TEST(StampClock, AClockThatLedIsTheOscillatorsOnceItIsSetBack) {
  for (const LocalNs lead_s : {1, 10, 1000}) {
    StampClock clock;
    for (LocalNs at = 0; at < 20 * kNsPerSecond; at += kTurnNs) {
      const bool is_set = at >= 10 * kNsPerSecond;
      clock.observe(at + (is_set ? 0 : lead_s * kNsPerSecond), at);
      EXPECT_EQ(clock.is_own(), is_set) << lead_s << ' ' << at;
    }
  }
}

TEST(StampClock, ABacklogThatGrowsOrBeginsAtAWrapOutlastsIt) {
  const LocalNs growing_ns = worst_date_ns(kCountWrapNs - 11 * kNsPerSecond, kCountWrapNs, [](LocalNs at) {
    return std::max<LocalNs>(at - 5 * kNsPerSecond, 0) / 4;
  });
  const LocalNs sudden_ns = worst_date_ns(kCountWrapNs - 10 * kNsPerSecond, kCountWrapNs, backlog_ns);
  testing::expect_failure([&] { EXPECT_LT(std::max(growing_ns, sudden_ns), kNsPerSecond); });
}

// Its results are prompt, but look like a backlog, and the survey drops those.
TEST(StampClock, ACountThatStartsAfterTheDeviceGivesDistances) {
  constexpr LocalNs kStartNs = 8 * kNsPerSecond;
  constexpr LocalNs kEndNs = 60 * kNsPerSecond;
  StampClock clock;
  clock.listen(0);
  for (LocalNs at = kStartNs; at <= kEndNs; at += kTurnNs) clock.observe(at - kStartNs, at);
  testing::expect_failure([&] { EXPECT_TRUE(clock.is_foreign() || clock.is_own()); });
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

}  // namespace
}  // namespace canopy::relative_nav
