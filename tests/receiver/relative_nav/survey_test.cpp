#include "relative_nav/measurements/survey.h"

#include <gtest/gtest.h>

#include <random>

#include "hal/network.h"
#include "relative_nav/proximity.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kStart = 1000 * kNsPerSecond;
constexpr LocalNs kTurn = kNsPerSecond / hal::kRangingsPerSecond;

void range(Survey& survey, DeviceId peer, double distance_m, LocalNs at) {
  hal::Readings readings;
  readings.ranging.push_back({.peer = peer, .sent = at, .distance_m = distance_m});
  survey.add_readings(readings, at);
}

TEST(Survey, EveryReportCarriesTheLastSecondAndNoRangingCountsTwice) {
  Survey sender(1);
  Survey receiver(2);
  constexpr int kTurns = 3 * hal::kRangingsPerSecond;
  for (int turn = 0; turn < kTurns; ++turn) {
    const LocalNs now = kStart + turn * kTurn;
    range(sender, 2, 20, now);
    const Report report = sender.take_report(now + kNsPerMs);
    EXPECT_EQ(report.rangings.size(), std::min(turn + 1, hal::kRangingsPerSecond));
    receiver.add_report(1, unpack(pack(report)).value_or(Report{}), now + kNsPerMs);
  }
  receiver.advance(kStart + 2 * kNsPerSecond);
  EXPECT_EQ(receiver.edges().size(), kTurns);
}

TEST(Survey, ADeviceWithFewPartnersKeepsAFewRangesOfMostOfAMinute) {
  Survey survey(1);
  LocalNs now = kStart;
  for (int turn = 0; turn <= 60 * hal::kRangingsPerSecond; ++turn) {
    now += kTurn;
    range(survey, 2, 20, now);
    if (turn % hal::kRangingsPerSecond != 0) continue;
    survey.add_report(2, {now, Vec2::Zero(), {}, {}}, now);
    survey.advance(now);
  }
  std::vector<double> ages_s;
  for (const Edge& edge : survey.edges()) {
    if (seconds(now - edge.at) > 8) ages_s.push_back(seconds(now - edge.at));
  }
  ASSERT_FALSE(ages_s.empty());
  EXPECT_NEAR(ages_s.front(), 47, 3);
  EXPECT_LE(ages_s.size(), 8);
}

TEST(Survey, AnAnchorHasASlotWhileRangesToItCome) {
  Survey survey(1);
  survey.set_anchors({{7, 0, 1}, {8, 0, 1}, {9, 1, 2}});
  range(survey, 7, 20, kStart);
  range(survey, 6, 20, kStart);
  survey.add_report(2, {kStart, Vec2::Zero(), {}, {{8, kStart, {}, 30}, {9, kStart, {}, 40}}}, kStart);
  survey.advance(kStart);
  EXPECT_EQ(survey.edges().size(), 3);
  EXPECT_FALSE(survey.slot_of(6));
  EXPECT_EQ(survey.wrong_anchors(), 2);
  survey.advance(kStart + 5 * kNsPerSecond);
  EXPECT_FALSE(survey.slot_of(7));
  EXPECT_EQ(survey.wrong_anchors(), 0);
}

TEST(Survey, AnchorsDisplaceNoPeer) {
  Survey survey(1);
  survey.set_anchors({{1000, 0, 1}});
  for (DeviceId peer = 2; peer <= kSlots; ++peer)
    survey.add_report(peer, {kStart, Vec2::Zero(), {}, {}}, kStart);
  range(survey, 1000, 20, kStart);
  survey.advance(kStart);
  EXPECT_FALSE(survey.slot_of(1000));
  EXPECT_TRUE(survey.slot_of(2));
}

TEST(Survey, ALateReportStillCarriesWhatNoneHas) {
  Survey survey(1);
  range(survey, 2, 20, kStart);
  EXPECT_EQ(survey.take_report(kStart + 12 * kTurn).rangings.size(), 1);
  EXPECT_TRUE(survey.take_report(kStart + 13 * kTurn).rangings.empty());
}

TEST(Survey, APeerMayHaveLeftOnceItIsUnlistedOrSilentForTwoEpochs) {
  Survey survey(1);
  survey.add_report(2, {kStart, Vec2::Zero(), {}, {}}, kStart);
  const int slot = survey.slot_of(2).value_or(kSelf);
  EXPECT_FALSE(survey.may_have_left(slot, kStart + kNsPerSecond));
  EXPECT_TRUE(survey.may_have_left(slot, kStart + 2 * kNsPerSecond));
  hal::Readings readings;
  readings.neighbours = {3};
  survey.add_readings(readings, kStart);
  EXPECT_TRUE(survey.may_have_left(slot, kStart));
}

// The peers' oscillators read the same as this device's, whose `now` lags by the delay of its samples.
TEST(Survey, ADeviceBehindLateSamplesKeepsItsPeersTrueClocks) {
  for (const std::optional<double> stated_s : {std::optional(0.26), std::optional<double>()}) {
    constexpr LocalNs kNow = kStart - 250 * kNsPerMs;
    Survey survey(1);
    hal::Readings readings;
    readings.assistance.emplace().sample_delay_s = stated_s;
    survey.add_readings(readings, kNow);
    survey.add_report(2, {kStart, Vec2::Zero(), {}, {}}, kNow);
    constexpr LocalNs kSent = kNow - 10 * kNsPerMs;
    readings.ranging.push_back({2, kSent, kSent + 100, kSent + 1100, kSent + 1200, {}, kSent});
    survey.add_readings(readings, kNow);
    survey.add_report(3, {kStart, Vec2::Zero(), {}, {{2, kSent, 0, 30}}}, kNow);
    survey.add_report(2, {kStart + kTurn, Vec2::Zero(), {}, {}}, kNow + kTurn);
    survey.advance(kNow + kTurn);
    const Node& ranged = survey.node(survey.slot_of(2).value_or(kSelf));
    const Node& other = survey.node(survey.slot_of(3).value_or(kSelf));
    EXPECT_EQ(ranged.base_ns, 0);
    EXPECT_EQ(other.base_ns, 0);
    // A live daemon's local time starts at zero, which must not pass for the time of an exchange.
    EXPECT_LT(other.ranged_at, -kStart);
  }
}

TEST(Survey, ForgetsThePeersClocksAsSoonAsItsOwnTimestampsAreKnownToBeForeign) {
  Survey survey(1);
  for (const int turn : {0, 1}) {
    const LocalNs now = kStart + turn * kTurn;
    survey.add_report(2, {now, Vec2::Zero(), {}, {}}, now);
    hal::Readings readings;
    readings.foreign_timestamps = turn == 1;
    readings.ranging.push_back({2, now, now + 100, now + 1100, now + 1200, {}, now});
    survey.add_readings(readings, now);
    survey.advance(now);
    EXPECT_EQ(survey.node(survey.slot_of(2).value_or(kSelf)).base_ns.has_value(), turn == 0);
    EXPECT_EQ(
        std::ranges::count_if(survey.edges(), [](const Edge& edge) { return edge.offset_ns.has_value(); }),
        1 - turn);
  }
}

// Its peers' exchanges with it may still have timestamps.
TEST(Survey, ADeviceThatGetsOnlyDistancesStillReportsThatItsTimestampsAreForeign) {
  Survey survey(1);
  hal::Readings readings;
  readings.foreign_timestamps = true;
  readings.ranging.push_back({.peer = 2, .sent = kStart, .distance_m = 20});
  survey.add_readings(readings, kStart);
  EXPECT_TRUE(survey.take_report(kStart).foreign_timestamps);
}

// Each exchange's range, in units of 10 m, is the second in which it took place. Returns the largest
// difference between that and the date that the survey gave it.
double worst_date_s(LocalNs stamp_offset_ns, int late_from_s, int late_s) {
  Survey survey(1);
  survey.add_readings({}, kStart);
  double worst_s = 0;
  bool has_reported = false;
  for (int turn = 0; turn < 30 * hal::kRangingsPerSecond; ++turn) {
    const LocalNs at = kStart + turn * kTurn;
    const LocalNs now = at + (seconds(at - kStart) >= late_from_s ? late_s * kNsPerSecond : 0);
    const LocalNs sent = at + stamp_offset_ns;
    const LocalNs flight_ns = std::llround(2e9 * 10 * seconds(at - kStart) / kLightSpeed);
    hal::Readings readings;
    readings.ranging.push_back({2, sent, at, at, sent + flight_ns});
    readings.ranging.back().sent_is_local = stamp_offset_ns == 0;
    if (stamp_offset_ns != 0) readings.ranging.back().token = at;
    survey.add_readings(readings, now);
    for (const Ranging& ranging : survey.take_report(now).rangings) {
      worst_s = std::max(worst_s, std::abs(seconds(ranging.at - kStart) - ranging.range_m / 10));
      has_reported = true;
    }
  }
  EXPECT_TRUE(has_reported || late_from_s == 0);
  return worst_s;
}

TEST(Survey, ALateRangeIsNeverDatedAsFresh) {
  for (const int late_s : {2, 5, 10, 100}) {
    EXPECT_LT(worst_date_s(0, 10, late_s), 0.05) << late_s;
    EXPECT_LT(worst_date_s(0, 0, late_s), 0.05) << late_s << " from the start";
    EXPECT_LT(worst_date_s(500 * kNsPerSecond, 10, late_s), 0.05) << late_s << " on a clock that is ahead";
    EXPECT_LT(worst_date_s(-500 * kNsPerSecond, 10, late_s), 0.05) << late_s << " on one that is behind";
  }
}

// A radio whose count leads by 100 s, and which has been ranging with its peers for a while. It is asked at
// the device's pace, and ranges unasked at nearly that.
struct ForeignRadio {
  bool is_asked = false;
  int late_s = 0;
  LocalNs wrap_ns = std::numeric_limits<LocalNs>::max();
  LocalNs turn_ns = kTurn;  // if it is not asked
  int peers = 5;
  double busy_share = 0;  // of the exchanges, which start `busy_ns` after their requests
  LocalNs busy_ns = 0;
  double lost_share = 0;
  unsigned seed = 1;
};

struct Dates {
  double worst_s = 0;  // of those that were reported in the last 20 s
  int reported = 0;
  int misdated = 0;  // results of any time that were over a second off
  std::uint64_t undated = 0;
};

Dates dates_of(const ForeignRadio& radio) {
  constexpr int kTurns = 60 * hal::kRangingsPerSecond;
  const int late_turns = radio.late_s * hal::kRangingsPerSecond;
  Survey survey(1);
  std::multimap<int, hal::RangingResult> coming;  // by the turn in which they arrive
  std::set<LocalNs> misdated;
  std::mt19937 random(radio.seed);
  const auto happens = [&](double share) { return static_cast<double>(random() % 100) < 100 * share; };
  Dates dates;
  for (int turn = -late_turns; turn < kTurns; ++turn) {
    const LocalNs now = kStart + turn * (kTurn + kNsPerMs);
    const auto peer = static_cast<DeviceId>(2 + (turn + late_turns) % radio.peers);
    const bool asks = radio.is_asked && turn >= 0;
    const LocalNs wait_ns = happens(radio.busy_share) ? radio.busy_ns : 0;
    const LocalNs at = radio.is_asked ? now + wait_ns : kStart + turn * radio.turn_ns;
    const LocalNs sent = (at + 100 * kNsPerSecond) % radio.wrap_ns;
    const LocalNs flight_ns = std::llround(2e9 * 10 * (seconds(at - kStart) + radio.late_s) / kLightSpeed);
    const int arrival = turn + late_turns + static_cast<int>((wait_ns + kTurn - 1) / kTurn);
    if ((asks || !radio.is_asked) && !happens(radio.lost_share))
      coming.insert(
          {arrival, {peer, sent, at, at, sent + flight_ns, {}, asks ? std::optional(now) : std::nullopt}});
    if (turn < 0) continue;
    hal::Readings readings;
    for (auto [each, end] = coming.equal_range(turn); each != end; ++each)
      readings.ranging.push_back(each->second);
    survey.add_readings(readings, now);
    for (const Ranging& ranging : survey.take_report(now).rangings) {
      const double true_s = ranging.range_m / 10 - radio.late_s;
      if (std::abs(seconds(ranging.at - kStart) - true_s) > 1) misdated.insert(ranging.at);
      dates.misdated = static_cast<int>(misdated.size());
      if (turn < kTurns - 20 * hal::kRangingsPerSecond) continue;
      dates.worst_s = std::max(dates.worst_s, std::abs(seconds(ranging.at - kStart) - true_s));
      ++dates.reported;
    }
  }
  dates.undated = survey.undated_rangings();
  return dates;
}

TEST(Survey, AForeignClockThatAnswersRequestsIsDatedRightHoweverLate) {
  for (const int late_s : {0, 10}) {
    const Dates dates = dates_of({true, late_s});
    EXPECT_LT(dates.worst_s, 0.1) << late_s;
    EXPECT_GT(dates.reported, 1000) << late_s;
  }
}

// Prompt ones and late ones give the same inputs, even if they keep the device's own order and pace.
TEST(Survey, TimestampsThatNeitherEchoARequestNorStateTheirTimeAreCountedAndNotUsed) {
  for (const int late_s : {0, 10}) {
    for (const LocalNs off_ns : {-1'000'000, -400'000, 0, 200'000, 800'000}) {
      for (const double lost_share : {0.0, 0.5}) {
        const Dates dates =
            dates_of({.late_s = late_s, .turn_ns = kTurn + kNsPerMs + off_ns, .lost_share = lost_share});
        EXPECT_EQ(dates.misdated + dates.reported, 0) << off_ns;
        EXPECT_GT(dates.undated, 400 * (1 - lost_share));
      }
    }
  }
}

TEST(Survey, AForeignClockThatStartsSomeExchangesLateGivesDistances) {
  for (const int peers : {1, 3, 5}) {
    for (const double share : {0.15, 0.25}) {
      for (const LocalNs busy_ms : {80, 300}) {
        for (unsigned seed = 1; seed <= 5; ++seed) {
          SCOPED_TRACE(::testing::Message() << peers << ' ' << share << ' ' << busy_ms << ' ' << seed);
          const Dates dates = dates_of({.is_asked = true,
                                        .peers = peers,
                                        .busy_share = share,
                                        .busy_ns = busy_ms * kNsPerMs,
                                        .seed = seed});
          EXPECT_LT(dates.worst_s, busy_ms < 100 ? 0.1 : 0.31);
          EXPECT_GT(dates.reported, 300);
        }
      }
    }
  }
}

// A count that has leapt ahead gives the same results, so these are dated by their requests.
TEST(Survey, OpenExchangesThatStartVeryLateAreNotDatedTooOld) {
  double worst_s = 0;
  for (const int peers : {1, 3, 5}) {
    for (const double share : {0.15, 0.25}) {
      for (unsigned seed = 1; seed <= 5; ++seed) {
        const Dates dates = dates_of(
            {.is_asked = true, .peers = peers, .busy_share = share, .busy_ns = 300 * kNsPerMs, .seed = seed});
        worst_s = std::max(worst_s, dates.worst_s);
      }
    }
  }
  testing::expect_failure("worst_s", [&] { EXPECT_LT(worst_s, 0.1); });
}

TEST(Survey, SuchARadioGivesDistancesThoughItsResultsAreLateFromTheFirst) {
  const Dates dates =
      dates_of({.is_asked = true, .late_s = 10, .busy_share = 0.25, .busy_ns = 80 * kNsPerMs});
  EXPECT_LT(dates.worst_s, 0.1);
  EXPECT_GT(dates.reported, 300);
}

TEST(Survey, ABusyRadioIsDatedRightAcrossWrapsAndABacklog) {
  for (const double busy_share : {0.0, 0.1}) {
    for (const int late_s : {3, 10}) {
      for (unsigned seed = 0; seed < 250; ++seed) {
        const Dates dates = dates_of({.is_asked = true,
                                      .late_s = late_s,
                                      .wrap_ns = 4'200'000'000 + seed * LocalNs{4'246'913},
                                      .peers = 1,
                                      .busy_share = busy_share,
                                      .busy_ns = 80 * kNsPerMs,
                                      .lost_share = 0.03,
                                      .seed = seed});
        EXPECT_LT(dates.worst_s, 0.5) << busy_share << ' ' << late_s << ' ' << seed;
      }
    }
  }
}

TEST(Survey, ARadioThatRangesUnaskedGivesDistancesThatStateTheirTime) {
  for (const LocalNs late_ns : {LocalNs{0}, 10 * kNsPerSecond}) {
    Survey survey(1);
    hal::Readings readings;
    readings.ranging.push_back({.peer = 2, .sent = kStart, .distance_m = 20});
    survey.add_readings(readings, kStart + late_ns);
    EXPECT_EQ(survey.take_report(kStart + late_ns).rangings.at(0).at, kStart);
  }
}

// As the low 32 bits of a DW3000's count do.
TEST(Survey, ACountThatWrapsWithinSecondsGivesDistancesIfItIsAsked) {
  for (const LocalNs wrap_ns : {LocalNs{67'216'410}, kNsPerSecond, LocalNs{1} << 31}) {
    const Dates dates = dates_of({true, 0, wrap_ns});
    EXPECT_GT(dates.reported, 1000) << wrap_ns;
    EXPECT_LT(dates.worst_s, 0.1) << wrap_ns;
    for (const ForeignRadio& radio : {ForeignRadio{true, 10, wrap_ns}, {false, 10, wrap_ns}})
      EXPECT_LT(dates_of(radio).worst_s, 0.1) << wrap_ns << ' ' << radio.is_asked;
  }
}

TEST(Survey, CountsTheResultsOfACountThatSeemsToStandStill) {
  Survey survey(1);
  for (LocalNs now = 0; now < 40 * kNsPerSecond; now += kTurn) {
    const LocalNs sent = now % 67'216'410;
    hal::Readings readings;
    readings.ranging.push_back({2, sent, 0, 0, sent + 100});
    survey.add_readings(readings, now);
  }
  EXPECT_GT(survey.undated_rangings(), 100);
}

TEST(Survey, ABarometerThatStopsLeavesNoHeight) {
  Survey survey(1);
  hal::Readings readings;
  readings.barometer.push_back({kStart, 20, 3});
  survey.add_readings(readings, kStart);
  survey.add_readings({}, kStart + 2 * kNsPerSecond);
  EXPECT_EQ(survey.take_report(kStart + 2 * kNsPerSecond).height_m, 20);
  EXPECT_EQ(survey.reference_error_m(), 3);
  survey.add_readings({}, kStart + 4 * kNsPerSecond);
  EXPECT_FALSE(survey.take_report(kStart + 4 * kNsPerSecond).height_m);
  EXPECT_FALSE(survey.reference_error_m());
}

TEST(Proximity, KnowsANeighbourThatIsNoPeerForHalfAMinute) {
  Survey survey(1);
  const LayoutTracker tracker;
  Proximity proximity;
  range(survey, 7, 42, kStart);
  for (int second = 0; second <= 31; ++second) {
    survey.advance(kStart + second * kNsPerSecond);
    proximity.update(survey, tracker);
    EXPECT_EQ(proximity.distance_m(7), second <= 30 ? std::optional(42.0) : std::nullopt);
  }
  EXPECT_FALSE(proximity.distance_m(8));
}

TEST(Survey, DatesAPeersRangesByItsMessagesStampOrByTheUsualDelay) {
  constexpr LocalNs kNow = 100 * kNsPerSecond;
  constexpr LocalNs kPeersNow = 7 * kNsPerSecond;
  const Report report{kPeersNow, Vec2::Zero(), {}, {{1, kPeersNow - 200 * kNsPerMs, {}, 30}}};
  Survey survey(1);
  for (DeviceId peer = 2; peer < 100; ++peer) survey.add_report(peer, report, kNow, 0.5);
  survey.add_report(100, report, kNow);
  survey.advance(kNow);
  ASSERT_EQ(survey.edges().size(), 99);
  for (const Edge& edge : survey.edges()) EXPECT_NEAR(seconds(kNow - edge.at), 0.7, 0.01) << int{edge.from};
}

// Its reports in the tunnel came sooner than the usual ones, so they seemed older than they were.
TEST(Survey, APeerThatKnowsTheTimeAgainIsDatedByItsFirstStamp) {
  Survey survey(1);
  for (DeviceId peer = 3; peer < 100; ++peer)
    survey.add_report(peer, {kStart, Vec2::Zero(), {}, {}}, kStart, 0.3);
  LocalNs now = kStart;
  for (int second = 0; second < 4; ++second, now += kNsPerSecond)
    survey.add_report(2, {now - 50 * kNsPerMs, Vec2::Zero(), {}, {}}, now);
  survey.add_report(2, {now - 50 * kNsPerMs, Vec2::Zero(), {}, {{1, now - 200 * kNsPerMs, {}, 30}}}, now,
                    0.05);
  survey.advance(now);
  ASSERT_EQ(survey.edges().size(), 1);
  EXPECT_NEAR(seconds(now - survey.edges().front().at), 0.2, 0.01);
}

}  // namespace
}  // namespace canopy::relative_nav
