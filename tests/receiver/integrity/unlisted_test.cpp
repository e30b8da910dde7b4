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
  return witnesses.present.size() + witnesses.unlisted;
}

TEST(Unlisted, AListedFifthThatComesByItselfAndLosesItsFirstDatagramsCounts) {
  EXPECT_EQ(exposing(kListed, std::span(kListed).first(4), false), 5);
  EXPECT_EQ(exposing(kListed, {}, false), 5) << "and so do five of whom none is heard";
}

TEST(Unlisted, AFifthThatNoBeaconHasListedCounts) {
  const auto four = std::span(kListed).first(4);
  EXPECT_GE(exposing(four, four, true), 5);
  EXPECT_GE(exposing({}, {}, true), 5) << "and so do five of whom none is listed";
}

TEST(Latecomers, OpenOneWhoArrivesAloneWidensTheBoundForOnlyThreeSeconds) {
  const auto one = std::span(kListed).first(1);
  link::Sample sample = hearing(one);
  sample.places = 60;
  Census census;
  census.list(one);
  int epochs_of_five = 0;
  for (int epoch = 0; epoch < 60; ++epoch) {
    census.hear({one.front(), {}});
    const Witnesses witnesses = census.count(300, sample, true);
    epochs_of_five += witnesses.present.size() + witnesses.unlisted >= kListed.size() ? 1 : 0;
  }
  testing::expect_failure("60 vs 3", [&] { EXPECT_LE(epochs_of_five, 3); });
}

TEST(Unlisted, AnyOtherListHasThemAll) {
  const auto four = std::span(kListed).first(4);
  EXPECT_EQ(exposing(four, four, false), 4);
}

}  // namespace
}  // namespace canopy::integrity
