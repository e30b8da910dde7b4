#include "relative_nav/measurements/stamp_bracket.h"

#include <gtest/gtest.h>

#include <cmath>

#include "relative_nav/measurements/dead_reckoning.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kTurnNs = 126 * kNsPerMs;
constexpr LocalNs kStartsAfterNs = 10 * kNsPerMs;

// The parameter is the number of peers, which are asked in turn. A result comes one turn after its request.
class SteadyRequests : public ::testing::TestWithParam<int> {
 protected:
  // Holds the offset after each of these turns against the truth.
  void run(int turns) {
    for (; turns > 0; --turns) {
      ask();
      EXPECT_LE(offset().least_s, seconds(-ahead_ns_));
      EXPECT_GE(offset().most_s, seconds(-ahead_ns_) + delay_s_);
    }
  }
  void ask() {
    const auto peer = static_cast<DeviceId>(1 + now_ / kTurnNs % GetParam());
    bracket_.add({.peer = peer,
                  .sent = now_ + starts_after_ns_ + ahead_ns_,
                  .token = now_,
                  .sent_is_local = is_said_local_},
                 now_ + kTurnNs, delay_s_);
    now_ += kTurnNs;
  }
  StampBracket::Offset offset() const { return bracket_.offset().value_or(StampBracket::Offset{1e9, -1e9}); }
  LocalNs round_ns() const { return GetParam() * kTurnNs; }

  StampBracket bracket_;
  LocalNs now_ = 100 * kNsPerSecond;
  LocalNs ahead_ns_ = 0;
  LocalNs starts_after_ns_ = kStartsAfterNs;
  double delay_s_ = 0.05;
  bool is_said_local_ = false;
};

TEST_P(SteadyRequests, BoundASoundRadioAtOnce) {
  EXPECT_FALSE(bracket_.offset());
  for (const int turns : {1, 99}) {
    run(turns);
    EXPECT_NEAR(offset().least_s, -0.01, 1e-6);
    EXPECT_NEAR(offset().most_s, 0.08, 1e-6);
    EXPECT_GE(offset().asked_at, now_ - 4 * kTurnNs);
  }
}

TEST_P(SteadyRequests, HoldAnyOffsetThoughItIsWholeRounds) {
  for (const double delay_s : {0.0, 0.05}) {
    for (const LocalNs rounds : {-3, -1, 0, 1, 2, 4}) {
      for (const LocalNs more_ms : {-60, -20, -10, 0, 2, 20, 60, 300}) {
        SCOPED_TRACE(::testing::Message() << delay_s << ' ' << rounds << ' ' << more_ms);
        bracket_ = {};
        delay_s_ = delay_s;
        ahead_ns_ = rounds * round_ns() + more_ms * kNsPerMs;
        run(40);
        EXPECT_LE(offset().most_s - offset().least_s, seconds(kTurnNs) + delay_s + 1e-6);
      }
    }
  }
}

TEST_P(SteadyRequests, ShowAStepOfARoundAtOnce) {
  run(40);
  for (const LocalNs step_ns : {round_ns() + 60 * kNsPerMs, 2 * kNsPerSecond, -5 * kNsPerSecond}) {
    ahead_ns_ += step_ns;
    run(40);
  }
}

TEST_P(SteadyRequests, ShowASmallStepWithinHalfASecond) {
  run(40);
  ahead_ns_ += 30 * kNsPerMs;
  for (int turn = 0; turn < 3; ++turn) ask();
  run(40);
}

TEST_P(SteadyRequests, HoldACountThatDrifts) {
  ahead_ns_ = 50 * kNsPerSecond;
  starts_after_ns_ = 0;
  for (const LocalNs gain_ns : {kTurnNs / 5000, -kTurnNs / 5000}) {
    for (int turn = 0; turn < 400; ++turn, ahead_ns_ += gain_ns) run(1);
  }
}

TEST_P(SteadyRequests, HoldABusyRadio) {
  for (int turn = 0; turn < 100; ++turn) {
    starts_after_ns_ = turn % 10 < 4 ? kStartsAfterNs : 100 * kNsPerMs;
    run(1);
  }
}

TEST_P(SteadyRequests, TakeStampsThatAreTheirVeryReadingsForTheOscillatorsIfTheDriverSaysSo) {
  delay_s_ = 0;
  starts_after_ns_ = 0;
  run(10);
  EXPECT_FALSE(bracket_.is_exact());
  is_said_local_ = true;
  run(10);
  EXPECT_TRUE(bracket_.is_exact());
  EXPECT_EQ(offset().most_s - offset().least_s, 0);
  ahead_ns_ = -round_ns();
  run(1);
  EXPECT_FALSE(bracket_.is_exact());
}

INSTANTIATE_TEST_SUITE_P(Peers, SteadyRequests, ::testing::Values(1, 2, 3, 5));

TEST(StampBracket, NothingLimitsTheLeadOfStampsThatEchoNoRequest) {
  StampBracket bracket;
  bracket.add({.peer = 2, .sent = kNsPerSecond, .distance_m = 5, .token = kNsPerSecond}, kNsPerSecond, 0);
  EXPECT_FALSE(bracket.offset());
  bracket.add({.peer = 2, .sent = kNsPerSecond, .sent_is_local = true}, kNsPerSecond + kTurnNs, 0);
  const auto offset = bracket.offset().value_or(StampBracket::Offset{});
  EXPECT_EQ(offset.least_s, -INFINITY);
  EXPECT_NEAR(offset.most_s, 0.126, 1e-9);
  EXPECT_FALSE(bracket.is_exact());
}

}  // namespace
}  // namespace canopy::relative_nav
