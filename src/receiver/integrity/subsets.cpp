#include "integrity/subsets.h"

namespace canopy::integrity {
namespace {

Eigen::RowVector4d measured(const Pseudorange& range) {
  const Vec3& errors_m = range.ionosphere_errors_m;
  return {range.advance_m, errors_m[0], errors_m[1], errors_m[2]};
}

}  // namespace

NormalEquations::NormalEquations(std::span<const Pseudorange> ranges, double time_limit_s)
    : time_ms2_(time_variance_ms2(time_limit_s)) {
  for (const Pseudorange& range : ranges) {
    Sums& sums = systems_[gnss::index_of(range.system)];
    const double weight = 1 / range.fit_m2();
    const State row = gradient(range);
    const State weighted = weight * row;
    sums.normal.noalias() += weighted * row.transpose();
    sums.right.noalias() += weighted * measured(range);
    sums.squares.noalias() += weight * measured(range).transpose() * measured(range);
    ++sums.count;
  }
}

NormalEquations::Solved NormalEquations::solve(std::optional<gnss::System> without) const {
  Sums total{.normal = prior_information()};
  total.normal(kTime, kTime) += 1 / time_ms2_;
  for (const gnss::System system : gnss::kSystems) {
    if (system == without) continue;
    const Sums& sums = systems_[gnss::index_of(system)];
    total = {total.normal + sums.normal, total.right + sums.right, total.squares + sums.squares,
             total.count + sums.count};
  }
  const StateMatrix covariance = inverse(total.normal);
  const Eigen::Matrix<double, kStates, 4> states = covariance * total.right;
  const Eigen::Matrix4d products = total.squares - states.transpose() * total.right;
  return {covariance,
          states,
          {states.col(0).head<3>(), covariance.topLeftCorner<2, 2>(), covariance(kUp, kUp),
           states.topRightCorner<3, 3>(), std::max(products(0, 0), 0.0), total.count - kTime},
          products};
}

Mat3 NormalEquations::Solved::ionosphere_covariance() const {
  return (products.bottomRightCorner<3, 3>() + Mat3::Identity()).llt().solve(Mat3::Identity());
}

// The part of the errors that the estimate leaves is stated as a shift, which small residuals cannot
// scale down. The covariance grows by what the ranges' own errors do to the estimate.
Subset NormalEquations::Solved::with_free_ionosphere() const {
  const Mat3 left = ionosphere_covariance();
  const Vec3 evidence = products.bottomLeftCorner<3, 1>();
  const Mat3 shifts_m = subset.ionosphere_m * left;
  const Mat3 more_m2 = shifts_m * (subset.ionosphere_m - shifts_m).transpose();
  return {subset.position_m - shifts_m * evidence,
          subset.plane_m2 + more_m2.topLeftCorner<2, 2>(),
          subset.up_m2 + more_m2(kUp, kUp),
          shifts_m,
          std::max(subset.chi2 - evidence.dot(left * evidence), 0.0),
          subset.freedom - 3};
}

Downdates::Downdates(std::span<const Pseudorange> ranges, const NormalEquations& equations) {
  const auto [covariance, states, all, products] = equations.solve();
  const auto count = std::ssize(ranges) + 1;
  all_ = all;
  gains_.resize(3, count);
  misfits_.resize(count, 4);
  misfit_covariance_.resize(count, count);
  Eigen::Matrix<double, kStates, Eigen::Dynamic> rows(kStates, count);
  for (Eigen::Index i = 0; i < count; ++i) {
    const Pseudorange* range = i < time() ? &ranges[static_cast<std::size_t>(i)] : nullptr;
    rows.col(i) = range != nullptr ? gradient(*range) : State::Unit(kTime);
    const State gain = covariance * rows.col(i);
    gains_.col(i) = gain.head<3>();
    misfits_.row(i) = -rows.col(i).transpose() * states;
    if (range != nullptr) misfits_.row(i) += measured(*range);
    for (Eigen::Index j = 0; j <= i; ++j) misfit_covariance_(j, i) = -rows.col(j).dot(gain);
    misfit_covariance_(i, i) += range != nullptr ? range->fit_m2() : equations.time_ms2();
  }
}

void Downdates::free_ionosphere(const NormalEquations::Solved& solved) {
  const Eigen::MatrixX3d errors_m = misfits_.rightCols<3>();
  const Eigen::MatrixX3d left_m = errors_m * solved.ionosphere_covariance();
  gains_ -= all_.ionosphere_m * left_m.transpose();
  misfits_ -= left_m * solved.products.bottomRows<3>();
  misfit_covariance_.triangularView<Eigen::Upper>() -= left_m * errors_m.transpose();
  all_ = solved.with_free_ionosphere();
  // A downdate holds for the two parts' sum.
  const Mat3 left_m2 = all_.ionosphere_m * all_.ionosphere_m.transpose();
  all_.plane_m2 += left_m2.topLeftCorner<2, 2>();
  all_.up_m2 += left_m2(kUp, kUp);
}

Subset Downdates::best_without(int wrong) const {
  double most = -1;  // that a subset takes off the chi-square
  Eigen::Index first = 1;
  Eigen::Index second = 0;
  for (Eigen::Index i = wrong - 1; i < time(); ++i) {
    const double weight = 1 / std::max(misfit_covariance_(i, i), kUncheckedM2);
    const double single = square(misfits_(i, 0)) * weight;
    if (wrong == 1 && single > most) {
      most = single;
      first = i;
    }
    for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = misfit_covariance_(j, i) * weight;
      const double variance =
          std::max(misfit_covariance_(j, j) - link * misfit_covariance_(j, i), kUncheckedM2);
      const double misfit2 = square(misfits_(j, 0) - link * misfits_(i, 0));
      if (!(misfit2 > (most - single) * variance)) continue;
      most = single + misfit2 / variance;
      first = i;
      second = j;
    }
  }
  return wrong == 1 ? without(first) : without(without(first), first, second);
}

double Downdates::chi2_with_late(int wrong) const {
  double most = 0;  // that the delays take off the chi-square
  for (Eigen::Index i = 0; i < time(); ++i) {
    // Each of `first` and `second` is a range's fitted advance over its variance.
    const double first = misfits_(i, 0) / std::max(misfit_covariance_(i, i), kUncheckedM2);
    if (first < 0) most = std::max(most, first * misfits_(i, 0));
    for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = misfit_covariance_(j, i) / std::max(misfit_covariance_(i, i), kUncheckedM2);
      const double misfit_m = misfits_(j, 0) - link * misfits_(i, 0);
      const double second =
          misfit_m / std::max(misfit_covariance_(j, j) - link * misfit_covariance_(j, i), kUncheckedM2);
      if (second < 0 && first < link * second)
        most = std::max(most, first * misfits_(i, 0) + second * misfit_m);
    }
  }
  return std::max(all_.chi2 - most, 0.0);
}

}  // namespace canopy::integrity
