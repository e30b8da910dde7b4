// The test keeps no state, so each case is the one epoch that decides it. What came before cannot matter.
#include "integrity/repeater.h"

#include <gmock/gmock.h>

#include <random>

#include "integrity/threats.h"
#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

using Reason = RepeaterVerdict::Reason;
using Devices = std::vector<Observed>;

constexpr double kEchoM = 8;

// Devices on a ring, the first of which runs the test.
struct Ring {
  int count = 7;
  double ranged_m = 80;  // the radius by the ranges
  double signal_m = 80;  // and by the signals, turned and mirrored
  bool is_strong = true;

  Vec2 direction(int i) const {
    const double angle = 360 * kRadPerDeg * i / count;
    return {std::cos(angle), std::sin(angle)};
  }

  Devices devices() const {
    Devices all;
    for (int i = 0; i < count; ++i) {
      const Vec2 place_m = signal_m * direction(i).reverse() + kEchoM * direction(3 * i);
      all.push_back({.ranged = {static_cast<DeviceId>(i + 1), ranged_m * (direction(i) - direction(0))},
                     .may_expose = i > 0,
                     .signal = SignalPlace{place_m, kEchoM},
                     .is_strong = is_strong});
    }
    return all;
  }
};

// Faint sound devices that fill a disc evenly, whose places have this noise.
Devices disc(int count, double radius_m, double sigma_m, unsigned seed = 1) {
  std::mt19937 random(seed);
  std::normal_distribution<double> noise(0, sigma_m);
  Devices all;
  for (int i = 0; i < count; ++i) {
    const double angle = 137.5 * kRadPerDeg * i;
    const Vec2 place_m = radius_m * std::sqrt(1.0 * i / count) * Vec2(std::cos(angle), std::sin(angle));
    const double east_m = noise(random);
    all.push_back({.ranged = {static_cast<DeviceId>(i + 1), place_m},
                   .may_expose = i > 0,
                   .signal = SignalPlace{place_m + Vec2(east_m, noise(random)), sigma_m}});
  }
  return all;
}

// Changes the devices from `first` on.
Devices with(Devices devices, std::size_t first, const auto& change) {
  for (Observed& device : std::span(devices).subspan(first)) change(device);
  return devices;
}

// As the deaf, the silent, those with full disks and those that look at the wrong velocity do.
void show_nothing(Observed& device) {
  device.signal.reset();
  device.is_strong = false;
}
void lose_place(Observed& device) { device.signal.reset(); }
void lose_ranges(Observed& device) { device.ranged.layout_m.reset(); }

// Adds neighbours of whom neither a grid nor a range has come.
Devices with_silent(Devices devices, int count) {
  for (int i = 0; i < count; ++i)
    devices.push_back({.ranged = {static_cast<DeviceId>(100 + i), std::nullopt}, .may_expose = true});
  return devices;
}

// Moves a device's signal to an antenna, and keeps its noise.
void put_under(Observed& device, const Vec2& antenna_m) {
  device.signal->position_m += antenna_m - *device.ranged.layout_m;
}

std::string_view outcome(const Devices& devices, std::size_t unlisted = 0) {
  return name_of(test_for_repeater(devices, unlisted));
}
bool is_excluded(const Devices& devices, std::size_t unlisted = 0) {
  return !test_for_repeater(devices, unlisted).is_possible();
}
bool trusts_no_peer(const Devices& devices, std::size_t unlisted = 0) {
  const RepeaterVerdict verdict = test_for_repeater(devices, unlisted);
  return verdict.is_possible() && verdict.trusts_no_peer();
}

std::vector<DeviceId> left_out(const Devices& devices) {
  const RepeaterVerdict verdict = test_for_repeater(devices);
  EXPECT_EQ(verdict.reason, Reason::kOnLayout);
  std::vector<DeviceId> ids;
  for (const Observed& device : devices) {
    if (verdict.leaves_out(device.ranged.device)) ids.push_back(device.ranged.device);
  }
  return ids;
}

// Eight lost pips of each unheard neighbour.
constexpr double kSilence = 4.07;

// In how many of 2,000 draws of the noise a huddle of twelve passes, beside five that may be unlisted.
int huddles_passed(double silence, const auto& change) {
  int passed = 0;
  for (unsigned seed = 0; seed < 2000; ++seed) {
    Devices devices = disc(12, 25, 9, seed);
    for (Observed& device : devices) device.by_gps = device.signal;
    passed += test_for_repeater(change(devices), 5, silence).trusts_no_peer() ? 0 : 1;
  }
  return passed;
}

TEST(Silence, LetsASoundHuddlePass) {
  EXPECT_LT(huddles_passed(0, std::identity()), 600);
  EXPECT_GT(huddles_passed(kSilence, std::identity()), 1600);
}

// Three must be unheard, which leaves the signals a risk of 4e-9 * exp(3 * 4.07), or 1.6 in 2,000.
TEST(Silence, LeavesAHuddleUnderARepeaterOnlyTheRestOfTheRisk) {
  const auto repeated = [](const Devices& devices) {
    return with(devices, 0, [](Observed& device) {
      put_under(device, {300, 0});
      device.by_gps = device.signal;
    });
  };
  EXPECT_LE(huddles_passed(kSilence, repeated), 4);
}

// Four of a wide group stand so close together that their signals may be one antenna's.
TEST(Silence, ClearsAKnotWithinAWideGroup) {
  Devices devices = Ring{.count = 10, .ranged_m = 120, .signal_m = 120, .is_strong = false}.devices();
  for (DeviceId id = 20; id < 24; ++id) {
    Observed& peer = devices.emplace_back(devices[1]);
    peer.ranged.device = id;
    *peer.ranged.layout_m += Vec2(id % 2, id / 2 % 2);
  }
  EXPECT_GT(test_for_repeater(devices, 5).near_antenna, 0U);
  EXPECT_EQ(test_for_repeater(devices, 5, kSilence).near_antenna, 0U);
  EXPECT_GT(test_for_repeater(with_silent(devices, 3), 5, kSilence).near_antenna, 0U);
}

TEST(Silence, CountsForNothingWhereListedNeighboursCanMakeTheFive) {
  const auto beside_three = [](const Devices& devices) { return with_silent(devices, 3); };
  EXPECT_EQ(huddles_passed(kSilence, beside_three), huddles_passed(0, beside_three));
}

TEST(FiveApart, AHuddleIsNoRepeaterAndNorAreFour) {
  EXPECT_EQ(outcome(Ring{.count = 30, .ranged_m = 15, .signal_m = 3}.devices()), "no_five_apart");
  EXPECT_EQ(outcome(Ring{.count = 4, .signal_m = 0}.devices()), "no_five_apart");
  EXPECT_EQ(outcome(Ring{.ranged_m = 35, .signal_m = 35}.devices()), "no_five_apart");
}

TEST(FiveApart, PlacesThatMayOnlyEchoTheirAimsExcludeNoRepeater) {
  const Devices ring = Ring{.count = 12}.devices();
  EXPECT_TRUE(is_excluded(ring));
  EXPECT_FALSE(is_excluded(with(ring, 6, [](Observed& device) { device.may_echo_aim = true; })));
}

TEST(FiveApart, ThisDeviceIsNotOneOfThem) {
  EXPECT_TRUE(is_excluded(with(Ring{.count = 5}.devices(), 1, show_nothing)));
  EXPECT_TRUE(trusts_no_peer(with(Ring{.count = 6}.devices(), 1, show_nothing)));
}

TEST(FiveApart, NeighboursWithoutRangesMayStandAnywhereWithinTheirReach) {
  const Devices unranged = with(Ring{.ranged_m = 10, .signal_m = 10}.devices(), 1, lose_ranges);
  EXPECT_TRUE(trusts_no_peer(unranged));
  EXPECT_TRUE(is_excluded(with(unranged, 1, [](Observed& device) { device.ranged.reach_m = 20; })));
}

TEST(FiveApart, OpenAGroupBeyondTheOwnRangesIsHeldTogetherByItsOwn) {
  Devices devices = with(Ring{.count = 16, .ranged_m = 10, .signal_m = 10}.devices(), 12, lose_ranges);
  EXPECT_TRUE(trusts_no_peer(devices));
  for (std::size_t i = 13; i < devices.size(); ++i) {
    for (std::size_t j = 12; j < i; ++j) tie(devices[i].ranged, devices[j].ranged, 24);
  }
  testing::expect_failure("no_five_apart", [&] { EXPECT_EQ(outcome(devices), "no_five_apart"); });
}

TEST(FiveApart, FloorsKeepThemApartButShowNoRepeater) {
  const Devices tower = with(Ring{.ranged_m = 2, .signal_m = 0}.devices(), 0,
                             [](Observed& device) { device.ranged.up_m = 70.0 * device.ranged.device; });
  EXPECT_EQ(outcome(tower), "off_layout");
}

// Of five that stand apart, the layout puts two together.
bool is_excluded_by_a_chain(double chain_m) {
  Devices devices = with(Ring{.count = 6}.devices(), 1, show_nothing);
  devices[4].ranged.layout_m = devices[2].ranged.layout_m;
  tie(devices[2].ranged, devices[4].ranged, chain_m);
  return is_excluded(devices);
}

TEST(FiveApart, TwoThatTheLayoutPutsTogetherAreNearOnlyByAChainOfRanges) {
  EXPECT_FALSE(is_excluded_by_a_chain(160));
  for (const double chain_m : {160, 20}) {
    Devices devices = with_silent(Ring{.count = 4, .ranged_m = 5, .signal_m = 5}.devices(), 2);
    tie(devices[1].ranged, devices[2].ranged, chain_m);
    EXPECT_EQ(is_excluded(devices), chain_m < 56) << chain_m;
  }
}

// One of those who stand together may have ridden off since their ranges.
TEST(FiveApart, OpenFourPlacesHoldNoFive) {
  testing::expect_failure("is_excluded", [] {
    EXPECT_TRUE(is_excluded_by_a_chain(20));
    EXPECT_TRUE(is_excluded(with_silent(Ring{.ranged_m = 5, .signal_m = 5}.devices(), 3)));
  });
}

// Four of them have just left in four vehicles, and no range of this epoch holds them.
TEST(FiveApart, SeveralRidesMayHaveSpreadAHuddle) {
  Devices huddle = Ring{.count = 30, .ranged_m = 15, .signal_m = 3}.devices();
  for (int rider = 1; rider <= 4; ++rider) huddle[rider].ranged.party = rider;
  EXPECT_FALSE(is_excluded(huddle));
}

TEST(FiveApart, AShrunkenLayoutDoesNotBringThemTogether) {
  const Devices truth = Ring{}.devices();
  Devices devices = Ring{.ranged_m = 35, .signal_m = 0}.devices();
  for (std::size_t i = 0; i < devices.size(); ++i) {
    for (std::size_t j = 0; j < i; ++j)
      tie(devices[i].ranged, devices[j].ranged,
          (*truth[i].ranged.layout_m - *truth[j].ranged.layout_m).norm());
  }
  EXPECT_TRUE(trusts_no_peer(devices));
}

// Their datagrams may all be lost, or the link may have no room for them.
TEST(FiveApart, SilentNeighboursCompleteThem) {
  const Devices five = with(Ring{.count = 5}.devices(), 1, show_nothing);
  EXPECT_TRUE(trusts_no_peer(with_silent(five, 1)));
  const Devices huddle = Ring{.ranged_m = 5, .signal_m = 5}.devices();
  EXPECT_TRUE(is_excluded(with_silent(huddle, 2)));
  EXPECT_TRUE(trusts_no_peer(with_silent(huddle, 4)));
}

TEST(FiveApart, SoDoThoseThatBeaconsHaveYetToList) {
  const Devices pair = with(Ring{.count = 2}.devices(), 1, show_nothing);
  EXPECT_TRUE(trusts_no_peer(pair, 4));
  EXPECT_TRUE(is_excluded(pair, 3));
}

// The place of one that has locked off its signal can even be sharp.
TEST(FiveApart, NoPowerTakesANeighbourOutOfThem) {
  for (const bool is_strong : {false, true}) {
    for (const double sigma_m : {8, 40}) {
      Devices devices = with(Ring{.count = 6, .is_strong = is_strong}.devices(), 2, show_nothing);
      devices[0].signal->sigma_m = devices[1].signal->sigma_m = sigma_m;
      EXPECT_TRUE(trusts_no_peer(devices)) << is_strong << " " << sigma_m;
    }
    EXPECT_TRUE(trusts_no_peer(with(Ring{.is_strong = is_strong}.devices(), 0, lose_place))) << is_strong;
  }
}

TEST(FiveApart, TwoWhoseSignalsSurelyDifferAreNotBothAmongThem) {
  const Devices unranged = with(Ring{.count = 6, .signal_m = 200}.devices(), 1, lose_ranges);
  const auto two_placed = [&](double level_m, const auto& change) {
    Devices devices = with(unranged, 3, show_nothing);
    for (Observed& device : std::span(devices).first(3)) {
      device.signal->level_m = level_m;
      device.by_gps = device.signal;
    }
    change(devices[1], devices[2]);
    return is_excluded(devices);
  };
  EXPECT_TRUE(two_placed(100, [](Observed&, Observed&) {}));
  EXPECT_FALSE(two_placed(200, [](Observed&, Observed&) {}));
  EXPECT_FALSE(two_placed(100, [](Observed& a, Observed&) { a.is_late = true; }));
  EXPECT_FALSE(two_placed(100, [](Observed& a, Observed& b) { a.by_gps = b.by_gps; }));
}

TEST(FiveApart, OnALinkTooThinForWitnessesOnlyWhatIsShownCounts) {
  const auto thin = [](Observed& device) { device.may_expose = false; };
  EXPECT_TRUE(is_excluded(with(with(Ring{}.devices(), 0, lose_place), 0, thin)));
  EXPECT_EQ(outcome(with(Ring{.signal_m = 0}.devices(), 0, thin)), "shown");
}

TEST(OnLayout, SignalsThatFollowTheirRangesExcludeItAtAnyPower) {
  for (const bool is_strong : {false, true})
    EXPECT_EQ(outcome(Ring{.is_strong = is_strong}.devices()), "signals_apart") << is_strong;
}

TEST(OnLayout, AFewWithoutRangesDoNotHoldUpACrowd) {
  const Devices ring = Ring{.count = 60, .ranged_m = 140, .signal_m = 140}.devices();
  EXPECT_THAT(left_out(with(ring, 52, lose_ranges)), ::testing::ElementsAre(53, 54, 55, 56, 57, 58, 59, 60));
  EXPECT_EQ(test_for_repeater(with(ring, 52, lose_ranges)).near_antenna, 0);
}

// However few they are. The others are then not in the pool, so they need nobody's word.
TEST(OnLayout, ThoseWhoFollowTheirRangesClearOnlyThemselves) {
  for (const std::size_t placed : {20, 12, 8}) {
    const Devices ring = Ring{.count = 30, .ranged_m = 200, .signal_m = 200}.devices();
    const std::vector<DeviceId> out = left_out(with(ring, placed, show_nothing));
    EXPECT_EQ(out.size(), 30 - placed);
    EXPECT_EQ(out.front(), placed + 1);
  }
}

TEST(OnLayout, BesideTheSilentItLeavesOutOnlySignalsThatAreOffTheLayout) {
  Devices crowd = disc(40, 120, kEchoM);
  for (Observed& liar : std::span(crowd).subspan(5, 3)) {
    liar.signal->position_m.x() += 180;
    liar.is_strong = true;
  }
  const RepeaterVerdict verdict = test_for_repeater(with_silent(crowd, 20));
  EXPECT_EQ(verdict.cleared.size(), 37);
  EXPECT_EQ(verdict.strays, 3);
  for (const DeviceId liar : {6, 7, 8}) EXPECT_TRUE(verdict.leaves_out(liar));
  EXPECT_TRUE(
      trusts_no_peer(with_silent(Ring{.count = 40, .signal_m = 0, .is_strong = false}.devices(), 20)));
}

// A sound group on a late link gives the test the same inputs as one over which a repeater has begun in this
// window, whose own place is then the antenna's.
TEST(OnLayout, LatePlacesSayNothingOfARepeaterThatHasJustBegun) {
  EXPECT_EQ(outcome(with(Ring{}.devices(), 1, [](Observed& device) { device.is_late = true; })),
            "few_places");
}

// The window in which a repeater begins holds both signals.
TEST(OnLayout, PlacesThatHaveMovedHalfwayToOneAntennaClearNobody) {
  EXPECT_TRUE(trusts_no_peer(Ring{.signal_m = 40}.devices()));
  EXPECT_TRUE(trusts_no_peer(Ring{.count = 30, .signal_m = 40}.devices()));
}

// The pilots of those under a new repeater still read their old places.
TEST(OnLayout, PlacesByGpsThatAreDrawnTogetherClearNobody) {
  Devices crowd = with_silent(disc(14, 100, 6), 5);
  const Devices by_gps = disc(14, 100, 15, 2);
  for (std::size_t i = 0; i < by_gps.size(); ++i) crowd[i].by_gps = by_gps[i].signal;
  EXPECT_EQ(outcome(crowd), "on_layout");
  for (std::size_t i = 0; i < by_gps.size(); i += 2) crowd[i].by_gps->position_m -= *crowd[i].ranged.layout_m;
  EXPECT_EQ(outcome(crowd), "off_layout");
}

// The first two are of devices under an antenna at (-50, 15), in the second epoch after it began.
TEST(OnLayout, ThePlaceByGpsStandsWhereThePilotsContradictIt) {
  EXPECT_TRUE(may_be_on_side_peaks({{-100, 62}, 13}, {{-44, 38}, 19}));
  EXPECT_TRUE(may_be_on_side_peaks({{59, 11}, 9}, {{-21, 25}, 26}));
  EXPECT_FALSE(may_be_on_side_peaks({{103, -22}, 8}, {{130, -33}, 19}));
}

TEST(OnLayout, OddsThatEchoesCanFeignClearNobody) {
  EXPECT_EQ(outcome(Ring{.ranged_m = 110, .signal_m = 80}.devices()), "off_layout");
}

// Echoes can scatter one antenna's places by hundreds of metres.
TEST(OnLayout, PlacesThatMerelyDifferClearNobody) {
  EXPECT_EQ(outcome(with(Ring{.signal_m = 200}.devices(), 1, lose_ranges)), "few_places");
  EXPECT_EQ(outcome(with(Ring{.count = 14}.devices(), 2, lose_place)), "few_places");
}

TEST(OnLayout, AVagueLayoutNeitherShowsARepeaterNorExcludesOne) {
  for (const double ranged_m : {20, 80}) {
    const Devices vague = with(Ring{.ranged_m = ranged_m, .signal_m = 0}.devices(), 0,
                               [](Observed& device) { device.ranged.layout_sigma_m = 30; });
    EXPECT_EQ(outcome(vague), "few_places");
  }
}

TEST(OnLayout, OneAntennaNeverPassesHoweverItsEchoesScatter) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    Devices crowd = disc(8 + static_cast<int>(seed % 30), 130, 5.0 + seed % 29, seed);
    for (Observed& device : crowd) put_under(device, {40, 0});
    EXPECT_TRUE(trusts_no_peer(with_silent(crowd, 5))) << seed;
  }
}

// Whether a device without a place doubts three finders that stand together, so that their places say
// nothing. Five more that stand apart show nothing.
bool doubts_huddle(bool are_strong) {
  Devices devices = Ring{.count = 9, .ranged_m = 200, .signal_m = 0, .is_strong = are_strong}.devices();
  devices = with(devices, 4, show_nothing);
  show_nothing(devices[0]);
  devices[2].ranged.layout_m = devices[3].ranged.layout_m = devices[1].ranged.layout_m;
  devices[2].signal = devices[3].signal = devices[1].signal;
  return trusts_no_peer(devices);
}

TEST(OnLayout, FindersInAHuddleMayBeUnderARepeaterThatFiveOthersHide) {
  EXPECT_TRUE(doubts_huddle(true));
  EXPECT_TRUE(doubts_huddle(false));
}

// Five that are merely deaf give the same inputs.
TEST(OnLayout, OpenDeafDevicesTakeTheirFixesFromASoundHuddle) {
  testing::expect_failure("doubts_huddle", [&] { EXPECT_FALSE(doubts_huddle(true)); });
}

// A huddle under an antenna has the layout's shape, and one far device at the right distance lets the layout
// turn about it to any such antenna.
TEST(NearAntenna, AHuddleCountsAsWrongThoughAFarDeviceProvesTheLayout) {
  Devices devices = disc(30, 8, 5);
  for (Observed& device : devices) put_under(device, {250, 250});
  devices.push_back({.ranged = {31, Vec2(250, 0)}, .may_expose = true, .signal = SignalPlace{{250, 0}, 5}});
  EXPECT_TRUE(is_excluded(devices));
  const RepeaterVerdict verdict = test_for_repeater(with_silent(devices, 5));
  EXPECT_EQ(verdict.reason, Reason::kOnLayout);
  EXPECT_EQ(verdict.near_antenna, 29);
}

// Each of them is either left out, or counted.
TEST(NearAntenna, NoMoreThanAFifthOfACompactCrowdPassUncounted) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    Devices crowd = disc(50, 70, 6.0 + seed % 10, seed);
    const auto is_under = [&](const Observed& device) { return (device.ranged.device + seed) % 5 < 2; };
    for (Observed& device : crowd) {
      if (is_under(device)) put_under(device, {0.5 * seed, 0});
    }
    const RepeaterVerdict verdict = test_for_repeater(with_silent(crowd, 5));
    if (verdict.trusts_no_peer()) continue;
    const auto pooled = std::ranges::count_if(crowd, [&](const Observed& device) {
      return is_under(device) && !verdict.leaves_out(device.ranged.device);
    });
    EXPECT_LE(pooled, fifth_of(54) + verdict.near_antenna) << seed;
  }
}

// Six of 60 stand together, so their signals may be one antenna's.
TEST(NearAntenna, AStrongMinorityCountsOnTopOfTheFifth) {
  for (const bool are_strong : {false, true}) {
    Devices crowd = disc(60, 120, 5);
    for (DeviceId id = 61; id <= 66; ++id) {
      crowd.push_back({.ranged = {id, Vec2(300, id - 61.0)},
                       .may_expose = true,
                       .signal = SignalPlace{{300, 2}, 5},
                       .is_strong = are_strong});
    }
    EXPECT_EQ(test_for_repeater(with_silent(crowd, 5)).near_antenna, are_strong ? 6 : 0);
  }
}

// Two far peers have only just found a lock, which may be a false one at their old places.
TEST(NearAntenna, FreshFindsCountTooWhereAnAntennaIsSuspected) {
  Devices crowd = disc(60, 120, 5);
  for (const int i : {20, 40}) crowd[i].is_strong = true;
  for (DeviceId id = 61; id <= 66; ++id) {
    crowd.push_back({.ranged = {id, Vec2(300, id - 61.0)},
                     .may_expose = true,
                     .signal = SignalPlace{{300, 2}, 5},
                     .is_strong = true});
  }
  EXPECT_EQ(test_for_repeater(with_silent(crowd, 5)).near_antenna, 6);
  for (const int i : {20, 40}) crowd[i].is_fresh_find = true;
  EXPECT_EQ(test_for_repeater(with_silent(crowd, 5)).near_antenna, 8);
}

TEST(NearAntenna, AnEvenSoundCrowdHasNone) {
  for (const double sigma_m : {5, 12, 22}) {
    const RepeaterVerdict verdict = test_for_repeater(with_silent(disc(60, 120, sigma_m), 5));
    EXPECT_EQ(verdict.reason, Reason::kOnLayout) << sigma_m;
    EXPECT_EQ(verdict.near_antenna, 0) << sigma_m;
  }
}

// Every third device's place is too vague to clear it by itself.
TEST(VaguePlaces, AreClearedOnlyIfTogetherTheyFollowTheLayout) {
  for (const bool are_under : {false, true}) {
    Devices crowd = disc(60, 120, 15);
    const Devices vague = disc(60, 120, 40);
    for (std::size_t i = 1; i < crowd.size(); i += 3) {
      crowd[i] = vague[i];
      if (are_under) put_under(crowd[i], {30, 0});
    }
    const std::vector<DeviceId> out = left_out(crowd);
    const auto count = std::ranges::count_if(out, [](DeviceId id) { return id % 3 == 2; });
    EXPECT_TRUE(are_under ? count == 20 : count <= 1) << are_under << " " << count;
  }
}

TEST(VaguePlaces, TooFewToTestShareTheFifthUnlessASignalIsOffTheLayout) {
  Devices crowd = with_silent(disc(20, 120, kEchoM), 5);
  crowd[4].signal->sigma_m = crowd[9].signal->sigma_m = 50;
  EXPECT_THAT(left_out(crowd), ::testing::ElementsAre(100, 101, 102, 103, 104));
  put_under(crowd[19], {0, 0});
  EXPECT_THAT(left_out(crowd), ::testing::ElementsAre(5, 10, 20, 100, 101, 102, 103, 104));
}

TEST(VaguePlaces, ProveNoLayoutByThemselves) { EXPECT_EQ(outcome(disc(60, 300, 40)), "few_places"); }

TEST(Shown, ByOneSignalAtSeveralPlaces) {
  Devices devices = Ring{.signal_m = 0}.devices();
  const RepeaterVerdict verdict = test_for_repeater(devices);
  EXPECT_TRUE(verdict.is_shown && verdict.is_own_shown && verdict.trusts_no_peer());
  devices[0].signal->position_m.x() += 150;
  EXPECT_TRUE(test_for_repeater(devices).is_shown);
  EXPECT_FALSE(test_for_repeater(devices).is_own_shown);
  show_nothing(devices[0]);
  EXPECT_TRUE(test_for_repeater(devices).is_own_shown);
}

// An antenna does not move.
TEST(Shown, ByLatePlacesToo) {
  EXPECT_EQ(outcome(with(Ring{.signal_m = 0}.devices(), 1, [](Observed& device) { device.is_late = true; })),
            "shown");
}

TEST(Shown, ByFourIfOthersHaveLostTheSignal) {
  Devices devices = Ring{.count = 8, .signal_m = 0}.devices();
  for (std::size_t i = 1; i < devices.size(); i += 2) show_nothing(devices[i]);
  EXPECT_EQ(outcome(devices), "shown");
}

// Half of a ring is strong. A few of those land on the first device's signal.
TEST(Shown, ItTakesEveryStrongSignalAndTheFaintOnesNearItsAntenna) {
  for (const int moved : {2, 8}) {
    Devices devices = with(Ring{.count = 30, .ranged_m = 300, .signal_m = 300}.devices(), 15,
                           [](Observed& device) { device.is_strong = false; });
    for (int i = 0; i < moved; ++i) devices[5 + i].signal = devices[0].signal;
    EXPECT_EQ(test_for_repeater(devices).is_shown, moved == 8);
    EXPECT_EQ(left_out(with_silent(devices, 3)).size(), 3 + (moved == 8 ? 16 : moved + 1));
  }
}

}  // namespace
}  // namespace canopy::integrity
