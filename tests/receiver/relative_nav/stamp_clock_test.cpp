// Ranging radios whose counts lead, lag, wrap or restart, and whose results come late, in any order or never.
#include "relative_nav/measurements/stamp_clock.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "relative_nav/measurements/report.h"
#include "relative_nav/neighbourhood.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kTurnNs = 125 * kNsPerMs;
constexpr LocalNs kUwbWrapNs = 17'207'401'025;
constexpr LocalNs kNever = std::numeric_limits<LocalNs>::max();

constexpr LocalNs ns_of(double seconds) { return static_cast<LocalNs>(seconds * 1e9); }

// Of the result of an exchange at this time. Nothing if there is no exchange.
using Lateness = std::function<std::optional<LocalNs>(LocalNs)>;

Lateness backlog(double from_s, double late_s, double growth = 1e3) {
  return [=](LocalNs at) {
    return std::clamp(static_cast<LocalNs>(static_cast<double>(at + kTurnNs - ns_of(from_s)) * growth),
                      LocalNs{0}, ns_of(late_s));
  };
}

Lateness silence(double from_s, double to_s) {
  return
      [=](LocalNs at) { return at >= ns_of(from_s) && at < ns_of(to_s) ? std::nullopt : std::optional(0); };
}

struct Radio {
  LocalNs lead_ns = 0;
  LocalNs wrap_ns = kNever;
  Lateness late_ns = backlog(0, 0);
  LocalNs restart_at = kNever;  // from which it counts from `restart_ns`
  LocalNs restart_ns = 0;
  LocalNs turn_ns = kTurnNs;
  LocalNs jitter_ns = 200 * kNsPerMs;  // of a result's way to the device
  unsigned lost_percent = 3;
};

struct Dates {
  LocalNs worst_ns = 0;
  int undated = 0;
  int results = 0;
  bool is_foreign = false;  // at the end
};

Dates dates_of(const Radio& radio, int span_s = 60) {
  std::mt19937 random(span_s);
  std::multimap<LocalNs, hal::RangingResult> coming;
  for (LocalNs at = 0; at < span_s * kNsPerSecond; at += radio.turn_ns) {
    const std::optional<LocalNs> late_ns = radio.late_ns(at);
    if (!late_ns || random() % 100 < radio.lost_percent) continue;
    const LocalNs count =
        at < radio.restart_at ? at + radio.lead_ns : at - radio.restart_at + radio.restart_ns;
    coming.insert({at + *late_ns + static_cast<LocalNs>(random()) % (radio.jitter_ns + 1),
                   {.peer = 2, .sent = count % radio.wrap_ns, .token = at}});
  }
  StampClock clock;
  Dates dates;
  for (const auto& [now, result] : coming) {
    const std::optional<LocalNs> date = clock.date(result, now, 0);
    ++dates.results;
    dates.undated += date ? 0 : 1;
    if (date) dates.worst_ns = std::max(dates.worst_ns, std::abs(*date - result.token.value_or(0)));
  }
  dates.is_foreign = clock.is_foreign();
  return dates;
}

void expect_right_dates(const Radio& radio, int span_s = 60) {
  const Dates dates = dates_of(radio, span_s);
  EXPECT_EQ(dates.worst_ns, 0);
  EXPECT_GT(dates.results, 0);
  EXPECT_EQ(dates.undated, 0);
}

TEST(StampClock, TakesExactStampsForTheOscillatorsHoweverLateTheyCome) {
  for (const double from_s : {0, 10}) {
    const Dates dates = dates_of({.late_ns = backlog(from_s, 10)});
    EXPECT_FALSE(dates.is_foreign);
    EXPECT_EQ(dates.undated, 0);
    EXPECT_EQ(dates.worst_ns, 0);
  }
}

TEST(StampClock, DatesEveryExchangeOfACountOfAnyPeriodWhereverItBegan) {
  std::vector<LocalNs> periods_ns{67'216'410, LocalNs{1} << 31, LocalNs{1} << 32, 3'801'234'567, kUwbWrapNs};
  for (LocalNs wrap_ns = 201'234'567; wrap_ns < ns_of(18); wrap_ns += ns_of(0.1))
    periods_ns.push_back(wrap_ns);
  for (const LocalNs wrap_ns : periods_ns) {
    for (const double lead_s : {0.0, 1.0, 100.1}) {
      for (const int turns : {1, 2, 4, 8}) {
        SCOPED_TRACE(::testing::Message() << wrap_ns << ' ' << lead_s << ' ' << turns);
        const Dates dates =
            dates_of({.lead_ns = ns_of(lead_s), .wrap_ns = wrap_ns, .turn_ns = turns * kTurnNs});
        EXPECT_TRUE(dates.is_foreign);
        // The first lap passes for the oscillator's if it is that near.
        const LocalNs off_ns = std::abs((ns_of(lead_s) + ns_of(0.002)) % wrap_ns - ns_of(0.002));
        EXPECT_LE(dates.worst_ns, off_ns <= ns_of(0.1) ? off_ns : 0);
        EXPECT_EQ(dates.undated, 0);
      }
    }
  }
}

TEST(StampClock, NoBacklogPassesForFresh) {
  for (const LocalNs wrap_ns : {LocalNs{67'216'410}, LocalNs{1} << 32, kUwbWrapNs, kNever}) {
    for (const double lead_s : {1.0, 5.0, 6.3, 7.2, 10.0, 100.0}) {
      for (const double late_s : {0.6, 2.0, 10.0, 20.0, 60.0}) {
        for (const double from_s : {0, 10}) {
          for (const double growth : {0.02, 0.25, 1e3}) {
            SCOPED_TRACE(::testing::Message() << wrap_ns << ' ' << lead_s << ' ' << late_s << ' ' << from_s);
            const Dates dates = dates_of({ns_of(lead_s), wrap_ns, backlog(from_s, late_s, growth)});
            EXPECT_TRUE(dates.is_foreign);
            EXPECT_LE(dates.worst_ns, wrap_ns < ns_of(0.1) ? wrap_ns : 0);
            EXPECT_EQ(dates.undated, 0);
          }
        }
      }
    }
  }
}

// A radio that has become busy, and starts each exchange that much after its request, gives the same results.
TEST(StampClock, ACountThatLeapsAheadInABacklogDatesNoRangeTooFresh) {
  const Dates dates =
      dates_of({.late_ns = backlog(0, 0.5), .restart_at = ns_of(20), .restart_ns = ns_of(20.4)});
  EXPECT_EQ(dates.worst_ns, 0);
}

TEST(StampClock, ABacklogOutlastsTenMinutesOfWraps) {
  expect_right_dates({ns_of(7), kUwbWrapNs, backlog(40, 10)}, 600);
}

TEST(StampClock, ASilenceMayHideAnyNumberOfWraps) {
  for (const double to_s : {12, 25, 47}) expect_right_dates({ns_of(7), kUwbWrapNs, silence(5, to_s)});
}

TEST(StampClock, ACountThatStartsAfterTheDeviceGivesDistances) {
  for (const double start_s : {0.5, 3.0, 8.0})
    expect_right_dates({-ns_of(start_s), kNever, silence(0, start_s)});
}

TEST(StampClock, ARadioMayRestartItsCount) {
  for (const LocalNs wrap_ns : {kUwbWrapNs, kNever}) {
    for (const double lead_s : {0, 1, 12, 100}) {
      for (const double off_s : {7, 19, 24}) {
        for (const double pause_s : {0, 1, 3, 8, 12, 40}) {
          SCOPED_TRACE(::testing::Message() << wrap_ns << ' ' << lead_s << ' ' << off_s << ' ' << pause_s);
          expect_right_dates(
              {ns_of(lead_s), wrap_ns, silence(off_s, off_s + pause_s), ns_of(off_s + pause_s)}, 90);
        }
      }
    }
  }
}

// The stamps then lie between their requests and their arrivals, as those of late exchanges would.
TEST(StampClock, ACountThatLeapsAheadDuringABacklogFreshensNothing) {
  for (const double lead_s : {0, 100}) {
    expect_right_dates({ns_of(lead_s), kNever, backlog(5, 10), ns_of(20), ns_of(lead_s + 25)});
  }
}

TEST(StampClock, AClockThatLedIsTheOscillatorsOnceItIsSetBack) {
  for (const double lead_s : {1, 10, 1000}) {
    const Radio radio{.lead_ns = ns_of(lead_s), .restart_at = ns_of(10), .restart_ns = ns_of(10)};
    EXPECT_TRUE(dates_of(radio, 10).is_foreign);
    EXPECT_FALSE(dates_of(radio, 12).is_foreign);
    expect_right_dates(radio);
  }
}

// Ten seconds after the host has slept for 0.4 s, in which the radio's count has gone on by `counted_s`.
RangingState state_after_a_suspend(double counted_s) {
  Neighbourhood neighbourhood(1);
  for (LocalNs now = kTurnNs; now < 15 * kNsPerSecond; now += kTurnNs) {
    const LocalNs asked = now - 10 * kNsPerMs;
    const LocalNs sent = asked + (now > 5 * kNsPerSecond ? ns_of(counted_s) : 0);
    hal::Readings readings;
    readings.slept_s = now == 5 * kNsPerSecond + kTurnNs ? 0.4 : 0;
    readings.neighbours = {{2}};
    readings.ranging.push_back({2, sent, asked + 50, asked + 1050, sent + 1100, {}, asked});
    neighbourhood.add_report(2, pack({now, Vec2::Zero(), {}, {}}), now);
    neighbourhood.add_readings(readings, now);
    if (now % kNsPerSecond == 0) neighbourhood.solve(now, now, {});
  }
  return neighbourhood.ranging_state();
}

TEST(StampClock, OpenACountThatRunsOnThroughASuspendStillGivesClocks) {
  ASSERT_EQ(state_after_a_suspend(0), RangingState::kTimestamps);
  const RangingState state = state_after_a_suspend(0.4);
  testing::expect_failure("state", [&] { EXPECT_EQ(state, RangingState::kTimestamps); });
}

TEST(StampClock, TimestampsWithoutATokenNeedTheDriversWordAndAPossibleTime) {
  constexpr LocalNs kNow = ns_of(100);
  const auto date = [](double age_s, bool is_local) {
    return StampClock().date({.peer = 2, .sent = kNow - ns_of(age_s), .sent_is_local = is_local}, kNow, 0);
  };
  EXPECT_EQ(date(3, true), kNow - ns_of(3));
  EXPECT_FALSE(date(0.1, false));
  EXPECT_FALSE(date(-1, true));
  EXPECT_FALSE(date(8, true));
}

TEST(StampClock, ADistanceIsDatedByItsOwnTimeOrElseByARecentRequest) {
  constexpr LocalNs kNow = ns_of(100);
  const auto date = [](LocalNs sent, std::optional<LocalNs> token) {
    return StampClock().date({.peer = 2, .sent = sent, .distance_m = 20, .token = token}, kNow, 0);
  };
  EXPECT_EQ(date(ns_of(90), {}), ns_of(90));
  EXPECT_EQ(date(ns_of(90), ns_of(89)), ns_of(90));
  EXPECT_EQ(date(0, ns_of(99.5)), ns_of(99.5));
  EXPECT_FALSE(date(0, ns_of(90)));
  EXPECT_FALSE(date(0, {}));
  EXPECT_FALSE(date(ns_of(101), {}));
}

}  // namespace
}  // namespace canopy::relative_nav
