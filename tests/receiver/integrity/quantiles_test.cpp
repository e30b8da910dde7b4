#include "integrity/quantiles.h"

#include <gtest/gtest.h>

namespace canopy::integrity {
namespace {

constexpr Venue kMildVenue{.expected_share = 1e-6, .least_share = 1e-6};

// The chance that a Gaussian error with this share of the envelope's variance leaves its region, by
// integration over the residuals' chi-square and over the error's direction.
double chance_of_leaving(int freedom, double true_share, double roundness) {
  constexpr int kAngles = 90;
  constexpr double kLogStep = 0.02;
  const VenueQuantiles quantiles(kMildVenue, {}, freedom, kLastingRisk);
  double chance = 0;
  for (int step = -700; step < 300; ++step) {
    const double half_chi2 = std::exp(step * kLogStep);
    const double density = std::exp(freedom / 2.0 * step * kLogStep - half_chi2) / std::tgamma(freedom / 2.0);
    const double radius2 =
        quantiles.at(2 * half_chi2 * true_share).between(quantiles.known().towards_plane(roundness));
    for (int i = 0; i < kAngles; ++i) {
      const double along = square(std::cos((i + 0.5) * kPi / 2 / kAngles));
      const double variance = true_share * std::lerp(roundness, 1.0, along);
      chance += density * kLogStep * std::exp(-radius2 / (2 * variance)) / kAngles;
    }
  }
  return chance;
}

TEST(VenueQuantiles, KeepTheRiskInEveryVenueOfTheEnvelope) {
  for (const int freedom : {4, 8, 19, 60}) {
    for (const double true_share : {0.02, 0.3, 0.7, 1.0}) {
      for (const double roundness : {0.0, 0.5, 0.8, 1.0}) {
        EXPECT_LT(chance_of_leaving(freedom, true_share, roundness), 1.02 * kLastingRisk)
            << freedom << " " << true_share << " " << roundness;
      }
    }
  }
}

TEST(VenueQuantiles, SpendMostOfTheRiskInAMildVenue) {
  for (const double roundness : {0.0, 1.0})
    EXPECT_GT(chance_of_leaving(19, 0.1, roundness), 0.5 * kLastingRisk);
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
