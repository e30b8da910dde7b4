#include "integrity/quantiles.h"

#include <gtest/gtest.h>

namespace canopy::integrity {
namespace {

using Kind = VarianceRule::Kind;

// The chance that a Gaussian error with this share of the envelope's variance leaves its region, by
// integration over the residuals' chi-square and over the error's direction.
double chance_of_leaving(Kind kind, int freedom, double true_share, double roundness) {
  constexpr int kAngles = 90;
  constexpr double kLogStep = 0.02;
  const VarianceRule rule(kind, freedom, kLastingRisk);
  double chance = 0;
  for (int step = -1200; step < 300; ++step) {
    const double half_chi2 = std::exp(step * kLogStep);
    const double density = std::exp(freedom / 2.0 * step * kLogStep - half_chi2) / std::tgamma(freedom / 2.0);
    const double radius2 = rule(2 * half_chi2 * true_share / freedom, 1)
                               .between(Quantiles::of_gaussian(kLastingRisk).towards_plane(roundness));
    for (int i = 0; i < kAngles; ++i) {
      const double along = square(std::cos((i + 0.5) * kPi / 2 / kAngles));
      const double variance = true_share * std::lerp(roundness, 1.0, along);
      chance += density * kLogStep * std::exp(-radius2 / (2 * variance)) / kAngles;
    }
  }
  return chance;
}

using EveryRule = testing::TestWithParam<Kind>;

TEST_P(EveryRule, KeepsTheRiskInEveryVenueOfTheEnvelope) {
  for (const int freedom : {2, 4, 8, 19, 60}) {
    for (const double true_share : {0.02, 0.3, 0.7, 1.0}) {
      for (const double roundness : {0.0, 0.5, 0.8, 1.0}) {
        EXPECT_LT(chance_of_leaving(GetParam(), freedom, true_share, roundness), 1.02 * kLastingRisk)
            << freedom << " " << true_share << " " << roundness;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(VarianceRule, EveryRule,
                         testing::Values(Kind::kLimit, Kind::kLikelihood, Kind::kStudentOrLimit));

TEST(VenueQuantiles, AFewSmallResidualsStillNarrowTheRegion) {
  const VenueQuantiles quantiles({.expected_share = 0.08, .least_share = 0.08}, {}, 5, kLastingRisk);
  EXPECT_LT(quantiles.at(5 * 0.005).plane, 0.55 * quantiles.known().plane);
}

TEST(VarianceRule, StudentSpendsMostOfTheRiskInAMildVenue) {
  for (const double roundness : {0.0, 1.0})
    EXPECT_GT(chance_of_leaving(Kind::kStudentOrLimit, 19, 0.1, roundness), 0.5 * kLastingRisk);
}

TEST(VenueQuantiles, AnOverstatedNoiseDoesNotProveThatNothingLasts) {
  const auto plane = [](double noise_share) {
    const Venue venue{.expected_share = 0.05, .least_share = 0.05, .noise_share = noise_share};
    return VenueQuantiles(venue, {{0.008, 1}, 20, noise_share}, 4, kLastingRisk).at(0.008 * 4).plane;
  };
  EXPECT_GT(plane(0.02), 0.7 * plane(0.008));
}

TEST(VenueQuantiles, DoNotInflateNoiseThatEarlierEpochsHaveAveraged) {
  const auto plane = [](double epochs) {
    const Venue venue{.expected_share = 0.05, .least_share = 0.05, .noise_share = 0.1};
    return VenueQuantiles(venue, {{0.1 * 8, 8}, epochs, 0.1}, 12, kLastingRisk).at(0.1 * 12).plane;
  };
  EXPECT_LT(plane(30), 0.7 * plane(5));
}

}  // namespace
}  // namespace canopy::integrity
