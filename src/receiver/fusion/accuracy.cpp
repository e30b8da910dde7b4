#include "fusion/accuracy.h"

namespace canopy::device {
namespace {

constexpr double kConfidenceRadiusM = 15;
constexpr double kTail95 = 0.05;
constexpr double kLine95Sigmas = 1.96;
// Lasting errors have long tails, so their residuals show a variance no better than this many Gaussian ones.
constexpr double kMostFreedom = 6;
// The variance of noise needs no residuals, and is as good as this many.
constexpr double kNoiseFreedom = 30;
// Without any residual, the expected variance is as good as this many.
constexpr double kLeastFreedom = 3;
// An outcome that is less likely changes no figure that is printed.
constexpr double kLeastChance = 1e-7;
constexpr int kAngles = 8;
constexpr int kMostNewtonSteps = 20;
constexpr double kTailTolerance = 1e-3;

// The distribution of a horizontal error. A Gaussian error is, along each angle of its whitened form, a
// Rayleigh variable, so the chance of passing a radius r is a sum of terms weight * exp(-r^2 / (2 variance)).
class RadialError {
 public:
  void add(const Mat2& covariance_m2, double weight) {
    if (weight < kLeastChance) return;
    const double major = integrity::major_variance(covariance_m2);
    const double minor = covariance_m2.trace() - major;
    for (int i = 0; i < kAngles; ++i) {
      const double along = square(std::cos((i + 0.5) * kPi / 2 / kAngles));
      terms_.push_back({weight / kAngles, 1 / (2 * (major * along + minor * (1 - along)))});
    }
  }

  double within(double radius_m) const { return 1 - tail(square(radius_m)).first; }

  // The logarithm of the tail is convex in r^2, so Newton's method approaches the root from below.
  double passed_with(double chance) const {
    double r2 = 0;
    for (int step = 0; step < kMostNewtonSteps; ++step) {
      const auto [value, slope] = tail(r2);
      if (value < (1 + kTailTolerance) * chance) break;
      r2 += std::log(value / chance) * value / slope;
    }
    return std::sqrt(r2);
  }

 private:
  struct Term {
    double weight;
    double rate;  // for each square metre
  };

  // The chance of passing r, and how fast it falls with r^2.
  std::pair<double, double> tail(double r2) const {
    double value = 0;
    double slope = 0;
    for (const Term& term : terms_) {
      const double part = term.weight * std::exp(-term.rate * r2);
      value += part;
      slope += part * term.rate;
    }
    return {value, slope};
  }

  std::vector<Term> terms_;
};

// A pilot counts only while its peak lies near the middle of its taps, and the taps follow the last fix.
// Where echoes scatter the peaks that far, those that count therefore lean towards that fix's error. A
// Gaussian that is cut off at z deviations keeps 1 - 2 z phi(z) / (2 Phi(z) - 1) of its variance, and its
// mean follows that share of a shift.
double information_kept(const integrity::Pseudorange& range, const integrity::VarianceFactors& factors) {
  if (!gnss::signal_of(range.system).has_pilot()) return 1;
  const double z = integrity::kFarOutM / std::sqrt(range.centred_m2() * factors.pilots);
  return 1 - z * std::sqrt(2 / kPi) * std::exp(-square(z) / 2) / std::erf(z / std::numbers::sqrt2);
}

}  // namespace

// By Bayes's rule. A range that the others check well leaves no room for a reflection, and one that they
// cannot check keeps its prior.
HiddenReflection hidden_reflection(std::span<const integrity::Pseudorange> ranges,
                                   const integrity::BestFit& fit, const integrity::VarianceFactors& factors) {
  // The odds for each range under an open sky. Fewer satellites mean walls, and there a high confidence would
  // rest on this prior alone. So it triples with each satellite under nine, and is about even at six.
  constexpr double kOpenSkyOdds = 0.02;
  constexpr std::ptrdiff_t kOpenSkyRanges = 9;
  constexpr double kGrowth = 3;
  constexpr std::array kExcessesM{20.0, 30.0, 45.0, 70.0, 100.0, 150.0};
  constexpr double kMostLogRatio = 50;
  constexpr double kMostSigmas = 4;
  // Beside each peak that only just shows, another is too faint to read, and is behind no wall.
  const auto faint = std::ranges::count_if(ranges, [](const integrity::Pseudorange& range) {
    return range.deflection < integrity::kSureDeflection;
  });
  const auto blocked = std::max<std::ptrdiff_t>(kOpenSkyRanges - std::ssize(ranges) - faint, 0);
  const double prior = kOpenSkyOdds * std::pow(kGrowth, blocked) / kExcessesM.size();
  double odds = 0;
  double odds_beyond = 0;
  Mat2 sum_m2 = Mat2::Zero();
  for (const integrity::Pseudorange& range : ranges) {
    const double variance_m2 = factors.variance_m2(range);
    const integrity::State row = integrity::gradient(range);
    const integrity::State gain = fit.covariance * row / variance_m2;
    const double shown = 1 - gain.dot(row);
    const double late_m = -fit.residual_m(range);
    const Vec2 way = gain.head<2>().normalized();
    const double sigma_m = std::sqrt(way.dot(fit.covariance.topLeftCorner<2, 2>() * way));
    for (const double excess_m : kExcessesM) {
      const double log_ratio = excess_m * (late_m - shown * excess_m / 2) / variance_m2;
      if (log_ratio < -kMostLogRatio) continue;
      const double each = prior * std::exp(std::min(log_ratio, kMostLogRatio));
      odds += each;
      const double short_m = kConfidenceRadiusM - excess_m * gain.head<2>().norm();
      if (short_m < kMostSigmas * sigma_m)
        odds_beyond += each * std::erfc(short_m / sigma_m / std::numbers::sqrt2) / 2;
      sum_m2 += each * square(excess_m) * gain.head<2>() * gain.head<2>().transpose();
    }
  }
  return odds > 0 ? HiddenReflection{odds / (1 + odds), sum_m2 / odds, odds_beyond / odds}
                  : HiddenReflection{};
}

ErrorModel error_model(const Solution& solution, const integrity::Scatter& earlier, const Mat2& geometry_m2) {
  const integrity::Scatter all = solution.scatter.plus(earlier);
  const integrity::VarianceFactors factors = all.factors();
  // The solution's covariance is that of this epoch's factors alone. Each range's part in it is scaled to the
  // variance that the earlier residuals make likely, and to the envelope's.
  double stated = 0;
  double likely = 0;
  double most = 0;
  double noise = 0;
  double cut_spread = 0;
  double cut_response = 0;
  for (const integrity::Pseudorange& range : solution.ranges) {
    const double weight = 1 / solution.factors.variance_m2(range);
    stated += weight;
    noise += square(weight) * range.noise_m2;
    likely += square(weight) * factors.variance_m2(range);
    const double kept = information_kept(range, factors);
    cut_spread += square(weight) * factors.variance_m2(range) * kept;
    cut_response += weight * kept;
    most += square(weight) * range.overbound_m2();
  }
  const Mat3 ranges_m2 = solution.expected_m2 - solution.unseen_m2;
  // The sandwich variance of a fit whose ranges are cut off: their spread over the square of their response.
  const double scale = cut_spread * stated / square(cut_response);
  ErrorModel model{scale * ranges_m2, std::min(all.freedom() + kLeastFreedom, kMostFreedom), most / likely,
                   geometry_m2, solution.reflection};
  model.freedom += kNoiseFreedom * square(std::min(noise / likely, 1.0));
  // The barometer's part in the height does not scale with the residuals.
  const double up_m2 = ranges_m2(2, 2);
  model.signal_m2(2, 2) =
      up_m2 * std::lerp(1.0, scale, std::min(up_m2 / square(solution.signal_up_sigma_m), 1.0));
  model.signal_m2 += solution.unseen_m2;
  return model;
}

Accuracy expected_accuracy(std::span<const Outcome> outcomes) {
  RadialError error;
  // A reflection shifts a position, so less of it lies near the truth than of a Gaussian of that size.
  RadialError reflected;
  double shifted_beyond = 0;
  for (const auto& [chance, model] : outcomes) {
    // The logarithm of a variance that was estimated on n degrees of freedom has a deviation of sqrt(2 / n),
    // and the true one is higher by 1 / n on average.
    const double spread = std::sqrt(2 / model.freedom);
    for (const double scale :
         {std::exp(square(spread) / 2 - spread), std::exp(square(spread) / 2 + spread)}) {
      const Mat2 signal_m2 = std::min(scale, model.most_scale) * model.signal_m2.topLeftCorner<2, 2>();
      const Mat2 usual_m2 = signal_m2 + scale * model.geometry_m2;
      error.add(usual_m2, chance / 2 * (1 - model.reflection.chance));
      error.add(usual_m2 + model.reflection.error_m2, chance / 2 * model.reflection.chance);
      reflected.add(usual_m2 + model.reflection.error_m2, chance / 2 * model.reflection.chance);
    }
    shifted_beyond += chance * model.reflection.chance * model.reflection.beyond;
  }
  const ErrorModel& likeliest = std::ranges::max_element(outcomes, {}, &Outcome::chance)->model;
  Vec3 variances_m2 = likeliest.signal_m2.diagonal();
  variances_m2.head<2>() += likeliest.geometry_m2.diagonal();
  const double more_beyond = std::max(shifted_beyond - (1 - reflected.within(kConfidenceRadiusM)), 0.0);
  return {std::max(error.within(kConfidenceRadiusM) - more_beyond, 0.0), variances_m2.cwiseSqrt(),
          error.passed_with(kTail95), kLine95Sigmas * std::sqrt(variances_m2.z())};
}

Accuracy expected_accuracy(const ErrorModel& model) {
  return expected_accuracy(std::array{Outcome{1, model}});
}

// The truth lies about the signal's own height. Away from that, nearly all of the tail is on one side.
double height95_by_signal_m(const Solution& solution, double geometry_m2, std::optional<double> up_m) {
  constexpr double kOneSided95Sigmas = 1.645;
  const double sigma_m = std::sqrt(square(solution.signal_up_sigma_m) + geometry_m2);
  const double apart_m = std::abs(up_m.value_or(solution.position_m.z()) - solution.signal_up_m);
  return std::max(kLine95Sigmas * sigma_m, apart_m + kOneSided95Sigmas * sigma_m);
}

Bounds bound_error(const Solution& solution) {
  integrity::SeparationInput question{
      solution.position_m, solution.time_limit_s, solution.wrong_satellites, {}};
  question.earlier.storm = solution.storm;
  const integrity::ProtectionLevels levels = integrity::separate(solution.ranges, question).levels;
  return {levels.horizontal.metres, levels.vertical.metres, solution.expected_m2.diagonal().cwiseSqrt(),
          expected_accuracy(error_model(solution, {}, Mat2::Zero()))};
}

}  // namespace canopy::device
