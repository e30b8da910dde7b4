#include <gtest/gtest.h>

#include "outcomes.h"

namespace canopy::relative_nav {
namespace {

constexpr int kSignalBackS = 74;

// The first seconds after a tunnel. The platform that the riders left at 14 s still counts towards the wrong
// fifth.
Outcomes after_a_tunnel(const std::string& riders, const std::string& events, std::uint64_t seed) {
  const std::string scenario = "duration_s = 79\n[ranging]\ntimestamps = false\n" + riders +
                               venue(30, "name = 'platform'\nradius_m = 80\nfloors = 1\nchurn_per_min = 0") +
                               "[[event]]\nat_s = 14\nfor_s = 90\nkind = 'kill'\nvenue = 'platform'\n"
                               "[[event]]\nat_s = 14\nfor_s = 60\nkind = 'fade'\ndb = 99\n" +
                               events;
  Outcomes outcomes = run_trial(
      {.scenario = scenario, .seed = seed, .sky_sigma_m = 11, .observers = 12, .least_wrong_peers = 11});
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.second < kSignalBackS; });
  return outcomes;
}

double worst_share_of_bound(const Outcomes& outcomes) {
  return of_fixes(
      outcomes, [](const Outcome& o) { return o.horizontal_m() / o.bound_m; }, 1);
}

TEST(ProvenShape, KeepsATrainsBoundsNarrowAfterItHasLeftItsCrowd) {
  for (const std::uint64_t seed : {1, 2}) {
    const Outcomes outcomes = after_a_tunnel(
        venue(25, "name = 'train'\nradius_m = 35\nfloors = 1\nwalking = 0.1\nchurn_per_min = 0"), "", seed);
    ASSERT_GE(outcomes.size(), 20);
    EXPECT_LT(of_fixes(outcomes, &Outcome::bound_m, 0.5), 45) << seed;
    EXPECT_LT(worst_share_of_bound(outcomes), 1) << seed;
  }
}

// One of three huddles crosses the line of the other two, so the ranges afterwards are nearly those before.
TEST(ProvenShape, IsNotTrustedAfterARideIntoItsMirrorImage) {
  const std::string keys = "radius_m = 2\nfloors = 1\nwalking = 0\nchurn_per_min = 0\n";
  const Outcomes outcomes = after_a_tunnel(
      venue(8, keys + "name = 'a'\nnorth_m = 40") + venue(8, keys + "name = 'b'\nnorth_m = -40") +
          venue(8, keys + "name = 'c'\neast_m = -30"),
      "[[event]]\nat_s = 19\nfor_s = 3\nkind = 'carry'\nvenue = 'c'\nspeed_m_s = 20\n", 1);
  ASSERT_GE(outcomes.size(), 18);
  EXPECT_LT(worst_share_of_bound(outcomes), 1);
}

}  // namespace
}  // namespace canopy::relative_nav
