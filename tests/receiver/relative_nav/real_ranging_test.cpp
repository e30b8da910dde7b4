// Layouts whose ranges keep their errors, as those of real radios and of few sessions do.
#include <gtest/gtest.h>

#include "outcomes.h"
#include "relative_nav/bound/sky_check.h"
#include "relative_nav/layout/solver.h"

namespace canopy::relative_nav {
namespace {

// The last seconds of a hall under three seeds.
Outcomes hall(const std::string& ranging, std::optional<int> partners) {
  Outcomes all;
  for (const std::uint64_t seed : {1, 2, 3}) {
    const std::string scenario = "duration_s = 22\n" +
                                 venue(28, "radius_m = 40\nfloors = 1\nchurn_per_min = 0") +
                                 "[ranging]\ntimestamps = false\n" + ranging;
    const Trial trial{.scenario = scenario,
                      .seed = seed,
                      .sky_sigma_m = 5,
                      .observers = partners ? 28 : 8,
                      .partners = partners};
    std::ranges::copy_if(run_trial(trial), std::back_inserter(all),
                         [](const Outcome& outcome) { return outcome.second >= 14; });
  }
  return all;
}

double over_bound(const Outcome& outcome) { return outcome.horizontal_m() / outcome.bound_m; }

TEST(RealRanging, AnExcessThatGrowsWithDistanceDoesNotEnlargeTheLayout) {
  const Outcomes outcomes = hall("errors = 'wifi'", std::nullopt);
  ASSERT_GT(outcomes.size(), 100);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.5),
            3.2);  // 4.7 m with a fixed scale and plain guides
  EXPECT_LT(of_fixes(outcomes, over_bound, 1), 1);
}

TEST(RealRanging, TheSkyOutweighsTheLastingExcessesOfFewPartners) {
  const Outcomes outcomes = hall("blocked = 0.65\nblocked_excess_m = 6", 6);
  ASSERT_GT(outcomes.size(), 100);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.5), 4);  // 5.2 m with plain guides
  EXPECT_LT(of_fixes(outcomes, over_bound, 1), 1);
}

TEST(RealRanging, AFifthOfTheSkyAtOnePointCastsNoDoubtOnTheScale) {
  const auto doubts = [](double scale, int at_one_point) {
    Layout layout;
    SkyPlaces sky;
    for (int slot = 0; slot < 30; ++slot) {
      const Vec2 place_m = 40 * Vec2(std::cos(slot), std::sin(slot));
      layout.places[slot] = {.placed = true, .position_m = place_m};
      sky[slot] = {slot < at_one_point ? Vec2::Zero() : Vec2(scale * place_m), 25};
    }
    doubt_scale(sky, layout);
    return layout.doubts_scale;
  };
  EXPECT_TRUE(doubts(0.8, 0));
  EXPECT_FALSE(doubts(1, 6));
  EXPECT_FALSE(doubts(1.2, 0));
}

TEST(SafeLead, DismissesTheLargestLeadsOfAllButTheSound) {
  const BySlot<double> leads{1, 10, 8, 4, -2};
  EXPECT_EQ(safe_lead(leads, 2), 3);
  EXPECT_EQ(safe_lead(leads, 2, SlotSet().set(1)), 9);
  EXPECT_EQ(safe_lead(leads, 9, SlotSet().set(1).set(2)), 17);
}

}  // namespace
}  // namespace canopy::relative_nav
