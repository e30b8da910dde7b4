#include "relative_nav/measurements/silences.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace canopy::relative_nav {
namespace {

constexpr int kPartners = 30;
constexpr int kTurns = 800;

struct Outcome {
  int deserted = 0;  // turns
  int lasting = 0;
  bool is_lasting_at_end = false;
  std::map<DeviceId, int> repeats;
};

// Eight requests a second go round the partners, who are all well within reach.
Outcome range(const std::function<bool(DeviceId, int turn)>& answers) {
  const ReachShare near = [](DeviceId) { return 0.5; };
  Silences silences;
  Outcome outcome;
  for (int turn = 0, next = 0; turn < kTurns; ++turn) {
    const LocalNs now = turn * kNsPerSecond / 8;
    const std::optional<DeviceId> silent = silences.take_repeat([](DeviceId) { return true; }, near, now);
    const DeviceId peer = silent ? *silent : 1 + next++ % kPartners;
    if (silent) ++outcome.repeats[peer];
    silences.note_request(peer, near(peer), now);
    if (answers(peer, turn)) silences.note_answer(peer, now, now);
    const Desertion desertion = silences.desertion(near, now);
    outcome.deserted += desertion == Desertion::kNone ? 0 : 1;
    outcome.is_lasting_at_end = desertion == Desertion::kLasting;
    outcome.lasting += desertion == Desertion::kLasting ? 1 : 0;
  }
  return outcome;
}

TEST(Silences, LostExchangesDoNotAddUpToADesertion) {
  EXPECT_EQ(range([](DeviceId, int turn) { return turn % 7 != 0; }).deserted, 0);
}

TEST(Silences, PartnersThatHaveGoneAreLostAndGetFewRequestsOutOfTurn) {
  const Outcome outcome = range([](DeviceId peer, int turn) { return peer > 2 || turn < kTurns - 100; });
  EXPECT_GT(outcome.lasting, 60);
  EXPECT_EQ(outcome.repeats, (std::map<DeviceId, int>{{1, 3}, {2, 3}}));
}

bool is_lost(int turn) { return std::minstd_rand(turn * 7919 + 1)() / 7 % 100 < 35; }

TEST(Silences, ARadioThatLosesAThirdSeldomSeemsToHaveLostItsPartners) {
  const Outcome outcome = range([](DeviceId, int turn) { return !is_lost(turn); });
  EXPECT_GT(outcome.deserted, kTurns / 20);
  EXPECT_LT(outcome.lasting, kTurns / 50);
}

// A layout has ten seconds to follow a ride.
TEST(Silences, SuchARadioStillKnowsWithinSevenSecondsThatPartnersHaveGone) {
  for (const DeviceId gone : {2, 10, kPartners}) {
    const auto answers = [&](DeviceId peer, int turn) {
      return !is_lost(turn) && (peer > gone || turn < kTurns - 56);
    };
    EXPECT_TRUE(range(answers).is_lasting_at_end) << gone;
  }
}

TEST(Silences, AnAnswerThatIsAsLateAsUsualIsNotAskedForAgain) {
  const ReachShare near = [](DeviceId) { return 0.5; };
  const auto anyone = [](DeviceId) { return true; };
  Silences silences;
  for (int answer = 0; answer < 30; ++answer) silences.note_answer(1, -700 * kNsPerMs, 0);
  silences.note_request(1, 0.5, 0);
  EXPECT_FALSE(silences.take_repeat(anyone, near, 750 * kNsPerMs));
  EXPECT_EQ(silences.take_repeat(anyone, near, 1200 * kNsPerMs), 1);
}

}  // namespace
}  // namespace canopy::relative_nav
