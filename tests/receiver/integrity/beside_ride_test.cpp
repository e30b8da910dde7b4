#include <gtest/gtest.h>

#include <random>

#include "gnss/atmosphere.h"
#include "integrity/separation.h"
#include "integrity/subsets.h"

namespace canopy::integrity {
namespace {

constexpr double kSigmaM = 4;
constexpr double kRisk = row_of(Threat::kRide).risk / row_of(Threat::kRide).prior;

// A sky of three systems whose variances are known. The ionosphere's slope to the north has this deviation.
std::vector<Pseudorange> sky_with(double slope_m_deg) {
  constexpr int kCount = 26;
  std::vector<Pseudorange> ranges;
  for (int i = 0; i < kCount; ++i) {
    const double azimuth = 2.4 * i;
    const double elevation = (8 + 75.0 * i / kCount) * kRadPerDeg;
    const Vec3 direction(std::sin(azimuth) * std::cos(elevation), std::cos(azimuth) * std::cos(elevation),
                         std::sin(elevation));
    const Vec3 errors_m = gnss::plane_gradient(direction).cwiseProduct(Vec3(3, slope_m_deg / 3, slope_m_deg));
    ranges.push_back({gnss::kSystems[i % 3], direction, 0, errors_m, 0, {square(kSigmaM), square(kSigmaM)}});
  }
  return ranges;
}

struct Outcome {
  double missed = 0;   // the share of rides that end outside their level
  double level_m = 0;  // the mean beside the reach
};

// Each ride goes its whole reach to the north, where the errors are the largest.
Outcome ride_north(double slope_m_deg, double reach_m, const Allowance& allowance = {}) {
  constexpr int kTrials = 20'000;
  std::mt19937_64 random(1);
  const auto normal = [&] { return std::normal_distribution<>()(random); };
  const auto draw = [&](auto vector) { return vector.unaryExpr([&](double) { return normal(); }).eval(); };
  std::vector<Pseudorange> ranges = sky_with(slope_m_deg);
  Outcome outcome;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Vec3 ionosphere = draw(Vec3::Zero());
    for (Pseudorange& range : ranges)
      range.advance_m = kSigmaM * normal() + range.ionosphere_errors_m.dot(ionosphere);
    const Vec3 fix_m = NormalEquations(ranges, 0).solve().subset.position_m;
    const Vec2 truth_m = Vec2(0, reach_m) + std::sqrt(allowance.plane_m2(0, 0)) * draw(Vec2::Zero());
    const double level_m = levels_beside_ride(ranges, {fix_m, 0, 2, allowance}, reach_m)
                               .value_or(ProtectionLevels{})
                               .horizontal.metres;
    outcome.missed += (truth_m - fix_m.head<2>()).norm() > reach_m + level_m ? 1.0 / kTrials : 0;
    outcome.level_m += level_m / kTrials;
  }
  return outcome;
}

// A round error dwarfs the ranges', so nothing but the rule itself keeps the risk.
TEST(BesideRide, SpendsItsRiskOnTheErrorAlongTheRide) {
  constexpr double kRoundM = 20;
  const double any_way_m = kRoundM * std::sqrt(Quantiles::of_gaussian(kRisk).plane);
  for (const double reach_m : {10.0, 40.0, 200.0}) {
    const Outcome outcome = ride_north(0, reach_m, {.plane_m2 = square(kRoundM) * Mat2::Identity()});
    EXPECT_LT(outcome.missed, kRisk) << reach_m;
    if (reach_m > 5 * kRoundM) {
      EXPECT_LT(outcome.level_m, 0.87 * any_way_m);
    }
  }
}

TEST(BesideRide, TakesATropicalSlopeOutOfTheLevel) {
  constexpr double kSlopeMDeg = 0.6;
  const Outcome outcome = ride_north(kSlopeMDeg, 47);
  EXPECT_LT(outcome.missed, kRisk);
  const Subset plain = NormalEquations(sky_with(kSlopeMDeg), 0).solve().subset;
  const Eigen::Matrix<double, 2, 3> shifts_m = plain.ionosphere_m.topRows<2>();
  const double unfitted_m2 = major_variance(plain.plane_m2 + shifts_m * shifts_m.transpose());
  EXPECT_LT(outcome.level_m, 0.85 * std::sqrt(Quantiles::of_gaussian(2 * kRisk).line * unfitted_m2));
}

}  // namespace
}  // namespace canopy::integrity
