#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "integrity/census.h"
#include "integrity/protection_level.h"

namespace canopy::integrity {
namespace {

// Neighbours 1 to `listed`, of whom the first `heard` send a message in each epoch and the first `strong`
// have signal.
Witnesses run_census(Census& census, int epochs, DeviceId listed, DeviceId heard, DeviceId strong,
                     double kbit_s = 300) {
  std::vector<DeviceId> ids(listed);
  std::iota(ids.begin(), ids.end(), 1);
  Witnesses witnesses;
  for (int epoch = 0; epoch < epochs; ++epoch) {
    census.list(ids);
    for (DeviceId id = 1; id <= heard; ++id) {
      census.hear(id, false);
      census.measure(id, id <= strong ? 30 : 0, 2);
    }
    witnesses = census.count(kbit_s, {.places = static_cast<std::size_t>(kbit_s / 5), .drawn = ids});
  }
  return witnesses;
}

TEST(Census, DeafNeighboursAreFoundOutWithinTheFirstInquiry) {
  Census census;
  EXPECT_TRUE(run_census(census, 10, 33, 33, 3).can_object());
  EXPECT_FALSE(run_census(census, kEnvelope.first_inquiry_s - 12, 33, 33, 3).can_object());
}

TEST(Census, TenWitnessesCanAlwaysObjectAndAreMissedWithinTheLaterInquiry) {
  Census census;
  EXPECT_TRUE(run_census(census, 100, 33, 33, 10).can_object());
  EXPECT_FALSE(run_census(census, kEnvelope.later_inquiry_s, 33, 0, 0).can_object());
}

TEST(Census, TheFirstVoicesAfterASilenceStandForAll) {
  Census census;
  EXPECT_FALSE(run_census(census, 30, 20, 0, 0).can_object());
  EXPECT_TRUE(run_census(census, 1, 20, 2, 2).can_object());
}

TEST(Census, AGreetingEndsASilenceButEndlessGreetingsDoNotKeepTheInquiryOpen) {
  Census census;
  run_census(census, 30, 20, 0, 0);
  for (int epoch = 0; epoch < 30; ++epoch) {
    census.hear_greeting();
    EXPECT_EQ(run_census(census, 1, 20, 0, 0).can_object(), epoch < kEnvelope.later_inquiry_s) << epoch;
  }
}

TEST(Census, NeighboursWithoutAClockAreNotTakenForDeaf) {
  Census census;
  EXPECT_FALSE(run_census(census, 30, 20, 20, 0).can_object());
  for (DeviceId id = 1; id <= 10; ++id) census.lacks_clock(id);
  EXPECT_TRUE(run_census(census, 1, 20, 20, 0).can_object());
  EXPECT_FALSE(run_census(census, 1, 20, 20, 0).can_object());
}

TEST(Census, TheSilentCountAsDrawnAndThoseBeyondTheDrawAsWrong) {
  std::vector<DeviceId> ids(300);
  std::iota(ids.begin(), ids.end(), 1);
  const link::Sample sample{.places = 40, .drawn = {ids.begin(), ids.begin() + 40}};
  const auto wrong_among = [&](DeviceId first, DeviceId last) {
    Census census;
    census.list(ids);
    for (DeviceId id = first; id <= last; ++id) census.hear(id, false);
    return census.count(300, sample).wrong_peers.most();
  };
  const std::size_t by_lot = most_wrong_peers(300, 40).most();
  EXPECT_EQ(wrong_among(1, 40), by_lot);
  EXPECT_EQ(wrong_among(11, 40), by_lot);
  EXPECT_EQ(wrong_among(1, 45), by_lot + 5);
  EXPECT_EQ(wrong_among(101, 150), 50);
  EXPECT_EQ(wrong_among(101, 200), 60);
}

TEST(Census, DeafPeersExcludeNoWitnessesUntilTheOtherNeighboursHaveAnswered) {
  Census census;
  run_census(census, 30, 60, 8, 0, 40);
  const auto count = [&](double with_signal, double unasked) {
    for (DeviceId id = 1; id <= 8; ++id) census.hear(id, false);
    return census.count(40, {8, {}, with_signal, unasked});
  };
  EXPECT_TRUE(count(0, 52).can_object());
  EXPECT_FALSE(count(0, 52).are_heard());
  EXPECT_TRUE(count(10, 0).are_heard());
  EXPECT_FALSE(count(2, 0).can_object());
}

TEST(Census, TenWitnessesOnTheLossiestLinkAreNeverMissed) {
  std::mt19937 random(1);
  Census census;
  run_census(census, 1, 10, 10, 10);
  for (int epoch = 0; epoch < 5000; ++epoch) {
    for (DeviceId id = 1; id <= 10; ++id) {
      if (random() % 10 >= 6) census.hear(id, false);
    }
    ASSERT_TRUE(run_census(census, 1, 10, 0, 0).can_object()) << epoch;
  }
  EXPECT_FALSE(run_census(census, kEnvelope.later_inquiry_s, 10, 0, 0).can_object());
}

TEST(Census, AListThatShrinksForAMomentKeepsItsFifth) {
  Census census;
  EXPECT_EQ(run_census(census, 5, 15, 14, 14).wrong_peers.most(), 3);
  EXPECT_EQ(run_census(census, 2, 14, 14, 14).wrong_peers.most(), 3);
  EXPECT_EQ(run_census(census, 4, 14, 14, 14).wrong_peers.most(), 2);
}

TEST(Census, ALinkThatWidensMayBringWitnesses) {
  Census census;
  EXPECT_TRUE(run_census(census, 30, 25, 2, 2, 30).can_object());
  EXPECT_TRUE(run_census(census, kEnvelope.later_inquiry_s, 25, 2, 2, 300).can_object());
}

TEST(Census, WitnessesOutlastTheEpochInWhichTheLinkFalls) {
  Census census;
  run_census(census, 30, 23, 23, 23);
  EXPECT_TRUE(run_census(census, 1, 23, 23, 23, 6).can_object());
  EXPECT_FALSE(run_census(census, 1, 23, 23, 23, 6).can_object());
}

TEST(Census, NeitherASmallGroupNorASlowLinkCanObject) {
  Census small;
  EXPECT_FALSE(run_census(small, 1, 9, 9, 9).can_object());
  EXPECT_TRUE(small.count(300, {.places = 60, .drawn = {}, .list_is_late = true}).can_object());
  Census slow;
  EXPECT_FALSE(run_census(slow, 20, 30, 2, 2, 12).can_object());
}

TEST(Census, WitnessesOutlastALinkThatFallsAtTheStart) {
  for (const double first_kbit_s : {12.0, 300.0}) {
    Census census;
    census.note_link(first_kbit_s);
    EXPECT_EQ(run_census(census, 30, 30, 4, 4, 12).are_heard(), first_kbit_s == 300);
  }
}

}  // namespace
}  // namespace canopy::integrity
