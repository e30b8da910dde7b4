#include "device/anchor_ranges.h"

#include <gtest/gtest.h>

#include "device/anchor_choice.h"
#include "device/ranging_pace.h"
#include "relative_nav/measurements/report.h"

namespace canopy::device {
namespace {

constexpr LocalNs kOrigin = 1000 * kNsPerSecond;
constexpr double kDistanceM = 80;

LocalNs at(double time_s) { return kOrigin + std::llround(time_s * 1e9); }

// The device's oscillator. The anchor's is true.
struct Oscillator {
  double rate = 0;
  double step_at_s = 1e9;
  double phase_step_s = 0;
  double rate_step = 0;

  LocalNs read(double time_s) const {
    return at(time_s * (1 + rate) +
              (time_s > step_at_s ? phase_step_s + rate_step * (time_s - step_at_s) : 0));
  }
  hal::RangingResult exchange(double time_s) const {
    constexpr double kFlightS = kDistanceM / kLightSpeed;
    constexpr double kTurnaroundS = 800e-6;
    return {1, read(time_s), at(time_s + kFlightS), at(time_s + kFlightS + kTurnaroundS),
            read(time_s + 2 * kFlightS + kTurnaroundS)};
  }
};

// Of one exchange in each of 14 seconds.
std::vector<double> errors_m(const Oscillator& oscillator) {
  AnchorClock clock;
  std::vector<double> errors;
  for (int second = 0; second < 14; ++second) {
    const hal::RangingResult result = oscillator.exchange(second);
    if (const auto ranging = relative_nav::to_ranging(result))
      errors.push_back(ranging->range_m + clock.lengthening_m(result, 1e6 * oscillator.rate) - kDistanceM);
  }
  return errors;
}

TEST(AnchorClock, AllowsForAnyRateUntilItHasMeasuredIt) {
  const std::vector<double> errors = errors_m({.rate = -560e-6});
  EXPECT_NEAR(errors[1], 24, 0.5);
  EXPECT_NEAR(errors[2], 0, 0.5);
}

TEST(AnchorClock, NoStepBeforeOrWithinAnExchangeShortensARange) {
  for (const double step_at_s : {5.5, 5.99, 5.9999, 6.0004}) {
    for (const double rate_step : {-100e-6, -1e-6, -0.1e-6, 0.1e-6, 100e-6}) {
      const std::vector<double> errors = errors_m({.step_at_s = step_at_s, .rate_step = rate_step});
      EXPECT_GT(std::ranges::min(errors), -0.5) << step_at_s << " " << rate_step;
      EXPECT_LT(errors.back(), 12.5);
    }
    for (const double phase_step_s : {-0.6e-6, -0.2e-6, 0.2e-6, -0.3}) {
      const std::vector<double> errors = errors_m({.step_at_s = step_at_s, .phase_step_s = phase_step_s});
      EXPECT_GT(std::ranges::min(errors), -0.5) << step_at_s << " " << phase_step_s;
      EXPECT_LT(errors.back(), 0.5);
    }
  }
}

class AnchorRangesTest : public ::testing::Test {
 protected:
  AnchorRangesTest() { ranges_.begin(0, at(1)); }

  bool add(DeviceId anchor, std::optional<double> asked_s, std::optional<double> stated_s, double arrived_s) {
    hal::RangingResult result{.peer = anchor, .sent = stated_s ? at(*stated_s) : 0, .distance_m = kDistanceM};
    if (asked_s) result.token = at(*asked_s);
    hal::Assistance assistance;
    assistance.sample_delay_s = 0;
    return ranges_.add(result, at(arrived_s), assistance).has_value();
  }
  AnchorEvidence evidence(double fix_s) const { return ranges_.evidence(listed_, {at(fix_s), 0, 102}); }

  ListedAnchors listed_{{1, {.exchanges = 0}}, {2, {.exchanges = 0}}, {3, {.exchanges = 0, .list = 1}}};
  AnchorRanges ranges_;
};

TEST_F(AnchorRangesTest, NeedMoreAnchorsOfOneListInOneRoundThanMayBeWrong) {
  for (const DeviceId anchor : {1, 1, 3}) add(anchor, 0.88, 0.88, 1);
  add(2, 0.4, 0.4, 1);
  EXPECT_TRUE(evidence(1).discs.empty());
  add(2, 0.88, 0.88, 1);
  ASSERT_EQ(evidence(1).discs.size(), 3);
  EXPECT_EQ(evidence(1).discs.front().exchanges, 2);
}

TEST_F(AnchorRangesTest, AllowARideFromAnyInstantAtWhichTheExchangeMayHaveBeen) {
  add(1, 0.88, 0.88, 1);
  add(2, 0.88, std::nullopt, 1.18);
  const AnchorEvidence found = evidence(1);
  EXPECT_GE(found.discs[0].range_m + found.ride_m, kDistanceM + 102 * 0.12);
  EXPECT_GE(found.discs[1].range_m, kDistanceM + 102 * (0.18 + found.age_s));
  EXPECT_FALSE(add(1, std::nullopt, std::nullopt, 1));
  EXPECT_FALSE(add(1, std::nullopt, 1.5, 1));
}

TEST_F(AnchorRangesTest, AgeThoughTheOscillatorStepsBackAndThenLapse) {
  for (const DeviceId anchor : {1, 2}) add(anchor, 0.88, 0.88, 1);
  ranges_.begin(2, at(1.1));
  EXPECT_GT(evidence(1.1).ride_m, 210);
  ranges_.begin(4, at(3.1));
  EXPECT_TRUE(evidence(3.1).discs.empty());
}

TEST_F(AnchorRangesTest, LapseInASleepThatStopsTheOscillator) {
  for (const DeviceId anchor : {1, 2}) add(anchor, 0.88, 0.88, 1);
  ranges_.begin(3600, at(2));
  EXPECT_TRUE(evidence(2).discs.empty());
}

TEST(AnchorChoice, GivesUpAnAnchorAfterTwoSilentRoundsButNotAfterOne) {
  const ListedAnchors listed{{7, {}}};
  AnchorChoice choice;
  choice.note_request(7, false);
  choice.note_answer(7, 20);
  for (const std::size_t answering : {1, 0}) {
    choice.tick();
    for (int request = 0; request < 6; ++request) choice.note_request(7, false);
    EXPECT_EQ(choice.answering(listed).size(), answering);
  }
}

TEST(AnchorRounds, MakeUpForALateStepAndKeepTheRadiosLimit) {
  RangingPace pace;
  std::vector<LocalNs> asked(8);
  for (int second = 0; second < 40; ++second) {
    ASSERT_EQ(pace.timely_turns(at(second), 8, 8), 8);
    for (int turn = 0; turn < 8; ++turn) {
      const LocalNs late_ns = second == 3 && turn == 0 ? 10 * kNsPerMs : kNsPerMs / 5;
      pace.note_anchor_request(asked.emplace_back(pace.next_in_round(at(second), 8) + late_ns));
      ASSERT_GE(asked.back() - asked.rbegin()[8], 999 * kNsPerMs);
    }
    ASSERT_EQ(pace.timely_turns(at(second) + kNsPerSecond / 2, 8, 8), 0);
  }
  EXPECT_LT(asked.rbegin()[7] - at(39), kNsPerMs);
  EXPECT_LT(asked.back() - at(39), 23 * kNsPerMs);
}

}  // namespace
}  // namespace canopy::device
