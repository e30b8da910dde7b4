#include <gtest/gtest.h>

#include "positioning/blend.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

ErrorModel round_error(double signal_m, double geometry_m = 0) {
  return {square(signal_m) * Mat3::Identity(), 1000, 10, square(geometry_m) * Mat2::Identity()};
}

TEST(Accuracy, AWellKnownRoundErrorHasRayleighsFigures) {
  const Accuracy accuracy = expected_accuracy(round_error(10));
  EXPECT_NEAR(accuracy.confidence, 1 - std::exp(-square(15.0 / 10) / 2), 0.02);
  EXPECT_NEAR(accuracy.radius95_m, 24.5, 1.5);
  EXPECT_NEAR(accuracy.height95_m, 19.6, 1);
}

TEST(Accuracy, ConfidenceAndRadiusHoldInTypicalAndInHarshVenues) {
  constexpr int kTrials = 1500;
  for (const double echo_delay_m : {15, 30}) {
    double said = 0;
    double within_15 = 0;
    double within_radius = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      Cluster cluster(trial, some_sky(12));
      cluster.echo_delay_m = echo_delay_m;
      std::mt19937_64 random(trial);
      for (double& excess_m : cluster.excess_m) excess_m = std::exponential_distribution<>(1.0 / 3)(random);
      cluster.add(3);
      const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
      said += fix.confidence / kTrials;
      within_15 += cluster.error_m(fix) <= 15 ? 1.0 / kTrials : 0;
      within_radius += cluster.error_m(fix) <= fix.radius95_m ? 1.0 / kTrials : 0;
    }
    EXPECT_NEAR(said, within_15, 0.05) << echo_delay_m;
    EXPECT_NEAR(within_radius, 0.95, 0.05) << echo_delay_m;
  }
}

TEST(Blend, WeighsEachPositionByTheErrorThatOnlyItHas) {
  const auto weight = [](double own_m, double geometry_m) {
    return blend(round_error(own_m), round_error(1.5, geometry_m), {}, 3, false).pool_weight;
  };
  EXPECT_EQ(weight(8, 1), 1);
  EXPECT_EQ(weight(1, 5), 0);
  EXPECT_NEAR(weight(2.5, 2), 0.5, 0.05);
}

TEST(Blend, ALargeDifferenceIsTheGeometrysOnlyIfItsBoundAllowsForThat) {
  const auto weight = [](double geometry_bound_m) {
    return blend(round_error(3), round_error(1.5, 1), {.plane_m = geometry_bound_m}, 40, true).pool_weight;
  };
  EXPECT_EQ(weight(60), 0);
  EXPECT_EQ(weight(3), 1);
}

TEST(Blend, IsExpectedToErrLessThanEither) {
  const ErrorModel own = round_error(2.5);
  const ErrorModel pool = round_error(1.5, 2);
  const double radius_m = expected_accuracy(blend(own, pool, {}, 3, false).model).radius95_m;
  EXPECT_LT(radius_m, expected_accuracy(own).radius95_m);
  EXPECT_LT(radius_m, expected_accuracy(pool).radius95_m);
}

}  // namespace
}  // namespace canopy::device
