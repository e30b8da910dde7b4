#include "integrity/quantiles.h"

#include <algorithm>

namespace canopy::integrity {
namespace {

// A region is the smaller of one from the residuals and one from the envelope, so the two divide the risk.
// This is the first one's share. It gains more from it, since its quantile grows faster.
constexpr double kResidualsRiskShare = 0.75;
// With fewer degrees of freedom, residuals say nothing of a variance.
constexpr double kLeastFreedom = 1;
// The true variance of noise is at least this share of the stated one.
constexpr double kLeastNoiseShare = 0.6;
// Noise is told from lasting errors once this many epochs have averaged it.
constexpr double kLeastAveragedEpochs = 10;
// This epoch's residuals pass the earlier ones by this factor only rarely, unless the venue has grown
// harsher.
constexpr double kMostChanceGrowth = 1.5;

}  // namespace

// A round Gaussian passes r with probability exp(-r^2 / 2). On a line that is divided by Mills's ratio.
Quantiles Quantiles::of_gaussian(double risk) {
  const double plane = -2 * std::log(risk);
  return {std::max(plane - std::log(kPi / 2 * std::max(plane - 3, 1.0)), 0.0), plane};
}

// The plane's is Fisher's, which is exact. The line's is Wallace's upper limit on Student's.
Quantiles Quantiles::of_student(double risk, double freedom) {
  const Quantiles gaussian = of_gaussian(risk);
  const double plane = freedom * std::expm1(gaussian.plane / freedom);
  return {std::min(freedom * std::expm1(gaussian.line / (freedom - 0.5)), plane), plane};
}

// The far tail of an ellipse is that of a line over sqrt(1 - roundness), and never more than a circle's.
double Quantiles::towards_plane(double roundness) const {
  const double room = (plane - line) * (1 - roundness);
  return roundness < room ? roundness / room : 1;
}

double noise_share_of(std::span<const Pseudorange> ranges) {
  double sum = 0;
  for (const Pseudorange& range : ranges) sum += range.noise_m2 / range.fit_m2();
  return sum / static_cast<double>(ranges.size());
}

Venue venue_of(std::span<const Pseudorange> ranges, const Misfit& best) {
  Venue venue{.noise_share = noise_share_of(ranges)};
  const auto count = static_cast<double>(ranges.size());
  for (const Pseudorange& range : ranges) {
    const double typical_m2 = range.expected_m2() + range.ambiguity_m2;
    venue.expected_share += typical_m2 / range.fit_m2() / count;
    venue.least_share += (typical_m2 - (1 - kLeastNoiseShare) * range.noise_m2) / range.fit_m2() / count;
    venue.most_share = std::max(venue.most_share, range.overbound_m2() / range.fit_m2());
  }
  // No venue is taken to be better than a typical one. Ranges that fit no hypothesis are worse than the
  // envelope allows, and their misfit is then the scale.
  venue.least_share = std::max(venue.least_share, best.chi2 / std::max(best.freedom, 1.0) / 2);
  return venue;
}

VenueQuantiles::VenueQuantiles(const Venue& venue, const MisfitHistory& history, int freedom, double risk)
    : venue_(venue),
      history_(history),
      freedom_(std::max(freedom, 0)),
      known_(Quantiles::of_gaussian(risk)),
      by_residuals_(Quantiles::of_student(kResidualsRiskShare * risk,
                                          std::max(freedom_ + history.misfit.freedom, kLeastFreedom))),
      by_envelope_(Quantiles::of_gaussian((1 - kResidualsRiskShare) * risk)),
      // Where even a typical venue's residuals would not narrow the region, the envelope keeps all of the
      // risk. This choice must not look at the residuals themselves.
      measures_variance_(freedom_ + history.misfit.freedom >= kLeastFreedom &&
                         venue.expected_share * by_residuals_.plane < venue.most_share * known_.plane) {}

Quantiles VenueQuantiles::at(double chi2) const {
  if (!measures_variance_) {
    const double share = std::max(venue_.least_share, venue_.most_share);
    return {share * known_.line, share * known_.plane};
  }
  const Misfit& earlier = history_.misfit;
  const double now = chi2 / std::max(freedom_, 1.0);
  const double before = earlier.freedom > 0 ? earlier.chi2 / earlier.freedom : 0;
  // Earlier residuals add certainty, but cannot speak for a venue that has grown harsher.
  double measured = (chi2 + std::max(before, now / 2) * earlier.freedom) / (freedom_ + earlier.freedom);
  double certain = 0;
  if (history_.epochs >= kLeastAveragedEpochs) {
    // Noise is new in every epoch and its variance is known, so only the rest of the mean residuals is
    // uncertain.
    const double noise = kLeastNoiseShare * history_.noise_share;
    const double more_noise = std::max(venue_.noise_share - history_.noise_share, 0.0);
    measured = std::max(std::max(before, now / kMostChanceGrowth - more_noise) - noise, 0.0);
    certain = noise + more_noise;
  }
  const auto quantile = [&](double Quantiles::*shape) {
    const double by_residuals = measured * by_residuals_.*shape + certain * known_.*shape;
    return std::max(std::min(by_residuals, venue_.most_share * by_envelope_.*shape),
                    venue_.least_share * known_.*shape);
  };
  return {quantile(&Quantiles::line), quantile(&Quantiles::plane)};
}

}  // namespace canopy::integrity
