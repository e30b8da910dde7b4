#include "integrity/past_witnesses.h"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>
#include <random>

namespace canopy::integrity {
namespace {

using Verdict = PastWitnesses::Verdict;

constexpr int kRunS = 100;
constexpr double kQuickS = 0.2;
constexpr double kLateS = 1.5;

// Neighbours that each send a datagram a second, to a device that lists them and takes itself to be in a
// crowd.
struct Past {
  DeviceId neighbours = 10;
  // Of a datagram that is sent at this time, unless it is lost.
  std::function<std::optional<double>(double)> delay_s = [](double) { return kQuickS; };
  double dated_from_s = 0;   // when both ends find the time
  double stamp_error_s = 0;  // until then
  double wide_until_s = kRunS;
  std::size_t left_out = 0;
  bool is_fresh = true;
  DeviceId silent = 0;  // that are listed besides
  bool is_discovered = false;

  std::vector<Verdict> verdicts() const {
    std::vector<link::Sample> samples(kRunS + 10);
    for (std::uint32_t second = 0; second < kRunS; ++second) {
      for (DeviceId id = 1; id <= neighbours; ++id) {
        const double sent_s = second + id / (neighbours + 1.0);
        const std::optional<double> delay = delay_s(sent_s);
        if (!delay) continue;
        const bool is_dated = sent_s >= dated_from_s;
        const double age_s = *delay + (is_dated ? 0 : stamp_error_s);
        samples[static_cast<std::size_t>(sent_s + *delay)].voices.push_back(
            {id, 1, second, sent_s + *delay, age_s, age_s - 0.1, is_dated, is_dated && stamp_error_s == 0,
             is_fresh});
      }
    }
    std::vector<DeviceId> listed(neighbours + silent);
    std::iota(listed.begin(), listed.end(), 1);
    PastWitnesses past;
    LateLink late_link;
    std::vector<Verdict> verdicts;
    for (int second = 1; second <= kRunS; ++second) {
      link::Sample& sample = samples[second - 1];
      sample.age_s = second;
      sample.left_out = left_out;
      sample.is_discovered = is_discovered;
      late_link.hear(sample);
      verdicts.push_back(past.add(sample, true, second <= wide_until_s, listed, late_link));
    }
    return verdicts;
  }
  Verdict verdict() const { return verdicts().back(); }
};

auto quick_between(double from_s, double to_s, std::optional<double> otherwise_s) {
  return [=](double sent_s) { return sent_s >= from_s && sent_s < to_s ? kQuickS : otherwise_s; };
}

TEST(PastWitnesses, AnyFourSecondsOfAQuickLinkCountForGood) {
  for (const std::optional<double> otherwise_s : {std::optional<double>(), std::optional(kLateS)}) {
    for (const double from_s : {0.0, 0.3, 20.1, 20.75}) {
      const std::vector verdicts = Past{.delay_s = quick_between(from_s, from_s + 4, otherwise_s)}.verdicts();
      EXPECT_EQ(
          std::count(verdicts.begin() + static_cast<int>(from_s) + 5, verdicts.end(), Verdict::kExcluded), 0);
      EXPECT_EQ(verdicts.back(), Verdict::kPossible) << from_s;
    }
  }
}

TEST(PastWitnesses, TenAreNotMissedInFourSecondsOfTheWorstLoss) {
  std::mt19937 random(1);
  const auto lossy = [&](double sent_s) {
    return random() % 10 >= 6 ? quick_between(10.3, 14.3, {})(sent_s) : std::nullopt;
  };
  for (int run = 0; run < 500; ++run) ASSERT_EQ(Past{.delay_s = lossy}.verdict(), Verdict::kPossible) << run;
}

TEST(PastWitnesses, OneDatagramFromOneOfTheSilentMayBeAllThatGotThroughOfTen) {
  EXPECT_EQ((Past{.neighbours = 1, .delay_s = quick_between(10, 11, {})}.verdict()), Verdict::kPossible);
}

TEST(PastWitnesses, OneNeighbourThatStaysOnALossyLinkIsNoSignOfTen) {
  const auto lossy = [](double sent_s) {
    return static_cast<int>(sent_s) % 4 == 0 ? std::optional(kQuickS) : std::nullopt;
  };
  EXPECT_EQ((Past{.neighbours = 1, .delay_s = lossy}.verdict()), Verdict::kExcluded);
  EXPECT_EQ((Past{.neighbours = 2, .delay_s = lossy}.verdict()), Verdict::kPossible);
}

TEST(PastWitnesses, AFewSteadyNeighboursAreNoSignOfTen) {
  const std::vector verdicts = Past{.neighbours = 5}.verdicts();
  EXPECT_EQ(std::count(verdicts.begin() + 8, verdicts.end(), Verdict::kExcluded), kRunS - 8);
  EXPECT_EQ((Past{.neighbours = 5, .left_out = 5}.verdict()), Verdict::kPossible);
}

TEST(PastWitnesses, TenThatAreListedMayHaveBeenWitnessesThoughNoneWasEverHeard) {
  for (const bool is_discovered : {false, true}) {
    for (const DeviceId heard : {0, 5}) {
      EXPECT_EQ((Past{.neighbours = heard, .silent = 10 - heard, .is_discovered = is_discovered}.verdict()),
                Verdict::kPossible);
      EXPECT_EQ((Past{.neighbours = heard, .silent = 9 - heard, .is_discovered = is_discovered}.verdict()),
                Verdict::kExcluded);
    }
  }
}

TEST(PastWitnesses, OnlyItsOwnLateDatagramExcludesAListedNeighbour) {
  const auto late = [](double) { return kLateS; };
  EXPECT_EQ((Past{.delay_s = late, .silent = 9}.verdict()), Verdict::kExcluded);
  EXPECT_EQ((Past{.delay_s = late, .silent = 10}.verdict()), Verdict::kPossible);
}

TEST(PastWitnesses, ALateDatagramExcludesItsSenderForItsWholeFourSeconds) {
  std::vector<DeviceId> listed(40);
  std::iota(listed.begin(), listed.end(), 1);
  PastWitnesses past;
  link::Sample sample{.drawn = {}, .age_s = 4.2};
  for (const DeviceId id : listed) sample.voices.push_back({id, 1, 0, 1.9, kLateS, kLateS, true});
  LateLink late_link;
  late_link.hear(sample);
  EXPECT_EQ(past.add(sample, true, true, listed, late_link), Verdict::kExcluded);
  EXPECT_EQ(past.add({.drawn = {}, .age_s = 5.2}, true, true, listed, late_link), Verdict::kUndecided);
}

TEST(PastWitnesses, AThinLinkMakesNone) {
  EXPECT_EQ(Past{.wide_until_s = 2}.verdict(), Verdict::kExcluded);
  EXPECT_EQ(Past{.wide_until_s = 4}.verdict(), Verdict::kPossible);
}

// So it is on a quick link whose lost datagrams an outsider repeats.
TEST(PastWitnesses, LateDatagramsAmongTimelyOnesExcludeNoOne) {
  std::mt19937 random(1);
  const auto late = [&](double) { return std::uniform_real_distribution(0.05, 2.5)(random); };
  EXPECT_EQ((Past{.neighbours = 20, .delay_s = late}.verdict()), Verdict::kPossible);
}

TEST(PastWitnesses, EarlyStampsShowALateLinkOnlyOnceTheyHaveTurnedOutRight) {
  Past past{.delay_s = [](double) { return kLateS; }, .dated_from_s = 12};
  EXPECT_EQ(past.verdicts()[10], Verdict::kUndecided);
  EXPECT_EQ(past.verdicts()[15], Verdict::kExcluded);
  // The same stamps, from clocks that were behind on a link that was quick.
  past.delay_s = quick_between(0, 12, kLateS);
  past.stamp_error_s = kLateS - kQuickS;
  EXPECT_EQ(past.verdict(), Verdict::kPossible);
}

TEST(PastWitnesses, RefusedDatagramsCountUnlessTheyAreKnownToBeOld) {
  EXPECT_EQ((Past{.dated_from_s = kRunS, .stamp_error_s = 30, .is_fresh = false}.verdict()),
            Verdict::kPossible);
  Past old{.neighbours = 9, .delay_s = [](double) { return 8.0; }, .is_fresh = false};
  EXPECT_EQ(old.verdict(), Verdict::kExcluded);
  // Anyone can replay a datagram, so it does not take its sender off the list either.
  old.neighbours = 10;
  EXPECT_EQ(old.verdict(), Verdict::kPossible);
}

}  // namespace
}  // namespace canopy::integrity
