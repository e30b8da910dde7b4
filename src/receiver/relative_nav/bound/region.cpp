#include "relative_nav/bound/region.h"

namespace canopy::relative_nav {
namespace {

// On its short side a range errs by Gaussian noise and by the lack of the usual excess. The variance that
// fits the ranges covers that, with this margin for its own error.
constexpr double kLightOverbound = 1.2;
// A term is added to the signal's errors in variance, where its offset counts for more and its deviation for
// less. It covers the region beside deviations up to this, which alone make a bound of 75 m.
constexpr double kSignalSigmaM = 13;

double level_beside_signal_m(const Term& term) { return (term + Term{0, square(kSignalSigmaM)}).level_m(); }

}  // namespace

Region::Region(const Vec2& centre_m, const Mat2& covariance_m2, const Mat2& least_m2) {
  const double major_rad = std::atan2(2 * covariance_m2(0, 1), covariance_m2(0, 0) - covariance_m2(1, 1)) / 2;
  const ByDirection angles = major_rad + ByDirection::LinSpaced(0, 2 * kPi * (kDirections - 1) / kDirections);
  cosines_ = angles.cos();
  sines_ = angles.sin();
  offsets_m_ = along(centre_m);
  variances_m2_ = variances_of(covariance_m2).max(variances_of(least_m2));
}

Region::ByDirection Region::variances_of(const Mat2& covariance_m2) const {
  return (cosines_ * along(covariance_m2.col(0)) + sines_ * along(covariance_m2.col(1))).max(1e-9);
}

// An excess moves the solution along its range's gain, and leaves the truth on the other side. Only that side
// needs the heavy tail that the adjustment has given every range.
void Region::shorten_light_tails(const Adjustment& adjustment, std::span<const Vec2> gains,
                                 const Adjustment::Response& response) {
  ByDirection light_m2 = ByDirection::Zero();
  for (std::size_t i = 0; i < gains.size(); ++i) {
    if (adjustment.uses(i)) light_m2 += adjustment.variance_m2(i) * along(gains[i]).max(0).square();
  }
  const ByDirection light_share = (light_m2 / variances_of(response.covariance_m2)).min(1);
  variances_m2_ *= 1 - (1 - kLightOverbound / kRangeOverbound) * light_share;
}

// Where the truth lies further the smaller the bias is, it lies furthest with no bias at all.
void Region::exclude_negative_bias(double bias_m, double variance_m2, const Vec2& covariance_m2,
                                   const Adjustment::Response& response) {
  const ByDirection shared_m2 = along(covariance_m2);
  const ByDirection explained =
      (shared_m2.square() / variance_m2 / variances_of(response.covariance_m2)).min(1);
  for (int i = 0; i < kDirections; ++i) {
    // The share that the bias leaves may be all of the heavy kind.
    const double left = std::min(1.0, (1 - explained[i]) * kRangeOverbound / kLightOverbound);
    const Term unbiased{offsets_m_[i] - bias_m * shared_m2[i] / variance_m2, left * variances_m2_[i]};
    if (shared_m2[i] >= 0 || unbiased.level_m() >= Term{offsets_m_[i], variances_m2_[i]}.level_m()) continue;
    offsets_m_[i] = unbiased.offset_m;
    variances_m2_[i] = unbiased.variance_m2;
  }
}

Term Region::cover(std::span<const Region* const> regions, std::span<const Swing> swings) {
  double alone_m = 0;
  double beside_m = 0;
  for (const Region* region : regions) {
    for (const auto& [across, turn] : swings) {
      const ByDirection part = region->along(across).abs();
      const ByDirection offsets_m = region->offsets_m_ + turn.offset_m * part;
      const ByDirection variances_m2 = region->variances_m2_ + turn.variance_m2 * part.square();
      if (!(offsets_m + variances_m2).allFinite()) return {kUnknownReachM, 0};
      alone_m = std::max(alone_m, (offsets_m + kSigmas * variances_m2.sqrt()).maxCoeff());
      beside_m = std::max(beside_m,
                          (offsets_m + kSigmas * (variances_m2 + square(kSignalSigmaM)).sqrt()).maxCoeff());
    }
  }
  // The furthest point may lie between two directions.
  alone_m /= std::cos(kPi / kDirections);
  const Term without_offset{0, square(alone_m / kSigmas)};
  if (level_beside_signal_m(without_offset) >= beside_m) return without_offset;
  // Otherwise, the term that has both levels.
  const double gap_m = beside_m - alone_m;
  const double spread_m = std::max(0.0, (square(kSigmas * kSignalSigmaM) - square(gap_m)) / (2 * gap_m));
  return {alone_m - spread_m, square(spread_m / kSigmas)};
}

}  // namespace canopy::relative_nav
