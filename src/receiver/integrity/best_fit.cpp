#include "integrity/best_fit.h"

#include "integrity/dense.h"

namespace canopy::integrity {
namespace {

// The expected variances count as this many residuals for the factor of all ranges, and that factor as this
// many for each kind's own.
constexpr double kPriorFreedom = 3;
constexpr double kCommonFreedom = 6;

Scatter::Kind sum_of(const Scatter::Kind& a, const Scatter::Kind& b, double weight) {
  return {a.deviations + weight * b.deviations, a.freedom + weight * b.freedom};
}

}  // namespace

BestFit best_fit(std::span<const Pseudorange> ranges, double time_limit_s, const VarianceFactors& factors,
                 const std::optional<Barometer>& barometer) {
  // Echoes that scatter the wide peaks also delay them all against the narrow ones.
  StateMatrix normal = prior_information(kSystemOffsetM2.expected * square(std::max(factors.wide, 1.0)));
  normal(kTime, kTime) += 1 / time_variance_ms2(time_limit_s);
  // Each range's gradient, its advance and its ionosphere's errors, and its weighted gradient.
  Eigen::Matrix<double, kStates + 4, Eigen::Dynamic> rows(kStates + 4, ranges.size());
  Eigen::Matrix<double, kStates, Eigen::Dynamic> weighted(kStates, ranges.size());
  for (Eigen::Index i = 0; const Pseudorange& range : ranges) {
    const State row = gradient(range);
    rows.col(i) << row, range.advance_m, range.ionosphere_errors_m;
    weighted.col(i++) = row * (1 / factors.variance_m2(range));
  }
  auto sums = product(weighted, rows.transpose());
  normal += sums.leftCols<kStates>();
  if (barometer) {
    normal(kUp, kUp) += 1 / square(barometer->sigma_m);
    sums(kUp, kStates) += barometer->up_m / square(barometer->sigma_m);
  }
  const StateMatrix covariance = inverse(normal);
  const Eigen::Matrix<double, kStates, 4> states = product(covariance, sums.rightCols<4>());
  return {states.col(0), covariance, product(states.rightCols<3>(), states.rightCols<3>().transpose())};
}

Scatter Scatter::plus(const Scatter& other, double weight) const {
  return {sum_of(wide, other.wide, weight), sum_of(pilots, other.pilots, weight)};
}

VarianceFactors Scatter::factors() const {
  const double common = (wide.deviations + pilots.deviations + kPriorFreedom) / (freedom() + kPriorFreedom);
  const auto factor = [&](const Scatter::Kind& kind) {
    return square((kind.deviations + kCommonFreedom * common) / (kind.freedom + kCommonFreedom));
  };
  return {factor(wide), factor(pilots)};
}

Scatter scatter_of(std::span<const Pseudorange> ranges, const BestFit& fit, const VarianceFactors& factors) {
  double mean_weight = 0;
  for (const Pseudorange& range : ranges)
    mean_weight += 1 / range.centred_m2() / static_cast<double>(ranges.size());
  Scatter scatter;
  for (const Pseudorange& range : ranges) {
    Scatter::Kind& kind = gnss::signal_of(range.system).has_pilot() ? scatter.pilots : scatter.wide;
    const double freedom = std::max(1 - fit.fitted_m2(range) / factors.variance_m2(range), 0.0);
    // A range counts as much as it does for the position.
    const double weight = 1 / (range.centred_m2() * mean_weight);
    // A far pilot may be a reflection, which counts for no more than the largest residual that a fit keeps.
    const double most = kExclusionSigmas * std::sqrt(factors.of(range));
    const double deviations = std::abs(fit.residual_m(range)) / std::sqrt(range.centred_m2());
    kind.deviations += weight * (range.far_out_m2 > 0 ? std::min(deviations, most) : deviations) *
                       std::sqrt(kPi / 2 * freedom);
    kind.freedom += weight * freedom;
  }
  return scatter;
}

}  // namespace canopy::integrity
