#include "fusion/sky_error.h"

#include <Eigen/LU>

#include "fusion/joint.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/math/planar.h"

namespace canopy::device {
namespace {

using relative_nav::kSigmas;

// A slice with a lower level may be of a hidden satellite, and one epoch's power cannot tell.
constexpr double kClearSigmas = 3;
// Such slices count only if their powers together stand this far above the noise.
constexpr double kFaintGroupSigmas = 4;
// A slice keeps its whole weight while fading, by this factor, and one deviation of noise explain its power.
constexpr double kFadingRatio = 1.5;
// A range that lies this many deviations from the others is a reflection, and is no measure of the echoes.
constexpr double kReflectionSigmas = 4;
// A grid is aimed at its sender's last height, which may come from assistance and be 340 m off.
constexpr double kHeightSigmaM = 340 / kSigmas;
// What the radio's delays and the excess paths of a mild venue leave on each range.
constexpr double kLeastScatterM2 = 3 * 3;
constexpr std::size_t kHorizontalStates = 3;  // east, north and clock

// A slice without power has no slope, and so seems to confirm the place at which it is aimed.
bool faint_slices_have_power(std::span<const SkyRange> ranges) {
  double sum = 0;
  double variance = 0;
  for (const SkyRange& range : ranges) {
    if (range.level_sigmas >= kClearSigmas) continue;
    sum += range.level_sigmas * range.power_sigmas;
    variance += square(range.level_sigmas);
  }
  return sum > kFaintGroupSigmas * std::sqrt(variance);
}

}  // namespace

double SkyFit::Solution::redundancy(const Row& row, double weight) const {
  return std::max(1 - weight * row.gradient.dot(covariance * row.gradient), 1e-9);
}

double SkyFit::Solution::sigma_m() const {
  return std::sqrt(relative_nav::major_variance(covariance.topLeftCorner<2, 2>()));
}

double SkyFit::Solution::separation_sigma_m() const { return state.head<2>().norm() / kSigmas; }

SkyFit::Solution SkyFit::Solution::without(const Row& row, double weight) const {
  const Vec4 response = covariance * row.gradient;
  const double gain = weight / redundancy(row, weight);
  return {state - gain * residual_m(row) * response, covariance + gain * response * response.transpose()};
}

SkyFit::SkyFit(std::span<const SkyRange> ranges, const integrity::VenueLimits& limits) : limits_(limits) {
  const bool counts_faint = faint_slices_have_power(ranges);
  rows_.reserve(ranges.size());
  for (const SkyRange& range : ranges) {
    const double share = std::min((kFadingRatio * range.power_sigmas + 1) / range.level_sigmas, 1.0);
    if (share > 0 && (counts_faint || range.level_sigmas >= kClearSigmas)) {
      const Vec3& way = range.direction;
      rows_.push_back({{way.x(), way.y(), way.z(), 1}, range.residual_m, range.noise_m2, square(share)});
    }
  }
  exclude_outliers();
  measure_scatter();
}

SkyFit::Solution SkyFit::solve(std::span<const Row> rows, double scatter_m2) {
  Mat4 normal = Vec4(1e-9, 1e-9, 1 / square(kHeightSigmaM), 1e-9).asDiagonal();
  Vec4 right = Vec4::Zero();
  for (const Row& row : rows) {
    const Vec4 weighted = row.weight(scatter_m2) * row.gradient;
    normal += weighted * row.gradient.transpose();
    right += weighted * row.residual_m;
  }
  const Mat4 covariance = normal.inverse();
  return {covariance * right, covariance};
}

void SkyFit::exclude_outliers() {
  for (int excluded = 0; excluded < limits_.wrong_satellites && rows_.size() > kHorizontalStates;
       ++excluded) {
    const Solution solution = solve(rows_, kTypicalScatterM2);
    auto worst = rows_.end();
    double worst_sigmas2 = square(kReflectionSigmas);
    for (auto row = rows_.begin(); row != rows_.end(); ++row) {
      const double weight = row->weight(kTypicalScatterM2);
      const double sigmas2 = weight * square(solution.residual_m(*row)) / solution.redundancy(*row, weight);
      if (sigmas2 > worst_sigmas2) std::tie(worst, worst_sigmas2) = std::pair(row, sigmas2);
    }
    if (worst == rows_.end()) return;
    rows_.erase(worst);
  }
}

// Each squared residual, less its noise, is an estimate whose variance goes with its inverse squared weight.
void SkyFit::measure_scatter() {
  if (rows_.size() <= kHorizontalStates) return;
  const Solution solution = solve(rows_, kTypicalScatterM2);
  double excess = 0;
  double weights = 0;
  double squared_weights = 0;
  for (const Row& row : rows_) {
    const double weight = row.weight(kTypicalScatterM2);
    const double redundancy = solution.redundancy(row, weight);
    excess += square(weight) * (square(solution.residual_m(row)) - redundancy * row.noise_m2);
    weights += weight * redundancy;
    squared_weights += square(weight) * redundancy;
  }
  scatter_m2_ = excess / squared_weights;
  freedom_ = square(weights) / squared_weights;
}

// The horizontal covariance that comes from the ranges' noise, or from an error of one metre on each.
Mat2 SkyFit::propagate(std::span<const Row> rows, const Solution& solution, double scatter_m2,
                       bool of_noise) {
  Mat2 sum = Mat2::Zero();
  for (const Row& row : rows) {
    const Vec2 gain = row.weight(scatter_m2) * solution.covariance.topRows<2>() * row.gradient;
    sum += (of_noise ? row.noise_m2 : 1) * gain * gain.transpose();
  }
  return sum;
}

std::optional<relative_nav::SkyError> SkyFit::error(double usual_scatter_m2) const {
  if (rows_.size() < kHorizontalStates + limits_.wrong_satellites) return std::nullopt;
  // The sender may stand in a harsher venue than most. A few residuals can be small by chance, so the
  // envelope's worst scatter gives way to them only as their number grows.
  const double worst_m2 = square(limits_.echo_scatter_m);
  const double scatter_m2 =
      std::clamp(std::max(scatter_m2_, usual_scatter_m2) + worst_m2 * std::exp(-freedom_ / 2),
                 kLeastScatterM2, worst_m2);
  Solution solution = solve(rows_, scatter_m2);
  const double dilution = std::sqrt(propagate(rows_, solution, scatter_m2, false).trace() / 2);

  // Solution separation: the satellites whose absence gives the widest level are left out, one by one.
  std::vector<Row> rest = rows_;
  for (int wrong = 0; wrong < limits_.wrong_satellites; ++wrong) {
    const auto without = [&](const Row& row) { return solution.without(row, row.weight(scatter_m2)); };
    auto worst = rest.begin();
    double worst_m = 0;
    for (auto row = rest.begin(); row != rest.end(); ++row) {
      const Solution subset = without(*row);
      if (const double sigma_m = subset.sigma_m() + subset.separation_sigma_m(); sigma_m > worst_m)
        std::tie(worst, worst_m) = std::pair(row, sigma_m);
    }
    solution = without(*worst);
    rest.erase(worst);
  }
  const Mat2 lasting_m2 =
      solution.covariance.topLeftCorner<2, 2>() - propagate(rest, solution, scatter_m2, true);
  const relative_nav::SkyError error{
      .overbound_m = solution.sigma_m() + solution.separation_sigma_m(),
      .lasting_m = std::sqrt(relative_nav::major_variance(lasting_m2)) + solution.separation_sigma_m(),
      .venue_m = limits_.shared_excess_m * dilution};
  return std::isfinite(error.overbound_m + error.lasting_m + error.venue_m) ? std::optional(error)
                                                                            : std::nullopt;
}

}  // namespace canopy::device
