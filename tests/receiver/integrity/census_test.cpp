#include "integrity/census.h"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>
#include <random>

#include "integrity/protection_level.h"
#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

constexpr bool kKnowsTime = true;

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
      census.hear({id, {}});
      census.measure(id, id <= strong ? 30 : 0, 2, true);
    }
    witnesses =
        census.count(kbit_s, {.places = static_cast<std::size_t>(kbit_s / 5), .drawn = ids}, kKnowsTime);
  }
  return witnesses;
}

// Neighbours 1 to `count`, who all send the same message in each epoch.
struct Crowd {
  DeviceId count = 12;
  double cn0_hz = 0;
  double transit_s = 0;
  bool knows_time = true;
  bool own_knows_time = true;
};

Witnesses run_census(Census& census, int epochs, const Crowd& crowd) {
  std::vector<DeviceId> ids(crowd.count);
  std::iota(ids.begin(), ids.end(), 1);
  Witnesses witnesses;
  for (int epoch = 0; epoch < epochs; ++epoch) {
    census.list(ids);
    for (const DeviceId id : ids) {
      census.hear({id, {}, crowd.transit_s});
      census.measure(id, crowd.cn0_hz, 2, crowd.knows_time);
    }
    witnesses = census.count(300, {.places = 60, .drawn = ids}, crowd.own_knows_time);
  }
  return witnesses;
}

TEST(Census, NeighboursThatShowNoSignalMayBeWitnessesForAnyLengthOfTime) {
  Census census;
  for (int epoch = 0; epoch < 200; ++epoch) {
    const Witnesses witnesses = run_census(census, 1, {.count = 10});
    ASSERT_TRUE(witnesses.can_object()) << epoch;
    ASSERT_FALSE(witnesses.are_heard()) << epoch;
  }
}

// Ten witnesses can lose all their datagrams: see BriefWitnesses in the link's tests.
TEST(Census, SilenceExcludesNoListedNeighbour) {
  for (const DeviceId heard : {0, 1, 2, 5}) {
    Census census;
    for (int epoch = 0; epoch < 100; ++epoch)
      ASSERT_TRUE(run_census(census, 1, 10, heard, heard).can_object()) << heard << " " << epoch;
  }
}

TEST(Census, WitnessesThatFallSilentCanObjectUntilTheListDropsThem) {
  Census census;
  EXPECT_TRUE(run_census(census, 100, 33, 33, 10).can_object());
  for (int epoch = 0; epoch < 100; ++epoch)
    ASSERT_TRUE(run_census(census, 1, 33, 0, 0).can_object()) << epoch;
  EXPECT_FALSE(run_census(census, 1, 9, 0, 0).can_object());
}

TEST(Census, WitnessesThatLoseTheirSignalAreNoLongerKnownButStayPossible) {
  Census census;
  run_census(census, 30, {.cn0_hz = 10});
  const Witnesses searching = run_census(census, 60, {});
  EXPECT_TRUE(searching.can_object());
  EXPECT_TRUE(searching.may_have_had_ten);
  EXPECT_LT(searching.known, 1);
}

TEST(Census, NeighboursThatCannotHaveFoundTheSignalYetMayBeWitnesses) {
  for (const Crowd& crowd : {Crowd{.count = 20, .knows_time = false}, Crowd{.count = 10, .knows_time = false},
                             Crowd{.own_knows_time = false}}) {
    Census census;
    for (int epoch = 0; epoch < 60; ++epoch) ASSERT_TRUE(run_census(census, 1, crowd).can_object()) << epoch;
  }
}

TEST(Census, WitnessesMayShowOnlyAThirdOfTheirPower) {
  Census narrow_sky;
  EXPECT_TRUE(run_census(narrow_sky, 40, {.count = 10, .cn0_hz = 3}).can_object());
}

// Eight deaf peers on a full link, beside 52 neighbours that it has no room for.
Witnesses run_full_link(Census& census, int epochs) {
  std::vector<DeviceId> ids(60);
  std::iota(ids.begin(), ids.end(), 1);
  census.list(ids);
  Witnesses witnesses;
  for (int epoch = 1; epoch <= epochs; ++epoch) {
    for (DeviceId id = 1; id <= 8; ++id) {
      census.hear({id, {}});
      census.measure(id, 0, 2, true);
    }
    witnesses =
        census.count(40, {.places = 8, .drawn = {}, .left_out = 52, .age_s = epoch + 0.2}, kKnowsTime);
  }
  return witnesses;
}

TEST(Census, DeafPeersExcludeNoneOfTheOtherNeighbours) {
  Census census;
  const Witnesses witnesses = run_full_link(census, 70);
  EXPECT_TRUE(witnesses.can_object());
  EXPECT_FALSE(witnesses.are_heard());
  EXPECT_TRUE(witnesses.may_have_had_ten);
}

// A sound device owes its solo bound in each of the next seven cases. Witnesses can send what these
// neighbours send, so the census keeps the hypothesis open.
void expect_failure_to_exclude(const Witnesses& witnesses) {
  testing::expect_failure("can_object", [&] { EXPECT_FALSE(witnesses.can_object()); });
}

TEST(Census, OpenDeafNeighboursAreFoundOutWithinTheFirstInquiry) {
  Census census;
  EXPECT_TRUE(run_census(census, 10, 33, 33, 3).can_object());
  expect_failure_to_exclude(run_census(census, kEnvelope.first_inquiry_s - 12, 33, 33, 3));
}

TEST(Census, OpenNeighboursThatFallSilentAreMissedWithinTheLaterInquiry) {
  Census census;
  run_census(census, 100, 33, 33, 10);
  expect_failure_to_exclude(run_census(census, kEnvelope.later_inquiry_s, 33, 0, 0));
}

TEST(Census, OpenDeafNeighboursWithoutAClockAreFoundOut) {
  Census census;
  expect_failure_to_exclude(run_census(census, 30, {.count = 20, .knows_time = false}));
}

TEST(Census, OpenNeighboursAreDeafOnceThisDeviceHasShownThemWhereToLook) {
  Census census;
  EXPECT_TRUE(run_census(census, 40, {.own_knows_time = false}).can_object());
  EXPECT_TRUE(run_census(census, 12, {}).can_object());
  expect_failure_to_exclude(run_census(census, 6, {}));
}

TEST(Census, OpenWitnessesThatLoseTheirSignalAreDeafOnceTheyHaveHadTimeToFindItAgain) {
  Census census;
  run_census(census, 30, {.cn0_hz = 10});
  EXPECT_TRUE(run_census(census, 14, {}).can_object());
  expect_failure_to_exclude(run_census(census, 6, {}));
}

TEST(Census, OpenNeighboursUnderFiveDbHzAreNoWitnesses) {
  Census census;
  expect_failure_to_exclude(run_census(census, 40, {.count = 40, .cn0_hz = 1.6}));
}

TEST(Census, OpenDeafNeighboursThatAreNoPeersAreFoundOut) {
  Census census;
  expect_failure_to_exclude(run_full_link(census, 30));
}

// Listed neighbours with a signal, who each send a message a second.
struct TimedCrowd {
  explicit TimedCrowd(DeviceId count) : ids(count) {
    std::iota(ids.begin(), ids.end(), 1);
    census.list(ids);
  }
  // `transit_s` is that of a sender's next datagram, unless it is lost.
  Witnesses run(int epochs, const std::function<std::optional<double>(DeviceId)>& transit_s) {
    Witnesses witnesses;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      link::Sample sample{.places = 60, .drawn = ids, .age_s = ++second + 0.2};
      for (const DeviceId id : ids) {
        const std::optional<double> taken_s = transit_s(id);
        if (!taken_s) continue;
        census.hear({id, {}, *taken_s});
        census.measure(id, 30, 2, true);
        sample.voices.push_back({id, 1, second, second - 0.1, *taken_s, *taken_s, true});
      }
      witnesses = census.count(300, sample, kKnowsTime);
    }
    return witnesses;
  }

  std::vector<DeviceId> ids;
  Census census;
  std::uint32_t second = 0;
};

TEST(Census, NeighboursAreNoWitnessesWhileAllDatagramsComeLate) {
  TimedCrowd crowd(12);
  EXPECT_TRUE(crowd.run(30, [](DeviceId) { return 0.7; }).are_heard());
  const Witnesses at_first = crowd.run(1, [](DeviceId) { return 0.8; });
  EXPECT_FALSE(at_first.are_heard());
  EXPECT_TRUE(at_first.can_object()) << "witnesses can lose twelve datagrams, which anyone can repeat";
  EXPECT_FALSE(crowd.run(7, [](DeviceId) { return 0.8; }).can_object());
  EXPECT_FALSE(crowd.run(30, [](DeviceId) { return 5.0; }).can_object());
  EXPECT_TRUE(crowd.run(1, [](DeviceId id) { return id == 1 ? 0.1 : 1.5; }).can_object());
  EXPECT_TRUE(crowd.run(kEnvelope.later_inquiry_s, [](DeviceId) { return 0.1; }).are_heard());
}

TEST(Census, LateCopiesOfLostDatagramsExcludeNoWitness) {
  for (const unsigned lost_of_100 : {2, 40, 60}) {
    std::mt19937 random(lost_of_100);
    TimedCrowd crowd(10);
    Witnesses witnesses;
    for (int epoch = 0; epoch < 1000; ++epoch) {
      witnesses = crowd.run(1, [&](DeviceId) { return random() % 100 < lost_of_100 ? 1.5 : 0.02; });
      ASSERT_TRUE(witnesses.can_object()) << lost_of_100 << " " << epoch;
      ASSERT_TRUE(witnesses.is_link_wide);
      ASSERT_EQ(witnesses.present, crowd.ids);
    }
    EXPECT_TRUE(witnesses.may_have_had_ten);
  }
}

TEST(Census, TheLateLeaveRoomForTenWitnessesOnlyIfTheListHasTenMore) {
  for (const DeviceId silent : {9, 10}) {
    const Witnesses witnesses = TimedCrowd(silent + 8).run(80, [&](DeviceId id) {
      return id <= silent ? std::nullopt : std::optional(1.0);
    });
    EXPECT_EQ(witnesses.can_object(), silent == 10);
    EXPECT_EQ(witnesses.may_have_had_ten, silent == 10);
  }
}

// Five of these may be an outsider's copies of lost datagrams.
TEST(Census, LateDatagramsExcludeNoSenderFromAWideRepeater) {
  std::vector<DeviceId> ids(kMostLostInARow);
  std::iota(ids.begin(), ids.end(), 1);
  for (const bool knows_time : {true, false}) {
    Census census;
    census.list(ids);
    for (int second = 1; second <= 5; ++second) {
      link::Sample sample{.places = 60, .drawn = ids, .age_s = second + 0.2};
      for (const DeviceId id : ids) {
        if (second == 1) sample.voices.push_back({id, 1, 1, 1.1, 1.0, 0.9, true});
      }
      const Witnesses witnesses = census.count(300, sample, knows_time);
      EXPECT_TRUE(witnesses.is_link_wide) << second;
      EXPECT_EQ(witnesses.present.size(), ids.size()) << second;
    }
  }
}

TEST(Census, AClockThatMayBeWrongProvesNoLinkLate) {
  Census census;
  const Witnesses witnesses = run_census(census, 30, {.cn0_hz = 30, .transit_s = 2, .own_knows_time = false});
  EXPECT_TRUE(witnesses.can_object());
  EXPECT_FALSE(witnesses.are_heard());
  // The time has just been found, and the earlier messages were timed by the wrong clock.
  EXPECT_TRUE(run_census(census, 1, {.cn0_hz = 30}).can_object());
  EXPECT_TRUE(run_census(census, 5, {.cn0_hz = 30, .transit_s = 2, .knows_time = false}).can_object());
}

TEST(Census, TheSilentCountAsDrawnAndThoseBeyondTheDrawAsWrong) {
  std::vector<DeviceId> ids(300);
  std::iota(ids.begin(), ids.end(), 1);
  const link::Sample sample{.places = 40, .drawn = {ids.begin(), ids.begin() + 40}};
  const auto wrong_among = [&](DeviceId first, DeviceId last) {
    Census census;
    census.list(ids);
    for (DeviceId id = first; id <= last; ++id) census.hear({id, {}});
    return census.count(300, sample, kKnowsTime).wrong_peers.most();
  };
  const std::size_t by_lot = most_wrong_peers(300, 40).most();
  EXPECT_EQ(wrong_among(1, 40), by_lot);
  EXPECT_EQ(wrong_among(11, 40), by_lot);
  EXPECT_EQ(wrong_among(1, 45), by_lot + 5);
  EXPECT_EQ(wrong_among(101, 150), 50);
  EXPECT_EQ(wrong_among(101, 200), 60);
}

TEST(Census, LatePeersExcludeNoNeighbourThatTheLinkHasNoRoomFor) {
  for (const std::size_t left_out : {2, 52}) {
    std::vector<DeviceId> ids(8 + left_out);
    std::iota(ids.begin(), ids.end(), 1);
    Census census;
    census.list(ids);
    Witnesses witnesses;
    for (std::uint32_t second = 1; second <= 30; ++second) {
      link::Sample sample{.places = 8, .drawn = {}, .left_out = left_out, .age_s = second + 0.2};
      for (DeviceId id = 1; id <= 8; ++id) {
        sample.voices.push_back({id, 1, second, second - 0.1, 2, 2, true});
        census.hear({id, {}, 2});
        census.measure(id, 30, 2, true);
      }
      witnesses = census.count(40, sample, kKnowsTime);
    }
    EXPECT_EQ(witnesses.can_object(), left_out >= kEnvelope.sound_neighbours);
  }
}

TEST(Census, NeighboursThatGoBeforeTheyShowASignalKeepTheQuestionOpenAndThenSettleIt) {
  std::vector<DeviceId> ids(10);
  std::iota(ids.begin(), ids.end(), 1);
  Census census;
  census.list(ids);
  Witnesses witnesses;
  for (std::uint32_t second = 1; second < 100; ++second) {
    link::Sample sample{.places = 60, .drawn = ids, .age_s = second + 0.2};
    for (const DeviceId id : ids) {
      if (second <= 4) sample.voices.push_back({.from = id, .counter = second, .read_s = second - 0.1});
    }
    witnesses = census.count(second <= 4 ? 300 : 5, sample, kKnowsTime);
    ASSERT_TRUE(witnesses.can_object() || witnesses.may_have_had_ten) << second;
  }
  EXPECT_TRUE(witnesses.may_have_had_ten);
}

TEST(Census, UndecidedNeighboursThatAListOfBeaconsForgetsMayHaveBeenWitnesses) {
  std::vector<DeviceId> ids(10);
  std::iota(ids.begin(), ids.end(), 1);
  Census census;
  for (std::uint32_t second = 1; second <= 11; ++second) {
    if (second == 11) ids.clear();
    census.list(ids);
    link::Sample sample{.places = 60, .drawn = ids, .is_discovered = true, .age_s = second + 0.2};
    for (const DeviceId id : ids)
      sample.voices.push_back({.from = id, .counter = second, .read_s = second - 0.1});
    EXPECT_EQ(census.count(300, sample, kKnowsTime).may_have_had_ten, second == 11);
  }
}

TEST(Census, ByBeaconsOneThatIsHeardBrieflyMayBeAllThatShowsOfTen) {
  for (const std::uint32_t stay_s : {0, 1, 4, 20}) {
    Census census;
    Witnesses witnesses;
    for (std::uint32_t second = 1; second < 100; ++second) {
      const bool is_there = second >= 10 && second < 10 + stay_s;
      link::Sample sample{.places = 60, .drawn = {}, .is_discovered = true, .age_s = second + 0.2};
      if (is_there) sample.voices.push_back({.from = 1, .counter = second, .read_s = second - 0.1});
      census.list(std::vector<DeviceId>(is_there ? 1 : 0, 1));
      witnesses = census.count(300, sample, kKnowsTime);
      if (second >= 20) {
        ASSERT_EQ(witnesses.may_hide_crowd, stay_s == 1 || stay_s == 4) << stay_s << " " << second;
      }
    }
  }
}

TEST(Census, SevenThatStayAreNoSignOfAnotherCrowdButAPasserByIs) {
  const std::vector<DeviceId> ids{1, 2, 3, 4, 5, 6, 7};
  Census census;
  census.list(ids);
  for (std::uint32_t second = 1; second < 200; ++second) {
    link::Sample sample{.places = 60, .drawn = ids, .is_discovered = true, .age_s = second + 0.2};
    for (DeviceId id = 1; id <= (second == 100 ? 8 : 7); ++id)
      sample.voices.push_back({.from = id, .counter = second, .read_s = second - 0.1});
    const bool may_hide_crowd = census.count(300, sample, kKnowsTime).may_hide_crowd;
    if (second > 10 && second != 100) {
      ASSERT_EQ(may_hide_crowd, second > 100) << second;
    }
  }
}

TEST(Census, ByBeaconsSilenceExcludesTenOnlyOnALinkThatCanCallTheRing) {
  for (const double kbit_s : {20, 30, 100, 300}) {
    Census census;
    Witnesses witnesses;
    for (int second = 1; second < 30; ++second)
      witnesses =
          census.count(kbit_s, {.drawn = {}, .is_discovered = true, .age_s = second + 0.2}, kKnowsTime);
    EXPECT_EQ(witnesses.may_hide_crowd, kbit_s == 30 || kbit_s == 100) << kbit_s;
  }
}

TEST(Census, AListThatIsMadeFromBeaconsMayLackSomeOfTen) {
  for (const auto& [count, is_crowd] : {std::pair<DeviceId, bool>(5, false), {6, true}}) {
    Census census;
    run_census(census, 30, {.count = count});
    EXPECT_EQ(census.count(300, {.places = 60, .drawn = {}, .is_discovered = true}, kKnowsTime).can_object(),
              is_crowd);
  }
}

TEST(Census, TenWitnessesOnTheLossiestLinkAreNeverMissed) {
  std::mt19937 random(1);
  Census census;
  run_census(census, 1, 10, 10, 10);
  for (int epoch = 0; epoch < 5000; ++epoch) {
    for (DeviceId id = 1; id <= 10; ++id) {
      if (random() % 10 >= 6) census.hear({id, {}});
    }
    ASSERT_TRUE(run_census(census, 1, 10, 0, 0).can_object()) << epoch;
  }
  EXPECT_FALSE(run_census(census, kEnvelope.later_inquiry_s, 0, 0, 0).can_object());
}

TEST(Census, AListThatShrinksForAMomentKeepsItsFifth) {
  Census census;
  EXPECT_EQ(run_census(census, 5, 15, 14, 14).wrong_peers.most(), 3);
  EXPECT_EQ(run_census(census, 2, 14, 14, 14).wrong_peers.most(), 3);
  EXPECT_EQ(run_census(census, 4, 14, 14, 14).wrong_peers.most(), 2);
}

// The most wrong peers after 15 epochs in which beacons list `count` neighbours from `first` on.
std::size_t wrong_by_beacons(Census& census, DeviceId first, DeviceId count, std::size_t yet_to_find = 0) {
  std::vector<DeviceId> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  census.list(ids);
  const link::Sample sample{.places = 120, .drawn = ids, .is_discovered = true, .yet_to_find = yet_to_find};
  Witnesses witnesses;
  for (int epoch = 0; epoch < 15; ++epoch) {
    for (const DeviceId id : ids) census.hear({id, {}});
    witnesses = census.count(300, sample, kKnowsTime);
  }
  return witnesses.wrong_peers.most();
}

TEST(Census, AListOfBeaconsKeepsItsFifthThroughAPartition) {
  Census census;
  EXPECT_EQ(wrong_by_beacons(census, 1, 15), 3);
  EXPECT_EQ(wrong_by_beacons(census, 1, 3), 3);
  EXPECT_EQ(wrong_by_beacons(census, 1, 0), 0);
  EXPECT_EQ(wrong_by_beacons(census, 10, 6), 3);
}

TEST(Census, TheFifthOfAFormerCrowdCountsOnlyAmongItsMembers) {
  Census census;
  EXPECT_EQ(wrong_by_beacons(census, 1, 100), 20);
  EXPECT_EQ(wrong_by_beacons(census, 1, 0), 0);
  EXPECT_EQ(wrong_by_beacons(census, 99, 30), 2 + 6);
  EXPECT_EQ(wrong_by_beacons(census, 101, 30), 6);
}

TEST(Census, TheMembersOfACrowdThatWasLeftLongAgoAreForgotten) {
  FormerCrowds crowds;
  std::vector<DeviceId> ids(100);
  for (DeviceId first = 1; first < 20'000; first += 100) {
    std::iota(ids.begin(), ids.end(), first);
    crowds.note(ids);
  }
  crowds.note(std::array<DeviceId, 3>{1, 2, 3});
  EXPECT_EQ(crowds.most_wrong(), 0);
  crowds.note(std::array<DeviceId, 3>{17'001, 17'002, 17'003});
  EXPECT_EQ(crowds.most_wrong(), 3);
}

TEST(Census, TheFirstThatBeaconsBringMayHoldTheWrongFifthOfAll) {
  Census census;
  EXPECT_EQ(wrong_by_beacons(census, 1, 20, 40), 12);
  EXPECT_EQ(wrong_by_beacons(census, 1, 20, 10'000), 20);
  EXPECT_EQ(wrong_by_beacons(census, 1, 20), 4);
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
  EXPECT_TRUE(small.count(300, {.places = 60, .drawn = {}, .list_is_late = true}, kKnowsTime).can_object());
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
