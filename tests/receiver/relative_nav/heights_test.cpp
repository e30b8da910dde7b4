#include "relative_nav/heights.h"

#include <gtest/gtest.h>

#include "outcomes.h"

namespace canopy::relative_nav {
namespace {

// A minute of a device that climbs, with satellites that have its height 2 m too high.
BarometerBias learned(double bias_m, std::optional<double> reference_error_m) {
  BarometerBias bias;
  for (int second = 0; second < 60; ++second) {
    bias.advance(second * 0.5 + bias_m, reference_error_m);
    bias.observe(second * 0.5 + 2 + (second % 2 == 0 ? 6 : -6), 6);
  }
  return bias;
}

TEST(BarometerBias, IsLearnedNoBetterThanTheSatellitesLastingError) {
  const BarometerBias::Estimate estimate = learned(12, {}).estimate();
  EXPECT_NEAR(estimate.bias_m, 8, 0.5);
  EXPECT_NEAR(std::sqrt(estimate.variance_m2), 3.6, 0.2);
}

TEST(BarometerBias, FollowsAReferenceUnlessTheSatellitesContradictIt) {
  EXPECT_NEAR(learned(12, 12).estimate().bias_m, 12, 0.2);
  EXPECT_NEAR(learned(212, 12).estimate().bias_m, 210, 0.5);
}

TEST(BarometerBias, StartsAgainWhenTheBarometerSteps) {
  BarometerBias bias = learned(12, {});
  bias.advance(242, {});
  bias.observe(30, 6);
  EXPECT_NEAR(bias.estimate().bias_m, 212, 0.5);
}

TEST(RelativeHeights, BarometersThatRangesContradictAreLevelled) {
  const Outcomes outcomes = run("bad_barometer", 2, 17, 34);
  EXPECT_LT(of_fixes(
                outcomes, [](const Outcome& o) { return std::abs(o.error_m.z()); }, 1),
            9);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.95), 3);
}

TEST(RelativeHeights, ATowersAreLeftAlone) {
  EXPECT_LT(of_fixes(
                run("spire", 2), [](const Outcome& o) { return std::abs(o.error_m.z()); }, 1),
            5);
}

}  // namespace
}  // namespace canopy::relative_nav
