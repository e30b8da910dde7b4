// The bound under each row of the threat model, and its width where nothing is wrong.
#include <gtest/gtest.h>

#include "outcomes.h"
#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

double worst_ratio(const Outcomes& outcomes) {
  return of_fixes(
      outcomes, [](const Outcome& o) { return o.covered ? o.horizontal_m() / o.allowed_m() : 0; }, 1);
}

TEST(Ambiguity, CoversAnotherMinimumBesideAnyOtherError) {
  for (const double loss : {0.0, 2.0, 4.0, 9.0, 15.0}) {
    Ambiguity ambiguity;
    ambiguity.include(30, loss);
    for (const double sigma_m : {0.0, 1.0, 5.0, 40.0}) {
      EXPECT_GE(ambiguity.distance_m + kSigmas * std::sqrt(ambiguity.variance_m2 + square(sigma_m)),
                30 + std::sqrt(square(kSigmas) - 2 * loss) * sigma_m - 1e-9);
    }
  }
  Ambiguity none;
  none.include(1000, kDecisiveLoss);
  EXPECT_EQ(none.distance_m + none.variance_m2, 0);
}

TEST(Bound, IsNarrowEnoughForSmallGroupsAndShortRadios) {
  for (const auto& [name, most_m] :
       {std::pair{"five_riders", 50.0}, {"eight_riders", 35.0}, {"short_radio", 20.0}, {"handsets", 25.0}}) {
    EXPECT_LT(of_fixes(run(name, 2, 10), &Outcome::bound_m, 0.5), most_m) << name;
  }
}

// The ranges, the mirror image and the other minima each leave such a group open, and the sky limits all at
// once.
TEST(Bound, SkyPositionsLimitASmallGroupWhosePairsAreAllBlocked) {
  const std::string scenario = "duration_s = 30\n[ranging]\nblocked = 1\nblocked_excess_m = 15\n" +
                               venue(5, "radius_m = 50\nchurn_per_min = 0");
  Outcomes outcomes = run_trial({.scenario = scenario, .sky_sigma_m = 7});
  EXPECT_LT(worst_ratio(outcomes), 1);
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < 5; });
  EXPECT_LT(of_fixes(
                outcomes, [](const Outcome& o) { return o.bound_m - o.horizontal_m(); }, 0.8),
            50);
}

// With a worst set each for the lever and the rotation, the crowd paid for the room's distance and for its
// loss.
TEST(Bound, ACrowdDoesNotPayTwiceForADistantRoom) {
  constexpr DeviceId kCrowd = 32;
  const std::string scenario = "duration_s = 14\n" +
                               venue(kCrowd, "name = 'crowd'\nradius_m = 40\nchurn_per_min = 0") +
                               venue(9, "name = 'room'\nradius_m = 20\nnorth_m = 200\nchurn_per_min = 0");
  Outcomes outcomes = run_trial({.scenario = scenario, .sky_sigma_m = 7});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.device > kCrowd; });
  EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.5), 28);
  EXPECT_LT(worst_ratio(outcomes), 1);
}

TEST(Bound, HoldsWhileOwnRangesGrowByAMetreASecond) {
  std::string scenario = "duration_s = 70\n" + venue(12, "name = 'hall'\nwalking = 0\nradius_m = 30") +
                         venue(1, "name = 'room'\nwalking = 0\nradius_m = 5\neast_m = 90");
  for (int at_s = 5; at_s < 68; ++at_s) {
    scenario += fmt::format(
        "[[event]]\nat_s = {}\nfor_s = 99\nkind = 'bad_ranging'\nvenue = 'room'\nexcess_m = 1\n", at_s);
  }
  Outcomes outcomes = run_trial({.scenario = scenario, .sky_sigma_m = 0});
  std::erase_if(outcomes, [](const Outcome& outcome) { return !outcome.ranges_badly; });
  ASSERT_GT(outcomes.size(), 60);
  EXPECT_LT(worst_ratio(outcomes), 1);
}

TEST(Bound, HoldsWhenARoomOfLiarsTurnsTheLayout) {
  // A lie towards the hall or away from it turns nothing, so only some seeds have an effect.
  double most_m = 0;
  for (const std::uint64_t seed : {1, 2, 3}) {
    const Outcomes outcomes = run("liars_apart", seed, 16, 27);
    most_m = std::max(most_m, of_fixes(outcomes, &Outcome::horizontal_m, 1));
    EXPECT_LT(worst_ratio(outcomes), 1) << seed;
  }
  EXPECT_GT(most_m, 15);
}

TEST(Bound, AllowsForARideThatRangesHaveYetToShow) {
  const Outcomes outcomes = run("carry_train", 1, 5, 14);
  EXPECT_GT(of_fixes(outcomes, &Outcome::ride_m, 0.05), 10);
  EXPECT_LT(of_fixes(outcomes, &Outcome::ride_m, 0.5), 70);
}

// The own weight, as the rest of the shares, was negative here, and the reach came out as zero.
TEST(Bound, AllowsForARideIfOnlyDissentingPeersNeedBeSound) {
  Outcomes outcomes = run_trial({.scenario = "duration_s = 8\n" + venue(4, "churn_per_min = 0"),
                                 .least_wrong_peers = 2,
                                 .pools_one_peer = true});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < 5; });
  EXPECT_GT(of_fixes(outcomes, &Outcome::ride_m, 0.05), 10);
}

TEST(Bound, ARideThatIsOlderThanTheOwnWindowHasHadTimeToShow) {
  const std::string scenario = "duration_s = 14\n" + venue(30);
  const double any_m = of_fixes(run_trial({.scenario = scenario}), &Outcome::ride_m, 0.5);
  const double older_m =
      of_fixes(run_trial({.scenario = scenario, .undated_ride_m = 20}), &Outcome::ride_m, 0.5);
  EXPECT_LT(older_m, 0.8 * any_m);
}

TEST(Bound, AnAccelerometerLeavesTheRangesOnlyAnOlderRide) {
  const auto reach_m = [](double window_m, double felt_m) {
    return of_fixes(
        run_trial(
            {.scenario = "duration_s = 14\n" + venue(30), .undated_ride_m = window_m, .felt_m = felt_m}),
        &Outcome::ride_m, 0.5);
  };
  const double with_one_m = reach_m(100, 6);
  EXPECT_LT(with_one_m, 0.85 * reach_m(100, Faults().felt_m));
  EXPECT_NEAR(with_one_m, reach_m(0, Faults().felt_m) + 6, 0.1);
}

// In a lens that only the newest ranges close, the search for an older ride leaves more than they do.
TEST(Bound, AnAccelerometerNeverWidensAReach) {
  Trial trial{.scenario = "duration_s = 10\n[ranging]\nrange_m = 40\ntimestamps = false\n" +
                          venue(24, "radius_m = 45"),
              .undated_ride_m = 100};
  const Outcomes without = run_trial(trial);
  trial.felt_m = 6;
  const Outcomes with = run_trial(trial);
  ASSERT_GT(with.size(), 50);
  EXPECT_TRUE(std::ranges::equal(with, without, std::less_equal(), &Outcome::ride_m, &Outcome::ride_m));
}

// The rides start just before a window, so the own window would not limit them.
TEST(Bound, HoldsForARideThatIsOlderThanTheOwnWindow) {
  for (const int speed_m_s : {15, 45, 100}) {
    const std::string scenario =
        "duration_s = 14\n" + venue(30) +
        fmt::format("[[event]]\nat_s = 9.98\nfor_s = 9\nkind = 'carry'\nshare = 0.3\nspeed_m_s = {}\n",
                    speed_m_s);
    const Outcomes outcomes = run_trial({.scenario = scenario, .observers = 30, .undated_ride_m = 0});
    EXPECT_GT(of_fixes(outcomes, &Outcome::horizontal_m, 1), speed_m_s / 4);
    EXPECT_LT(worst_ratio(outcomes), 1) << speed_m_s;
  }
}

TEST(Bound, HoldsWhenRidersLeaveRangingReachTogether) {
  for (const int speed_m_s : {25, 100}) {
    const std::string scenario =
        "duration_s = 18\n[link]\nrange_m = 1000\n[ranging]\nrange_m = 40\n" +
        venue(8, "name = 'platform'\nradius_m = 15\nfloors = 1") +
        venue(6, "name = 'car'\nradius_m = 3\nfloors = 1\nwalking = 0\neast_m = 40") +
        fmt::format("[[event]]\nat_s = 10.6\nfor_s = 9\nkind = 'carry'\nvenue = 'car'\nspeed_m_s = {}\n",
                    speed_m_s);
    const Outcomes outcomes = run_trial({.scenario = scenario, .sky_sigma_m = 0, .observers = 14});
    EXPECT_GT(of_fixes(outcomes, &Outcome::horizontal_m, 1), 2 * speed_m_s);
    EXPECT_LT(worst_ratio(outcomes), 1) << speed_m_s;
  }
}

}  // namespace
}  // namespace canopy::relative_nav
