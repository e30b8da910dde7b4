#include "correlation/carrier_paths.h"

namespace canopy::device {
namespace {

// The error of a reference's frequency, as the scale of Student's distribution with 4 degrees of freedom.
constexpr float kReferenceHz = 2.5;
// The deviation of the ramp that flicker and the error of the reference's own ramp give a window.
constexpr float kRampSigmaHzS = 2.2F;
// Half a step costs 3% of the power.
constexpr float kRampStepHzS = 2;

constexpr Fading fading_of(int course) { return static_cast<Fading>(std::max(course - (kRamps - 1), 0)); }
constexpr int kLevelRamp = kRamps / 2;
constexpr int ramp_of(int course) { return course < kRamps ? course : kLevelRamp; }
constexpr float hz_s_of(int ramp) { return static_cast<float>(ramp - kLevelRamp) * kRampStepHzS; }

Row frequencies_hz() { return Row::LinSpaced(0, (kLags - 1) * kStepHz); }

}  // namespace

Series product_of(const Phasors& a, const Phasors& b) {
  Series series;
  for (int k = 0; k < kMostBlocks; ++k)
    series.set(k, a.re[k] * b.re[k] - a.im[k] * b.im[k], a.re[k] * b.im[k] + a.im[k] * b.re[k]);
  return series;
}

Phasors without_ramp(float ramp_hz_s, float middle) {
  constexpr float kNegligibleHzS = 0.1F;
  if (std::abs(ramp_hz_s) < kNegligibleHzS) return {ByBlock::Ones()};
  const ByBlock rad = (ByBlock::LinSpaced(0, kMostBlocks - 1) - middle).square() *
                      static_cast<float>(-kPi * ramp_hz_s * square(gnss::kBitS));
  return {rad.cos(), rad.sin()};
}

Expectation::Expectation(float its_level, int blocks) : level(its_level) {
  for (int f = 0; f < kFadings; ++f) filters[f] = Filter(static_cast<Fading>(f), level, blocks);
}

PathTable path_prior(const FadingOdds& fadings) {
  static const PathTable within_fading = [] {
    Row frequencies = (1 + (frequencies_hz() / (2 * kReferenceHz)).square()).pow(-2.5F);
    frequencies[0] /= 2;  // both halves have it
    PathTable odds = frequencies.replicate<2, kCourses>() / (2 * frequencies.sum());
    for (int r = 0; r < kRamps; ++r)
      odds.col(r) *= std::exp(-hz_s_of(r) * hz_s_of(r) / (2 * kRampSigmaHzS * kRampSigmaHzS));
    odds.leftCols<kRamps>() /= odds.leftCols<kRamps>().sum();
    return PathTable(odds.log());
  }();
  PathTable prior = within_fading;
  for (int course = 0; course < kCourses; ++course) prior.col(course) += std::log(fadings[fading_of(course)]);
  return prior;
}

PathSearch::PathSearch(float middle, bool tries_ramps) : tries_ramps_(tries_ramps) {
  for (int r = 0; r < kRamps; ++r) unramps_[r] = without_ramp(tries_ramps ? hz_s_of(r) : 0, middle);
}

PathTable PathSearch::log_likelihoods(const Phasors& prompts, int count, float fill,
                                      const Expectation& expected) const {
  const auto products = [&](int ramp) {
    return autocorrelate(product_of(prompts, unramps_[ramp]), 0, count);
  };
  const ComplexRow level = products(kLevelRamp);
  PathTable logs;
  for (int course = 0; course < kCourses; ++course) {
    const int ramp = ramp_of(course);
    if (ramp != kLevelRamp && !tries_ramps_) continue;
    const Filter& filter = expected.filters[fading_of(course)];
    const ComplexRow sums = ramp == kLevelRamp ? level : products(ramp);
    const ComplexRow parts = transform({2 * filter.lags * sums.re, 2 * filter.lags * sums.im});
    // The lag of zero has been counted twice.
    const float constant = filter.lags[0] * sums.re[0] + fill * filter.log_volume;
    logs.col(course).head<kLags>() = parts.re + parts.im - constant;
    logs.col(course).tail<kLags>() = parts.re - parts.im - constant;
  }
  for (int r = 0; r < kRamps && !tries_ramps_; ++r) logs.col(r) = logs.col(kLevelRamp);
  return logs;
}

PathBelief::PathBelief(PathTable logs) {
  Eigen::Index best = 0;
  const float highest = logs.colwise().maxCoeff().maxCoeff(&best);
  const float* const column = logs.col(best).data();
  likeliest_ = std::find(column, column + logs.rows() - 1, highest) - logs.data();
  PathTable& odds = logs;
  exponentiate({odds.data(), PathTable::SizeAtCompileTime}, highest);
  std::array<ComplexRow, kFadings> folded;
  folded.fill({Row::Zero(), Row::Zero()});
  for (int course = 0; course < kCourses; ++course) {
    const auto above = odds.col(course).head<kLags>();
    const auto below = odds.col(course).tail<kLags>();
    const Row both = above + below;
    folded[fading_of(course)].re += both;
    folded[fading_of(course)].im += above - below;
    fadings_[fading_of(course)] += both.sum();
    ramp_hz_s_ += both.sum() * hz_s_of(ramp_of(course));
  }
  const float total = fadings_.sum();
  log_evidence_ = highest + std::log(total);
  fadings_ /= total;
  ramp_hz_s_ /= total;
  for (int f = 0; f < kFadings; ++f) {
    turns_[f] = transform({folded[f].re * (1 / total), folded[f].im * (1 / total)});
    offset_hz_ += (folded[f].im * frequencies_hz()).sum() / total;
  }
}

template <typename Lags>
ComplexRow PathBelief::mean_of(const Lags& lags_of) const {
  ComplexRow mean{Row::Zero(), Row::Zero()};
  for (int f = 0; f < kFadings; ++f) {
    const Row& lags = lags_of(static_cast<Fading>(f));
    mean.re += turns_[f].re * lags;
    mean.im += turns_[f].im * lags;
  }
  return mean;
}

ComplexRow PathBelief::correlation() const { return mean_of(correlation_of); }

ComplexRow PathBelief::filter(const Expectation& expected) const {
  return mean_of([&](Fading fading) -> const Row& { return expected.filters[fading].lags; });
}

}  // namespace canopy::device
