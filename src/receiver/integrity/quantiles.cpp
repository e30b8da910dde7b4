#include "integrity/quantiles.h"

#include <algorithm>

namespace canopy::integrity {
namespace {

// Student's region and the limit's divide the risk. This is the first one's share. It gains more from it,
// since its quantile grows faster.
constexpr double kStudentRiskShare = 0.75;
// Covers the terms that the first-order cost of the likelihood-ratio region leaves out.
constexpr double kHigherOrderCost = 0.25;
// With fewer degrees of freedom, residuals say nothing of a variance.
constexpr double kLeastFreedom = 1;
// The true variance of noise is at least this share of the stated one.
constexpr double kLeastNoiseShare = 0.6;
// It is usually 80%, so noise alone leaves this share of the residuals certain. Smaller residuals show that
// the stated noise is too large, and not that nothing in them lasts.
constexpr double kMostNoiseOfResiduals = kLeastNoiseShare / 0.8;
// Noise is told from lasting errors once this many epochs have averaged it.
constexpr double kLeastAveragedEpochs = 10;
// This epoch's residuals pass the earlier ones by this factor only rarely, unless the venue has grown
// harsher.
constexpr double kMostChanceGrowth = 1.5;

// The likelihood-ratio region is left this many times as often as a region of the same size that knows the
// variance.
double likelihood_cost(double freedom, double risk) {
  return 1 + kHigherOrderCost + Quantiles::of_gaussian(risk).plane / std::sqrt(4 * kPi * freedom);
}

// The rule that gives a typical venue the smallest region. The choice must not look at the residuals
// themselves, or the rules would add their risks.
VarianceRule best_rule(const Venue& venue, double freedom, double risk) {
  using Kind = VarianceRule::Kind;
  const VarianceRule envelope(Kind::kLimit, freedom, risk);
  if (freedom < kLeastFreedom) return envelope;
  const std::array rules{envelope, VarianceRule(Kind::kLikelihood, freedom, risk),
                         VarianceRule(Kind::kStudentOrLimit, freedom, risk)};
  return *std::ranges::min_element(rules, {}, [&](const VarianceRule& rule) {
    return rule(venue.expected_share, venue.most_share).plane;
  });
}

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

VarianceRule::VarianceRule(Kind kind, double freedom, double risk) : kind_(kind), freedom_(freedom) {
  switch (kind) {
    case Kind::kLimit:
      at_limit_ = Quantiles::of_gaussian(risk);
      break;
    case Kind::kLikelihood:
      at_limit_ = Quantiles::of_gaussian(risk / likelihood_cost(freedom, risk));
      student_.plane = freedom * std::expm1(at_limit_.plane / freedom);
      break;
    case Kind::kStudentOrLimit:
      at_limit_ = Quantiles::of_gaussian((1 - kStudentRiskShare) * risk);
      student_ = Quantiles::of_student(kStudentRiskShare * risk, freedom);
      break;
  }
}

Quantiles VarianceRule::operator()(double measured, double limit) const {
  const Quantiles most = at_limit_.times(limit);
  if (kind_ == Kind::kStudentOrLimit)
    return {std::min(measured * student_.line, most.line), std::min(measured * student_.plane, most.plane)};
  if (kind_ == Kind::kLimit || !(measured < limit && most.plane > 0)) return most;
  // The region is Fisher's while the variance that is likeliest on its edge stays under the limit.
  const double share = measured / limit;
  const double plane = share * (1 + student_.plane / freedom_) <= 1
                           ? share * student_.plane
                           : at_limit_.plane - freedom_ * (share - 1 - std::log(share));
  return most.times(plane / at_limit_.plane);
}

VenueQuantiles::VenueQuantiles(const Venue& venue, const MisfitHistory& history, int freedom, double risk)
    : venue_(venue),
      history_(history),
      freedom_(std::max(freedom, 0)),
      known_(Quantiles::of_gaussian(risk)),
      rule_(best_rule(venue, freedom_ + history.misfit.freedom, risk)) {}

Quantiles VenueQuantiles::at(double chi2) const {
  const Misfit& earlier = history_.misfit;
  const double now = chi2 / std::max(freedom_, 1.0);
  const double before = earlier.freedom > 0 ? earlier.chi2 / earlier.freedom : 0;
  // Earlier residuals add certainty, but cannot speak for a venue that has grown harsher.
  double measured = (chi2 + std::max(before, now / 2) * earlier.freedom) /
                    std::max(freedom_ + earlier.freedom, kLeastFreedom);
  double certain = 0;
  if (history_.epochs >= kLeastAveragedEpochs) {
    // Noise is new in every epoch and its variance is known, so only the rest of the mean residuals is
    // uncertain.
    const double noise = std::min(kLeastNoiseShare * history_.noise_share, kMostNoiseOfResiduals * before);
    const double more_noise = std::max(venue_.noise_share - history_.noise_share, 0.0);
    measured = std::max(std::max(before, now / kMostChanceGrowth - more_noise) - noise, 0.0);
    certain = noise + more_noise;
  }
  const Quantiles lasting = rule_(measured, std::max(venue_.most_share - certain, 0.0));
  const Quantiles least = known_.times(venue_.least_share);
  return {std::max(lasting.line + certain * known_.line, least.line),
          std::max(lasting.plane + certain * known_.plane, least.plane)};
}

double VenueQuantiles::share_at(double chi2) const {
  const Quantiles measured = at(chi2);
  return std::max(measured.line / known_.line, measured.plane / known_.plane);
}

}  // namespace canopy::integrity
