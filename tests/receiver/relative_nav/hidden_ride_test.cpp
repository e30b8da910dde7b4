// Riders under a repeater cross the line of the few partners that they keep, and end as far from each as they
// began. All of these were drawn at random, and once had a false lever.
#include <gtest/gtest.h>

#include "outcomes.h"
#include "support/expected_failure.h"
#include "support/instrumented.h"

namespace canopy::relative_nav {
namespace {

struct Crossing {
  std::uint64_t seed;
  int partners;
  double range_m;
  int riders;
  double east_m;
  double riders_radius_m;
  int crowd;
  double crowd_radius_m;
  double walking;
  double antenna_m;
  double ride_s;
  double speed_m_s;
};

// From the ride's end, at 25 s.
Outcomes after(const Crossing& crossing) {
  const std::string scenario =
      fmt::format("duration_s = 44\n[ranging]\ntimestamps = false\nrange_m = {}\npartners = {}\n",
                  crossing.range_m, crossing.partners) +
      venue(crossing.riders,
            fmt::format("name = 'riders'\neast_m = {}\nradius_m = {}\nwalking = 0\nchurn_per_min = 0",
                        crossing.east_m, crossing.riders_radius_m)) +
      venue(crossing.crowd, fmt::format("name = 'crowd'\nradius_m = {}\nwalking = {}",
                                        crossing.crowd_radius_m, crossing.walking)) +
      fmt::format("[[event]]\nat_s = 5\nfor_s = 40\nkind = 'repeater'\nvenue = 'riders'\noffset_m = {}\n",
                  crossing.antenna_m) +
      fmt::format("[[event]]\nat_s = {:.6f}\nfor_s = {}\nkind = 'carry'\nvenue = 'riders'\nspeed_m_s = {}\n",
                  25 - crossing.ride_s, crossing.ride_s, crossing.speed_m_s);
  Outcomes outcomes = run_trial({.scenario = scenario,
                                 .seed = crossing.seed,
                                 .sky_sigma_m = 7,
                                 .observers = 1,
                                 .knows_moved_signals = true});
  std::erase_if(outcomes,
                [](const Outcome& outcome) { return outcome.second < 25 || outcome.pooled.empty(); });
  return outcomes;
}

TEST(HiddenRide, OldRangesDoNotRuleOutTheFarSideOfFewPartners) {
  constexpr std::array<Crossing, 7> kCrossings{{
      {2122, 6, 38.957224, 4, 6.402206, 5.772956, 34, 68.062037, 0.411075, 4.765728, 1.845048, 27.074965},
      {93, 8, 33.225094, 6, 8.747134, 3.15186, 42, 55.623601, 0.107399, 2.155306, 3.686167, 10.553192},
      {282, 8, 44.678051, 4, 3.783356, 7.300555, 26, 43.012425, 0.079182, 1.339382, 1.058336, 59.697026},
      {2149, 6, 26.533196, 5, 13.319005, 2.884795, 28, 44.359736, 0.575491, 11.588852, 3.267979, 13.235431},
      {2171, 8, 29.815861, 6, 14.16531, 2.410719, 34, 44.579368, 0.229334, 4.683789, 5.92396, 5.823969},
      {2194, 6, 37.0473, 8, 19.79738, 3.982105, 40, 47.818784, 0.793921, 1.66059, 0.624075, 70.762669},
      {2042, 6, 34.619221, 4, 15.399494, 6.195067, 38, 59.466486, 0.028844, 10.478091, 4.780772, 10.093024},
  }};
  for (const Crossing& crossing :
       std::span(kCrossings).first(testing::kInstrumented ? 1 : kCrossings.size())) {
    Outcomes outcomes = after(crossing);
    std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.rides; });
    ASSERT_GT(outcomes.size(), 20U) << crossing.seed;
    EXPECT_LT(of_fixes(
                  outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1),
              1)
        << crossing.seed;
  }
}

TEST(HiddenRide, OpenNorDoRangesFromJustBeforeTheRide) {
  const double share = of_fixes(
      after(
          {2142, 8, 38.869698, 5, 10.664824, 5.316594, 31, 59.62765, 0.341585, 6.57151, 3.429125, 17.706991}),
      [](const Outcome& o) { return o.horizontal_m() / (o.bound_m + o.peers_ride_m); }, 1);
  testing::expect_failure("share", [&] { EXPECT_LT(share, 1); });
}

}  // namespace
}  // namespace canopy::relative_nav
