#include "fusion/scatter.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// The meter is weighed for this scatter, which is that of a harsh building.
constexpr double kDesignScatterM2 = 2 * kTypicalScatterM2;
constexpr double kLeastScatterM2 = 2 * 2;
// Squares of heavy-tailed errors vary more than a Gaussian's, whose factor would be 2.
constexpr double kSquaresVariance = 3;
// The overbound lies this many standard errors above the estimate.
constexpr double kLeastErrors = 1;
constexpr double kMostErrors = 3;
// A venue that is beyond the envelope has this much more than its expected scatter allowed for.
constexpr double kBeyondEnvelope = 1.3;
// One satellite's scatter passes the usual one by this many standard errors before it counts.
constexpr double kSureErrors = 2.5;
// A path that is longer by e for a share a of the devices moves the peak by a e, and scatters the devices by
// e sqrt(a (1 - a)). Unless most have it, the error is thus within the scatter, which counts as two
// deviations.
constexpr double kSplitVarianceShare = 0.25;

}  // namespace

void ScatterMeter::add(const Probe& probe, const ShiftedSlice& slice, double leverage) {
  const double kept = 1 - leverage;
  const double typical_gain = square(2 * slice.shape->sharpness() * slice.level);
  const double weight = kept * typical_gain / square(probe.noise_variance + typical_gain * kDesignScatterM2);
  excess_ += weight * (square(probe.slope) - kept * probe.noise_variance);
  noise_ += weight * kept * probe.noise_variance;
  gain_ += weight * kept * probe.scatter_gain;
  excess_variance_ += kSquaresVariance *
                      square(weight * kept * (probe.noise_variance + probe.scatter_gain * kDesignScatterM2));
}

void ScatterMeter::add(const ScatterMeter& other) {
  excess_ += other.excess_;
  noise_ += other.noise_;
  gain_ += other.gain_;
  excess_variance_ += other.excess_variance_;
}

std::optional<double> ScatterMeter::measured_m2() const {
  return gain_ > 0 ? std::optional(excess_ / gain_) : std::nullopt;
}

// The standard error of the measure, if this is the true scatter.
double ScatterMeter::sigma_m2(double scatter_m2) const {
  return std::sqrt(excess_variance_) / gain_ * std::max(1.0, scatter_m2 / kDesignScatterM2);
}

Variance ScatterMeter::result(double worst_m2) const {
  const std::optional<double> measured = measured_m2();
  if (!measured) return {kTypicalScatterM2, worst_m2};
  const double trust = square(kTypicalScatterM2) / (square(kTypicalScatterM2) + square(sigma_m2(0)));
  const double expected = std::max(std::lerp(kTypicalScatterM2, *measured, trust), kLeastScatterM2);
  // If an estimate of a variance errs by a share r, an error passes K estimated deviations as often as it
  // would pass K true ones once the estimate is raised by K^2 r / 4 standard errors.
  const double scatter = std::max(*measured, 0.0);
  const double share = sigma_m2(scatter) / (noise_ / gain_ + scatter);
  const double errors = std::clamp(-std::log(integrity::kLastingRisk) / 2 * share, kLeastErrors, kMostErrors);
  const double most = std::max(worst_m2, kBeyondEnvelope * expected);
  return {expected, std::clamp(scatter + errors * sigma_m2(scatter), expected, most)};
}

double ScatterMeter::beyond_m2(double usual_m2) const {
  const std::optional<double> measured = measured_m2();
  return measured ? std::max(*measured - usual_m2 - kSureErrors * sigma_m2(usual_m2), 0.0) : 0;
}

std::vector<double> split_variances_m2(std::span<const ScatterMeter> satellites) {
  std::vector<double> measured_m2;
  for (const ScatterMeter& meter : satellites) {
    if (const std::optional<double> measured = meter.measured_m2()) measured_m2.push_back(*measured);
  }
  const double usual_m2 = std::max(median(measured_m2), 0.0);
  std::vector<double> variances_m2;
  variances_m2.reserve(satellites.size());
  for (const ScatterMeter& meter : satellites)
    variances_m2.push_back(kSplitVarianceShare * meter.beyond_m2(usual_m2));
  return variances_m2;
}

}  // namespace canopy::device
