// Whole clusters on the world's sensors, held to the truth.
#include <gtest/gtest.h>

#include "outcomes.h"
#include "support/expected_failure.h"
#include "support/seeds.h"

namespace canopy::relative_nav {
namespace {

class EveryCase : public ::testing::TestWithParam<std::string> {};

std::vector<std::string> case_names() {
  std::vector<std::string> names;
  for (const Case& example : cases()) names.push_back(example.name);
  return names;
}
INSTANTIATE_TEST_SUITE_P(Geometry, EveryCase, ::testing::ValuesIn(case_names()),
                         [](const auto& name) { return name.param; });

TEST_P(EveryCase, StaysInsideItsBounds) {
  int pooled = 0;
  for (const Outcome& outcome : run(GetParam(), 1)) {
    if (!outcome.covered || outcome.pooled.empty()) continue;
    ++pooled;
    EXPECT_LE(outcome.horizontal_m(), outcome.allowed_m())
        << "device " << outcome.device << " at " << outcome.second;
    EXPECT_LE(std::abs(outcome.error_m.z()), outcome.vertical_bound_m);
  }
  EXPECT_GT(pooled, 30);
}

TEST(Station, IsAccurateAndSaysSo) {
  const Outcomes outcomes = run("station", 2, 5);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.5), 1.3);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.95), 3);
  EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.5), 18);
  EXPECT_NEAR(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.expected_m; }, 0.63),
              1, 0.35);
  EXPECT_LT(of_peers(outcomes, &PeerError::clock_m, 0.95), 1.6);
  EXPECT_LT(of_peers(outcomes, &PeerError::rate_ppb, 0.95), 4.5);
  EXPECT_NEAR(of_peers(
                  outcomes, [](const PeerError& p) { return p.rate_ppb / p.rate_sigma_ppb; }, 0.95),
              2, 0.5);
}

TEST(Station, IsAlignedTwoSecondsAfterAColdStart) {
  const Outcomes outcomes = run("station", 3, 1, 2);
  EXPECT_GT(of_fixes(outcomes, pooled_share, 0), 0.9);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 1), 6);
  EXPECT_LT(of_peers(outcomes, &PeerError::clock_m, 0.95), 2.5);
  EXPECT_LT(of_peers(outcomes, &PeerError::rate_ppb, 0.95), 10);
}

TEST(Ride, ThatEndsBeforeASleepersSignalBeginsIsAllowedFor) {
  const auto reach_m = [](double unwatched_s) {
    Outcomes outcomes = run_trial({.scenario = "duration_s = 8\n" + venue(12, "radius_m = 50"),
                                   .sky_sigma_m = 0,
                                   .unwatched_s = unwatched_s});
    std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < 5; });
    return of_fixes(outcomes, &Outcome::peers_ride_m, 0.5);
  };
  EXPECT_GE(reach_m(0.4), reach_m(0) + 15);
}

TEST(Orientation, ComesFromWalkersAlone) {
  EXPECT_LT(of_fixes(run("no_sky", 2, 10), &Outcome::horizontal_m, 0.5), 5);
}

TEST(Orientation, ComesFromAFaintSkyAlone) {
  EXPECT_LT(of_fixes(run("abyss_still", 2, 15), &Outcome::horizontal_m, 0.5), 5);
}

TEST(Faults, AJumpedClockIsRightOrLeftOut) {
  for (const char* name : {"clock_jump", "clock_leap"}) {
    EXPECT_LT(of_peers(
                  run(name, 2, 16, 22), [](const PeerError& p) { return p.clock_m / p.clock_sigma_m; }, 1),
              7)
        << name;
    EXPECT_GT(of_fixes(run(name, 2, 18, 22), pooled_share, 0.1), 0.9) << name;
  }
}

TEST(Faults, BadRangingAndCarryAreFollowed) {
  constexpr std::string_view kNearExcess = "bad_ranging_25";
  for (const char* name : {"bad_ranging_25", "bad_ranging_200", "carry_few"}) {
    const Outcomes outcomes = run(name, 2, 19, 27);
    EXPECT_LT(of_peers(outcomes, &PeerError::offset_m, 0.9), 8) << name;
    if (name != kNearExcess) {
      EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.5), 25) << name;
    }
  }
  // One such run's median moves by a metre or more with the order of its ranging.
  Outcomes outcomes;
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    std::ranges::move(run(std::string(kNearExcess), seed, 19, 27), std::back_inserter(outcomes));
  EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.5), 23);
  // That median would not move if three of the runs went bad.
  EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.75), 45);
}

// In these runs, peers 125 and 250 m from a crowd fit better inside it, with ranges that much too long.
TEST(Faults, AFarPeerThatPassesForABadRangerIsWithinTheBound) {
  for (const std::uint64_t seed : {11200098, 11200252, 11200294, 11200424}) {
    const Outcomes outcomes = run("far_crowd", seed, 20, 26);
    EXPECT_LT(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
              1)
        << seed;
  }
}

TEST(Orientation, AHuddleDoesNotSwingUnseenAmongFarDevices) {
  const Outcomes outcomes = run("far_ring", 11200184, 5, 12);
  EXPECT_LT(of_fixes(
                outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
            0.8);
}

TEST(ShortRanging, SkyPositionsKeepALooseLayoutFromFolding) {
  const Outcomes outcomes = run("short_ranging", 1, 5);
  EXPECT_LT(of_peers(outcomes, &PeerError::offset_m, 0.95), 18);
  EXPECT_GT(of_fixes(outcomes, pooled_share, 0.5), 0.95);
}

TEST(ShortRanging, SkyVelocitiesLetTheLayoutFollowScatteredRiders) {
  const std::string scenario =
      "duration_s = 26\n[ranging]\nrange_m = 80\nblocked = 0.5\n" + venue(40, "radius_m = 100") +
      "[[event]]\nat_s = 10\nfor_s = 20\nkind = 'carry'\nshare = 0.4\nspeed_m_s = 14\naccel_m_s2 = 1\n";
  Outcomes outcomes = run_trial({.scenario = scenario, .sky_velocities = true});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < 15; });
  EXPECT_LT(of_peers(outcomes, &PeerError::velocity_m_s, 0.95), 3);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.95), 10);
}

// Ten seconds after a ride the lever's own bound must hold again, whether the sky positions are sharp or
// vague.
TEST(ShortRanging, RangesFromBeforeAShortRideDoNotHoldTheOldPlace) {
  const std::string scenario =
      "duration_s = 36\n[ranging]\ntimestamps = false\nrange_m = 50.8\nsigma_m = 0.55\nblocked_excess_m = "
      "6.71\n" +
      venue(27, "radius_m = 90.86\nwalking = 0.672") +
      "[[event]]\nat_s = 18\nfor_s = 0.99\nkind = 'carry'\nshare = 0.401\nspeed_m_s = 95.2\n";
  for (const double sky_sigma_m : {8, 20}) {
    Outcomes outcomes = run_trial({.scenario = scenario, .seed = 111, .sky_sigma_m = sky_sigma_m});
    std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.rides; });
    ASSERT_GT(outcomes.size(), 30);
    EXPECT_LT(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
              1)
        << sky_sigma_m;
  }
}

// Their sky positions are the antenna's, and so stay at the old place. Only the first rider solves.
TEST(ShortRanging, ARepeatersAntennaDoesNotHideAShortRide) {
  const std::string scenario =
      "duration_s = 42\n[ranging]\ntimestamps = false\nrange_m = 40\n" +
      venue(3, "name = 'riders'\nradius_m = 15\nwalking = 0\nchurn_per_min = 0") +
      venue(30, "name = 'crowd'\nradius_m = 80\nchurn_per_min = 0") +
      "[[event]]\nat_s = 5\nfor_s = 40\nkind = 'repeater'\nvenue = 'riders'\noffset_m = 5\n"
      "[[event]]\nat_s = 30\nfor_s = 1\nkind = 'carry'\nvenue = 'riders'\nspeed_m_s = 55\n";
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Outcomes outcomes = run_trial({.scenario = scenario, .seed = seed, .sky_sigma_m = 7, .observers = 1});
    std::erase_if(outcomes,
                  [](const Outcome& outcome) { return outcome.second < 31 || outcome.pooled.empty(); });
    ASSERT_FALSE(outcomes.empty()) << seed;
    const auto share = [](const Outcome& o) { return o.horizontal_m() / (o.bound_m + o.peers_ride_m); };
    EXPECT_LT(of_fixes(outcomes, share, 1), 1) << seed;
  }
}

std::string riders_under_a_repeater() {
  return "duration_s = 42\n[ranging]\ntimestamps = false\nrange_m = 27.9\n" +
         venue(7, "name = 'riders'\neast_m = 3.4\nradius_m = 4.23\nwalking = 0\nchurn_per_min = 0") +
         venue(39, "name = 'crowd'\nradius_m = 54.03\nwalking = 0.423") +
         "[[event]]\nat_s = 5\nfor_s = 40\nkind = 'repeater'\nvenue = 'riders'\noffset_m = 4.89\n"
         "[[event]]\nat_s = 20.7\nfor_s = 4.3\nkind = 'carry'\nvenue = 'riders'\nspeed_m_s = 10.9\n";
}

// The riders' positions agree with one another and with their old ranges, and outweigh their few new
// partners.
TEST(ShortRanging, ARepeatersAntennaDoesNotHoldRidersAtTheirOldPlace) {
  const std::string scenario = riders_under_a_repeater();
  Outcomes outcomes = run_trial(
      {.scenario = scenario, .seed = 72, .sky_sigma_m = 7, .observers = 4, .knows_moved_signals = true});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.rides || outcome.pooled.empty(); });
  ASSERT_GT(outcomes.size(), 40U);
  EXPECT_LT(of_fixes(
                outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
            1);
}

// The riders stop at the crowd's edge, which then folds back towards their antenna.
TEST(ShortRanging, RidersWhoLeaveARepeaterDoNotFoldTheirNewPartnersUnseen) {
  constexpr std::array<std::uint64_t, 8> kOnceFolded{226, 338, 218, 72, 133, 189, 304, 6};
  for (const std::uint64_t seed : std::span(kOnceFolded).first(testing::kSeeds)) {
    Outcomes outcomes = run_trial({.scenario = riders_under_a_repeater(),
                                   .seed = seed,
                                   .sky_sigma_m = 7,
                                   .observers = 1,
                                   .knows_moved_signals = true});
    std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.rides || outcome.pooled.empty(); });
    ASSERT_GT(outcomes.size(), 30U) << seed;
    EXPECT_LT(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
              1)
        << seed;
  }
}

std::string fast_riders_with_few_sessions() {
  return "duration_s = 39\n[ranging]\ntimestamps = false\nrange_m = 28.1\npartners = 6\n" +
         venue(5, "name = 'riders'\neast_m = 12.602\nradius_m = 8.65\nwalking = 0\nchurn_per_min = 0") +
         venue(26, "name = 'crowd'\nradius_m = 44.218\nwalking = 0.779") +
         "[[event]]\nat_s = 5\nfor_s = 40\nkind = 'repeater'\nvenue = 'riders'\noffset_m = 5.47\n"
         "[[event]]\nat_s = 24.41\nfor_s = 0.59\nkind = 'carry'\nvenue = 'riders'\nspeed_m_s = 96.7\n";
}

// One rider's sessions are all with fellow riders by then, so no partner of its own falls silent.
TEST(ShortRanging, ARepeatersAntennaDoesNotHideTheRideOfRadiosWithFewSessions) {
  const std::string scenario = fast_riders_with_few_sessions();
  Outcomes outcomes = run_trial(
      {.scenario = scenario, .seed = 7, .sky_sigma_m = 7, .observers = 40, .knows_moved_signals = true});
  std::erase_if(outcomes,
                [](const Outcome& outcome) { return outcome.second < 25 || outcome.pooled.empty(); });
  ASSERT_GT(outcomes.size(), 300U);
  const auto share = [](const Outcome& o) {
    return o.horizontal_m() / (o.bound_m + (o.rides ? o.peers_ride_m : 0));
  };
  EXPECT_LT(of_fixes(outcomes, share, 1), 1);
}

// The whole ride lies in the second before, which also has ranges from before it.
TEST(ShortRanging, RangesOfTheSecondBeforeDoNotTieRidersToTheirAntenna) {
  for (int seed = 1; seed <= testing::kSeeds; ++seed) {
    Outcomes outcomes = run_trial({.scenario = fast_riders_with_few_sessions(),
                                   .seed = static_cast<std::uint64_t>(seed),
                                   .sky_sigma_m = 7,
                                   .observers = 1,
                                   .knows_moved_signals = true});
    std::erase_if(outcomes,
                  [](const Outcome& outcome) { return outcome.second != 25 || outcome.pooled.empty(); });
    ASSERT_FALSE(outcomes.empty()) << seed;
    const auto share = [](const Outcome& o) { return o.horizontal_m() / (o.bound_m + o.peers_ride_m); };
    EXPECT_LT(of_fixes(outcomes, share, 1), 1) << seed;
  }
}

// The room's six devices can all be wrong, and one partner holds it. If it is wrong, it has no weight.
TEST(ShortRanging, ALooseRoomDoesNotWidenTheBoundsOfACrowd) {
  const testing::Figures bounds_m = testing::over_seeds(1, [](int seed) {
    const Outcomes outcomes = run("loose_room", seed, 8, 14);
    EXPECT_LT(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
              1);
    return of_fixes(outcomes, &Outcome::bound_m, 0.5);
  });
  testing::expect_at_most(bounds_m, {.mean = 29, .each = 35});
  if (testing::kInstrumented) return;
  testing::expect_failure("bounds_m.mean", [&] { EXPECT_LT(bounds_m.mean(), 25); });
}

// So narrow a crowd leaves its mirror image open.
TEST(ShortRanging, OpenALooseRoomDoesNotWidenTheBoundsOfANarrowCrowd) {
  const double bound_m = of_fixes(run("loose_room_by_a_narrow_crowd", 1, 8, 14), &Outcome::bound_m, 0.5);
  EXPECT_LT(bound_m, 45);
  testing::expect_failure("bound_m", [&] { EXPECT_LT(bound_m, 25); });
}

TEST(Line, IsNotBentByTheBarometersOfItsVenues) {
  EXPECT_LT(of_fixes(run("platform", 1, 5), &Outcome::horizontal_m, 0.95), 3);
}

TEST(Faults, BoundsAreSmallAgainSoonAfterEach) {
  for (const char* name : {"restart", "pause", "partition", "one_way", "bad_ranging_25", "carry_few"}) {
    EXPECT_LT(of_fixes(run(name, 2, 31), &Outcome::bound_m, 0.9), 40) << name;
  }
}

// Such a device asks its peers to range in rounds. Newcomers have no clocks either, and must not ask.
TEST(MixedRadios, OnlyThoseWithoutTheirPeersTimestampsLackThem) {
  const auto run_with = [](const std::string& keys) {
    return run_trial(
        {.scenario = "duration_s = 8\n[ranging]\n" + keys + "\n" + venue(12, "churn_per_min = 4"),
         .observers = 99});
  };
  for (const char* keys : {"timestamps = true", "timestamps = false"})
    EXPECT_TRUE(std::ranges::none_of(run_with(keys), &Outcome::lacks_its_peers_timestamps)) << keys;
  Outcomes mixed = run_with("distance_only = 0.3");
  std::erase_if(mixed, [](const Outcome& outcome) { return outcome.age_s < 3; });
  EXPECT_GT(std::ranges::count(mixed, true, &Outcome::lacks_its_peers_timestamps), 5);
  for (const Outcome& outcome : mixed)
    EXPECT_EQ(outcome.lacks_its_peers_timestamps, outcome.ranging == RangingState::kDistances);
}

TEST(Runs, RepeatExactly) {
  const Outcomes first = run("carry_half", 4, 0, 20);
  EXPECT_TRUE(std::ranges::equal(first, run("carry_half", 4, 0, 20), [](const Outcome& a, const Outcome& b) {
    return a.error_m == b.error_m && a.bound_m == b.bound_m;
  }));
}

}  // namespace
}  // namespace canopy::relative_nav
