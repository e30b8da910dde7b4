#include "integrity/layout_fit.h"

#include <gtest/gtest.h>

#include <Eigen/Geometry>
#include <random>

namespace canopy::integrity {
namespace {

Vec2 scatter(std::mt19937& random, double sigma_m) {
  std::normal_distribution<double> normal(0, sigma_m);
  const double east_m = normal(random);
  return {east_m, normal(random)};
}

TEST(LayoutFit, FindsTheMajorityOfAMirroredLayoutBesideSignalsThatAreFarOff) {
  for (const double off_m : {150.0, 3000.0}) {
    std::mt19937 random(1);
    std::vector<PlacePair> pairs;
    for (int i = 0; i < 30; ++i) {
      const Vec2 layout_m = scatter(random, 40);
      const Vec2 signal_m = Eigen::Rotation2Dd(2.0) * Vec2(layout_m.reverse()) + Vec2(500, -70);
      pairs.push_back({signal_m + scatter(random, 2) + Vec2(i < 10 ? off_m : 0, 0), layout_m});
    }
    const LayoutFit fit = fit_majority(pairs);
    for (int i = 0; i < 30; ++i) EXPECT_NEAR(fit.miss_m(pairs[i]), i < 10 ? off_m : 0, 10) << i;
  }
}

TEST(LayoutFit, OneAntennaPassesTheLeastOddsNoMoreOftenThanTheRisk) {
  constexpr double kRisk = 0.02;
  constexpr int kTrials = 5000;
  std::mt19937 random(2);
  for (const std::size_t count : {4, 12}) {
    int most_passed = 0;
    for (const double echo_m : {10.0, 40.0, 80.0, 300.0}) {
      int passed = 0;
      for (int trial = 0; trial < kTrials; ++trial) {
        std::vector<PlacePair> pairs(count);
        for (PlacePair& pair : pairs) pair = {scatter(random, echo_m), scatter(random, 40)};
        passed += fit_layout(pairs).log_odds >= least_log_odds(count, count, kRisk) ? 1 : 0;
      }
      most_passed = std::max(most_passed, passed);
    }
    EXPECT_LE(most_passed, kRisk * kTrials) << count;
    EXPECT_GT(most_passed, kRisk * kTrials / 10) << "the limit is needlessly high for " << count;
  }
}

TEST(LayoutFit, EachChoiceOfDevicesCountsAsATrial) {
  // There are 66 ways to choose 10 of 12.
  EXPECT_NEAR(least_log_odds(10, 12, 1e-6), least_log_odds(10, 10, 1e-6 / 66), 1e-9);
}

}  // namespace
}  // namespace canopy::integrity
