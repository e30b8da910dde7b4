#include "integrity/subset_screen.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>
#include <set>

namespace canopy::integrity {
namespace {

std::vector<Pseudorange> drawn_ranges(int count) {
  std::mt19937 random(count);
  std::normal_distribution<double> normal;
  std::vector<Pseudorange> ranges(count);
  for (Pseudorange& range : ranges) {
    for (double& part : range.direction) part = normal(random);
    for (double& part : range.ionosphere_errors_m) part = normal(random);
    range.direction.z() = std::abs(range.direction.z());
    range.direction.normalize();
    range.advance_m = 5 * normal(random);
    range.own_m2 = {25, 50};
  }
  return ranges;
}

// By the formula that SubsetScreen states.
Vec2 levels_m(const Subset& subset, const SubsetScreen& screen) {
  const auto radius_m = [](const SubsetScreen::Radius& radius, double variance_m2, double shifts_m2) {
    return std::sqrt(radius.base_m2 + radius.by_variance * variance_m2 + radius.by_ionosphere * shifts_m2);
  };
  const Vec3 apart_m = subset.position_m - screen.fix_m;
  const auto plane_m = subset.ionosphere_m.topRows<2>();
  const auto up_m = subset.ionosphere_m.row(kUp);
  const Allowance& allowance = screen.allowance;
  return {apart_m.head<2>().norm() + allowance.plane_m +
              plane_m.colwise().norm().dot(allowance.ionosphere_sigmas) +
              radius_m(screen.horizontal, subset.plane_m2.trace(), plane_m.squaredNorm()),
          std::abs(apart_m.z()) + allowance.up_m + up_m.cwiseAbs().dot(allowance.ionosphere_sigmas) +
              radius_m(screen.vertical, subset.up_m2, up_m.squaredNorm())};
}

void expect_only_the_wider_are_visited(int satellites, int wrong) {
  const std::vector<Pseudorange> ranges = drawn_ranges(satellites);
  const Downdates fit(ranges, NormalEquations(ranges, 0.02));
  Allowance allowance{.plane_m = 2, .up_m = 3};
  allowance.ionosphere_sigmas = {1, 2, 3};
  const Vec3 fix_m(1, -2, 3);
  const SubsetScreen screen{{10, 30, 20}, {5, 25, 15}, allowance, fix_m};
  const Vec2 limits_m = 1.01 * levels_m(fit.without(fit.without(1), 1, 0), screen);
  std::multiset<double> expected;
  fit.for_each_without(wrong, [&](const Subset& subset) {
    if ((levels_m(subset, screen) - limits_m).maxCoeff() > 0) expected.insert(subset.up_m2);
  });
  const ProtectionLevels levels{{limits_m[0]}, {limits_m[1]}};
  std::multiset<double> visited;
  for_each_uncovered(fit, wrong, screen, {levels, fix_m, levels},
                     [&](const Subset& subset) { visited.insert(subset.up_m2); });
  EXPECT_FALSE(expected.empty());
  EXPECT_TRUE(
      std::ranges::equal(visited, expected, [](double a, double b) { return std::abs(a - b) < 1e-9 * b; }))
      << satellites << " satellites, " << wrong << " wrong";
}

TEST(SubsetScreen, VisitsJustTheSubsetsBeyondTheLevelsWithEveryInstructionSet) {
  for (auto targets = hwy::SupportedTargets() & HWY_TARGETS; targets != 0; targets &= targets - 1) {
    hwy::SetSupportedTargetsForTest(targets & -targets);
    for (const int satellites : {9, 16, 29}) {
      for (const int wrong : {1, 2}) expect_only_the_wider_are_visited(satellites, wrong);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace canopy::integrity
