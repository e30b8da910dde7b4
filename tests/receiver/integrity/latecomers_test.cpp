#include "integrity/latecomers.h"

#include <gtest/gtest.h>

#include "integrity/census.h"
#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

const std::vector<DeviceId> kListed{2, 3, 4, 5, 6};

link::Sample hearing(std::span<const DeviceId> senders) {
  link::Sample sample;
  sample.is_discovered = true;
  for (const DeviceId from : senders) sample.voices.push_back({.from = from});
  return sample;
}

// For how many epochs five may be there, once these are heard in every `period` epochs and the rest in none.
int epochs_of_five(const std::vector<DeviceId>& heard, int period) {
  Latecomers latecomers;
  for (int epoch = 0; epoch < 60; ++epoch) EXPECT_EQ(latecomers.count(hearing({})), 0);
  int epochs = 0;
  for (int epoch = 0; epoch < 60; ++epoch) {
    const link::Sample sample = epoch % period == 0 ? hearing(heard) : hearing({});
    epochs += heard.size() + latecomers.count(sample) >= kListed.size() ? 1 : 0;
  }
  return epochs;
}

TEST(Latecomers, SteadyVoicesSoonShowThatTheRestAreNotThere) {
  EXPECT_EQ(epochs_of_five({2}, 1), 9);
  EXPECT_EQ(epochs_of_five({2, 3, 4, 5}, 1), 9);
}

TEST(Latecomers, OnALossyLinkTheFewerAreMissingTheLongerTheyMayBeThere) {
  EXPECT_EQ(epochs_of_five({2}, 3), 10);
  EXPECT_EQ(epochs_of_five({2, 3, 4, 5}, 3), 39);
}

// How many may expose a repeater after a minute in which `heard` of the `listed` send their messages.
std::size_t exposing(std::span<const DeviceId> listed, std::span<const DeviceId> heard, bool by_beacons) {
  Census census;
  census.list(listed);
  link::Sample sample = hearing(heard);
  sample.places = 60;
  sample.is_discovered = by_beacons;
  Witnesses witnesses;
  for (int epoch = 0; epoch < 60; ++epoch) {
    for (const DeviceId id : heard) census.hear({id, {}});
    witnesses = census.count(300, sample, true);
  }
  return witnesses.present.size() + witnesses.latecomers;
}

TEST(Latecomers, AListedFifthThatComesByItselfAndLosesItsFirstDatagramsCounts) {
  EXPECT_EQ(exposing(kListed, std::span(kListed).first(4), false), 5);
  EXPECT_EQ(exposing(kListed, {}, false), 5) << "and so do five of whom none is heard";
}

// A group of five that no one joins gives the same inputs: WideRepeater.ASoundHuddleThatNoOneJoins...
TEST(Latecomers, OpenAFifthThatNoBeaconHasListedCounts) {
  const auto four = std::span(kListed).first(4);
  const std::size_t count = exposing(four, four, true);
  testing::expect_failure("Which is: 4", [&] { EXPECT_EQ(count, 5); });
}

// A device owes its solo bound 3 s after a change.
TEST(Latecomers, OpenOneWhoArrivesAloneWidensTheBoundForOnlyThreeSeconds) {
  testing::expect_failure("9 vs 3", [&] { EXPECT_LE(epochs_of_five({2}, 1), 3); });
}

TEST(Latecomers, AGreetingCountsThoughNoMessageHasCome) {
  EXPECT_EQ(Latecomers().count(hearing(std::span(kListed).first(1))), 4);
}

TEST(Latecomers, AnyOtherListHasThemAll) {
  link::Sample sample = hearing(std::span(kListed).first(1));
  sample.is_discovered = false;
  EXPECT_EQ(Latecomers().count(sample), 0);
}

TEST(Latecomers, ALateVoiceBringsNone) {
  link::Sample sample = hearing({});
  sample.voices.push_back({.from = 2, .least_transit_s = 2, .is_dated = true});
  Latecomers latecomers;
  EXPECT_EQ(latecomers.count(sample, true), 0);
  EXPECT_EQ(Latecomers().count(sample, false), 4) << "unless it may be the copy of a lost one";
}

// How many may have come in each of `epochs`, after one datagram that took `transit_s`.
std::vector<std::size_t> after_a_late_voice(double transit_s, int epochs) {
  link::Sample sample = hearing({});
  sample.age_s = 100;
  sample.voices.push_back(
      {.from = 2, .read_s = 100, .age_s = transit_s, .least_transit_s = transit_s, .is_dated = true});
  Latecomers latecomers;
  std::vector<std::size_t> counts;
  for (int epoch = 0; epoch < epochs; ++epoch, ++sample.age_s) {
    counts.push_back(latecomers.count(sample, true));
    sample.voices.clear();
  }
  return counts;
}

TEST(Latecomers, ALateVoiceExcludesThemForFourSecondsFromItsSending) {
  EXPECT_EQ(after_a_late_voice(2.5, 3), (std::vector<std::size_t>{0, 0, 4}));
  EXPECT_EQ(after_a_late_voice(5, 1).front(), 4);
}

TEST(Latecomers, ALinkThatTurnedLateWithinTheWindowExcludesNoOne) {
  EXPECT_EQ(after_a_late_voice(0.8, 1).front(), 4);
}

}  // namespace
}  // namespace canopy::integrity
