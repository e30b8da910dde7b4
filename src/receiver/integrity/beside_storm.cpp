#include "integrity/beside_storm.h"

#include "base/work.h"
#include "integrity/storm_search.h"
#include "integrity/subsets.h"

namespace canopy::integrity {
namespace {

using Eigen::Index;
using Eigen::MatrixXd;
using Rows = Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using Moves = Eigen::Matrix<double, 2, Eigen::Dynamic, Eigen::RowMajor>;  // east and north

// The covariance of each own range with each of the peers', if both have the same excess paths and systems'
// offsets. The own noise and echoes are in no peer's grid.
MatrixXd shared_m2(std::span<const Pseudorange> own, std::span<const Pseudorange> peers,
                   double time_limit_s) {
  MatrixXd covariance = time_errors_m(own, time_limit_s) * time_errors_m(peers, time_limit_s).transpose();
  for (Index r = 0; const Pseudorange& range : own) {
    const auto same = std::ranges::find(peers, range.direction, &Pseudorange::direction);
    if (same != peers.end()) {
      covariance(r, same - peers.begin()) +=
          same->shared_m2.overbound + std::min(range.ambiguity_m2, same->ambiguity_m2);
    }
    ++r;
  }
  return covariance;
}

// Each term of a CorrectedSolution is the move of the own solution by some pattern over its ranges. These are
// the patterns' first columns. The gains follow, and then the covariances with the peers' residuals.
constexpr Index kGradients = 0;
constexpr Index kWithPlane = 3;  // the covariances with the plane's error
constexpr Index kGains = 6;

Rows patterns_of(const PooledStorm& storm, std::span<const Pseudorange> own, double time_limit_s,
                 Index padded) {
  const MatrixXd shared = shared_m2(own, storm.ranges, time_limit_s);
  Rows patterns = Rows::Zero(std::ssize(own), kGains + 2 * padded);
  patterns.middleCols<3>(kGradients) = plane_gradients(own);
  patterns.middleCols<3>(kWithPlane) = -shared * storm.gains.transpose();
  patterns.middleCols(kGains, shared.cols()) = patterns.middleCols<3>(kGradients) * storm.gains;
  patterns.middleCols(kGains + padded, shared.cols()) = shared * storm.residuals.normal;
  return patterns;
}

// Visits each own subset that lacks `wrong` ranges, with its moves by the patterns, while `visit` returns
// true.
template <typename Visit>
bool all_subsets(const Downdates& fit, std::span<const Pseudorange> own, Rows patterns, int wrong,
                 const Visit& visit) {
  const Index count = std::ssize(own);
  for (Index r = 0; const Pseudorange& range : own) patterns.row(r++) /= range.fit_m2();
  const Eigen::Matrix2Xd gains = fit.terms().topLeftCorner(count, 2).transpose();
  const MatrixXd covariance =
      fit.misfit_covariance().topLeftCorner(count, count).selfadjointView<Eigen::Upper>();
  const Moves whole = gains * patterns;
  const Rows misfits = covariance * patterns;
  Moves single = whole;
  Moves pair = whole;
  for (Index i = 0; i < count; ++i) {
    const double weight = 1 / std::max(covariance(i, i), Downdates::kUncheckedM2);
    for (const int axis : {0, 1})
      single.row(axis) = whole.row(axis) - gains(axis, i) * weight * misfits.row(i);
    const Subset subset = fit.without(i);
    if (wrong == 1 && !visit(subset, single)) return false;
    for (Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = covariance(j, i) * weight;
      const Vec2 step = (gains.col(j) - link * gains.col(i)) /
                        std::max(covariance(j, j) - link * covariance(j, i), Downdates::kUncheckedM2);
      for (const int axis : {0, 1})
        pair.row(axis) = single.row(axis) - step[axis] * (misfits.row(j) - link * misfits.row(i));
      if (!visit(fit.without(subset, i, j), pair)) return false;
    }
  }
  return true;
}

std::array<float, 3> elements_of(const Mat2& m2) {
  return {static_cast<float>(m2(0, 0)), static_cast<float>(m2(1, 1)), static_cast<float>(m2(0, 1))};
}

}  // namespace

double level_beside_storm(const PooledStorm& storm, std::span<const Pseudorange> own,
                          const SeparationInput& question, double to_beat_m) {
  const int wrong = question.wrong_satellites;
  if (std::ssize(own) < kTime + wrong) return kUnbounded;
  work::count_us(0.3, wrong > 1 ? own.size() * own.size() : 100);
  Venue venue = venue_of(own, {});
  std::vector<Pseudorange> bent(own.begin(), own.end());
  add_bend(bent, storm.bend_m_deg, venue.expected_share);
  // The residuals still hold the storm, which can only make the venue look harsher.
  const Downdates fit(bent, NormalEquations(bent, question.time_limit_s));
  const Subset best = fit.best_without(wrong);
  venue = venue_of(own, {best.chi2, static_cast<double>(best.freedom)});
  const VenueQuantiles quantiles(venue, question.earlier, best.freedom, storm.risk);

  const StormSubsets subsets(storm);
  const Index padded = subsets.links.rows();
  Eigen::Matrix<float, 2, Eigen::Dynamic, Eigen::RowMajor> terms(2, 2 * padded);
  CorrectedSolution solution{.gains = {&terms(0, 0), &terms(1, 0)},
                             .shared = {&terms(0, padded), &terms(1, padded)}};
  double level_m = 0;
  const auto cover = [&](const Subset& subset, const Moves& moves) {
    const Eigen::Matrix<double, 2, 3> shifts_m = moves.middleCols<3>(kGradients);
    const Vec2 from_fix_m = (subset.position_m - question.fix_m).head<2>() - shifts_m * storm.plane;
    const Mat2 cross_m2 = moves.middleCols<3>(kWithPlane) * shifts_m.transpose();
    solution.from_fix_m = {static_cast<float>(from_fix_m.x()), static_cast<float>(from_fix_m.y())};
    solution.own_m2 =
        elements_of(quantiles.share_at(subset.chi2) * subset.plane_m2 + question.allowance.plane_m2);
    solution.plane_m2 = elements_of(shifts_m * storm.covariance * shifts_m.transpose());
    solution.cross_m2 = elements_of(cross_m2 + cross_m2.transpose());
    terms = moves.rightCols(2 * padded).cast<float>();
    level_m = std::max(level_m, question.allowance.plane_m + widest_level_m(solution, subsets));
    return level_m <= to_beat_m;
  };
  const bool is_narrower =
      all_subsets(fit, bent, patterns_of(storm, bent, question.time_limit_s, padded), wrong, cover);
  return is_narrower ? level_m : kUnbounded;
}

}  // namespace canopy::integrity
