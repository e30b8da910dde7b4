#include "relative_nav/measurements/calm.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "outcomes.h"
#include "relative_nav/layout/steadiness.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kReadingNs = 100 * kNsPerMs;
constexpr LocalNs kEndNs = 10 * kNsPerSecond;

// After ten seconds of readings. `east_m_s2` gives that of each tenth, or NaN for one that is lost.
template <typename Reading>
Calm calm_after(const Reading& east_m_s2, const DeadReckoning& track = {}) {
  CalmWatch watch;
  for (int tenth = 1; tenth <= 100; ++tenth) {
    if (const double reading = east_m_s2(tenth); !std::isnan(reading))
      watch.add({tenth * kReadingNs, reading, 0});
  }
  return watch.calm(track).value_or(Calm{});
}

TEST(CalmWatch, StatesASteadyAccelerationLessItsSlack) {
  const Calm calm = calm_after([](int) { return 2.0; });
  EXPECT_LE(calm.from, kEndNs - Calm::kLongestNs);
  EXPECT_EQ(calm.until, kEndNs);
  EXPECT_NEAR(calm.felt_m_s2, 2 - Calm::kSlackMS / seconds(Calm::kLongestNs), 0.02);
}

TEST(CalmWatch, StartsAgainAfterAJoltASaturatedReadingOrALostOne) {
  for (const double reading : {18.0, 150.0, double{NAN}}) {
    const Calm calm = calm_after([&](int tenth) { return tenth == 70 || tenth == 71 ? reading : 0; });
    EXPECT_GE(calm.from, 70 * kReadingNs) << reading;
    EXPECT_LE(calm.from, 71 * kReadingNs) << reading;
  }
}

TEST(CalmWatch, ARunnerWhoseMotionSensorsNoticeTheStartStaysCalm) {
  DeadReckoning track;
  for (int tenth = 1; tenth <= 100; ++tenth)
    track.add(tenth * kReadingNs, {std::clamp(1.5 * (tenth - 69.5), 0.0, 4.5), 0}, 0.1);
  const auto start = [](int tenth) { return tenth >= 70 && tenth <= 72 ? 15.0 : 0.0; };
  EXPECT_GT(calm_after(start).from, 69 * kReadingNs);
  EXPECT_LT(calm_after(start, track).from, 50 * kReadingNs);
}

TEST(Calm, ItsByteNeverStatesMoreThanIsKnown) {
  for (LocalNs span = 0; span < 8 * kNsPerSecond; span += 130 * kNsPerMs) {
    for (LocalNs lag = 0; lag < 700 * kNsPerMs; lag += 37 * kNsPerMs) {
      for (const double felt_m_s2 : {0.0, 0.5, 0.51, 3.99, 4.0, 4.01}) {
        const Calm known{kEndNs - span, kEndNs - lag, felt_m_s2};
        const std::optional<std::uint8_t> code = pack_calm(known, kEndNs);
        EXPECT_EQ(code.has_value(), span >= 1500 * kNsPerMs && lag <= 500 * kNsPerMs && felt_m_s2 <= 4);
        if (!code) continue;
        const Calm stated = unpack_calm(*code, kEndNs);
        EXPECT_GE(stated.from, known.from);
        EXPECT_LE(stated.until, known.until);
        EXPECT_GE(stated.felt_m_s2, known.felt_m_s2);
        EXPECT_EQ(pack_calm(stated, kEndNs), code);
      }
    }
  }
}

// The limit after eight epochs, in each of which a ride may have parted the two by `parted_m` unseen. The
// peer recedes at `apart_m_s`, and has been calm for `calm_ns` before each report.
std::optional<SpeedLimit> limit_of_a_pair(double apart_m_s, float parted_m, LocalNs calm_ns) {
  Survey survey(1);
  const Clocks clocks;
  LayoutTracker tracker;
  Steadiness steadiness;
  BySlot<float> partings_m;
  partings_m.fill(parted_m);
  for (int second = 1; second <= 8; ++second) {
    const LocalNs instant = second * kNsPerSecond;
    const LocalNs now = instant + 4 * kReadingNs;
    hal::Readings readings;
    for (int tenth = 9; tenth >= 0; --tenth)
      readings.acceleration.push_back({now - tenth * kReadingNs, 0, 0});
    survey.add_readings(readings, now);
    Report report{now, Vec2::Zero(), {}, {{1, instant, {}, 30 + apart_m_s * second}}};
    report.calm = {now - calm_ns, now, 0};
    survey.add_report(2, report, now);
    const SlotSet renewed = survey.advance(instant).devices;
    tracker.solve(survey, {renewed, clocks, {}, Mat2::Zero(), {}}, instant);
    steadiness.update(survey, tracker, {}, renewed, instant);
    steadiness.note(partings_m);
  }
  return steadiness.limit(survey.slot_of(2).value(), parted_m, 0.5);
}

TEST(Steadiness, LimitsASpeedByThePartingsTheLayoutsMoveAndTheSensorsErrors) {
  const auto speed_m_s = [](double apart_m_s, float parted_m) {
    return limit_of_a_pair(apart_m_s, parted_m, Calm::kLongestNs).value().m_s;
  };
  // The best baselines are 2 s and 4 s.
  EXPECT_NEAR(speed_m_s(0, 5), 10.0 / 2 + (3 + 6.24 * 1.5) / 0.937, 0.1);
  EXPECT_NEAR(speed_m_s(0, 25), 50.0 / 4 + (3 + 6.24 * 2.5) / 0.937, 0.1);
  EXPECT_GT(speed_m_s(2, 5), speed_m_s(0, 5) + 0.5);
}

TEST(Steadiness, LimitsNothingWithoutThePeersCalmOrTheEarlierTies) {
  EXPECT_TRUE(limit_of_a_pair(0, 5, 2500 * kNsPerMs));
  EXPECT_FALSE(limit_of_a_pair(0, 5, 2300 * kNsPerMs));
  EXPECT_FALSE(limit_of_a_pair(0, INFINITY, Calm::kLongestNs));
}

Outcomes crowd(const std::string& keys, const std::string& events, bool forges_calm = false) {
  Outcomes outcomes = run_trial(
      {.scenario = "duration_s = 15\n" + keys + "\n" + venue(20, "radius_m = 40\nchurn_per_min = 0") + events,
       .observers = 20,
       .forges_calm = forges_calm});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < 8; });
  return outcomes;
}

constexpr const char* kAccelerometers = "device = {accelerometer = true}";

TEST(CalmRide, NarrowsTheReachOfAStandingCrowdAndChangesNothingElse) {
  const Outcomes with = crowd(kAccelerometers, "");
  const Outcomes without = crowd("", "");
  EXPECT_LT(of_fixes(with, &Outcome::calm_ride_m, 0.5), 0.7 * of_fixes(with, &Outcome::ride_m, 0.5));
  EXPECT_TRUE(std::ranges::equal(with, without, [](const Outcome& a, const Outcome& b) {
    return a.ride_m == b.ride_m && a.bound_m == b.bound_m && b.calm_ride_m == b.ride_m;
  }));
}

// Those who stay feel nothing, so only the riders' own statements keep the abrupt ride in their reach.
TEST(CalmRide, HoldsForGentleAndAbruptRidesThoughAFifthForgeTheirCalm) {
  for (const char* ride : {"speed_m_s = 60\naccel_m_s2 = 3.5", "speed_m_s = 25", "speed_m_s = 100"}) {
    const Outcomes outcomes = crowd(
        kAccelerometers,
        fmt::format("[[event]]\nat_s = 10.2\nfor_s = 9\nkind = 'carry'\nshare = 0.5\n{}\n", ride), true);
    EXPECT_GT(of_fixes(outcomes, &Outcome::horizontal_m, 1), 5) << ride;
    const auto ratio = [](const Outcome& o) { return o.horizontal_m() / std::max(o.bound_m, o.calm_ride_m); };
    EXPECT_LT(of_fixes(outcomes, ratio, 1), 1) << ride;
  }
}

// Half of the crowd hops by 2 m. The others feel nothing, and the ranges hardly show it.
TEST(CalmRide, AJoltOfThePeersRestoresTheReachOfThoseWhoFeltNone) {
  Outcomes outcomes =
      crowd(kAccelerometers,
            "[[event]]\nat_s = 10.2\nfor_s = 0.02\nkind = 'carry'\nshare = 0.6\nspeed_m_s = 100\n");
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second != 11; });
  ASSERT_EQ(outcomes.size(), 20);
  EXPECT_GT(of_fixes(
                outcomes, [](const Outcome& o) { return o.calm_ride_m / o.ride_m; }, 0),
            0.9);
}

// Its riders have felt nothing for seconds, so only the places of earlier epochs show their speed.
TEST(CalmRide, ASteadyRideIsAllowedItsSpeed) {
  const Outcomes standing = crowd(kAccelerometers, "");
  const Outcomes riding = crowd(
      kAccelerometers, "[[event]]\nat_s = 5\nfor_s = 20\nkind = 'carry'\nshare = 0.5\nspeed_m_s = 15\n");
  EXPECT_GT(of_fixes(riding, &Outcome::calm_ride_m, 0.05),
            of_fixes(standing, &Outcome::calm_ride_m, 0.05) + 5);
}

}  // namespace
}  // namespace canopy::relative_nav
