#include "integrity/subsets.h"

namespace canopy::integrity {

NormalEquations::NormalEquations(std::span<const Pseudorange> ranges, double time_limit_s)
    : rows_(decltype(rows_)::Zero(dense::padded(std::ssize(ranges) + 1), kColumns)),
      variances_m2_(ranges.size() + 1) {
  const auto count = std::ssize(ranges);
  Eigen::Matrix<double, kColumns, Eigen::Dynamic> weighted(kColumns, count);
  for (Eigen::Index i = 0; const Pseudorange& range : ranges) {
    auto column = weighted.col(i);
    column.head<kStates>() = gradient(range);
    column[kStates] = range.advance_m;
    column.tail<3>() = range.ionosphere_errors_m;
    rows_.row(i) = column;
    variances_m2_[i] = range.fit_m2();
    column *= 1 / variances_m2_[i++];
  }
  rows_(count, kTime) = 1;
  variances_m2_[count] = time_variance_ms2(time_limit_s);
  // A system's ranges mostly lie together, and each such run is one product.
  for (Eigen::Index first = 0, end = 0; first < count; first = end) {
    const gnss::System system = ranges[first].system;
    while (end < count && ranges[end].system == system) ++end;
    Sums& sums = systems_[gnss::index_of(system)];
    const auto left = weighted.middleCols(first, end - first);
    const auto right = rows_.middleRows(first, end - first);
    if (sums.count == 0) {
      multiply(sums.products, left, right);
    } else {
      sums.products += product(left, right);
    }
    sums.count += static_cast<int>(end - first);
  }
}

NormalEquations::Solved NormalEquations::solve(std::optional<gnss::System> without) const {
  Sums total{decltype(Sums::products)::Zero()};
  for (const gnss::System system : gnss::kSystems) {
    const Sums& sums = systems_[gnss::index_of(system)];
    if (system == without || sums.count == 0) continue;
    total.products += sums.products;
    total.count += sums.count;
  }
  StateMatrix normal = prior_information() + total.products.topLeftCorner<kStates, kStates>();
  normal(kTime, kTime) += 1 / variances_m2_[variances_m2_.size() - 1];
  const StateMatrix covariance = inverse(normal);
  const Eigen::Matrix<double, kStates, 4> states =
      product(covariance, total.products.topRightCorner<kStates, 4>());
  const Eigen::Matrix4d products = total.products.bottomRightCorner<4, 4>() -
                                   product(total.products.bottomLeftCorner<4, kStates>(), states);
  // A pattern of the clocks that the ranges must fit takes a residual from them.
  const auto fitted = static_cast<int>(
      (covariance.diagonal().tail<kClockPatterns>().array() < kSystemOffsetM2.overbound / 4).count());
  const Subset subset{states.col(0).head<3>(),       covariance.topLeftCorner<2, 2>(),
                      covariance(kUp, kUp),          states.topRightCorner<3, 3>(),
                      std::max(products(0, 0), 0.0), total.count - kTime - fitted};
  return {{subset, products}, covariance, states};
}

Mat3 NormalEquations::Misfits::ionosphere_covariance() const {
  return inverse(Mat3(products.bottomRightCorner<3, 3>() + Mat3::Identity()));
}

// The part of the errors that the estimate leaves is stated as a shift, which small residuals cannot
// scale down. The covariance grows by what the ranges' own errors do to the estimate.
Subset NormalEquations::Misfits::with_free_ionosphere(const Mat3& left) const {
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
  const NormalEquations::Solved solved = equations.solve();
  const auto count = std::ssize(ranges) + 1;
  all_ = solved.subset;
  weights_ = equations.variances_m2_.head(count - 1).cwiseInverse();
  const auto rows = equations.rows_.leftCols<kStates>();
  const auto less_gains = product(rows, StateMatrix(-solved.covariance));
  misfit_covariance_ = product(less_gains, rows.topRows(count).transpose());
  misfit_covariance_.diagonal() += equations.variances_m2_;
  terms_.resize(rows.rows(), Eigen::NoChange);
  terms_.leftCols<3>() = -less_gains.leftCols<3>();
  multiply(terms_.middleCols<4>(3), rows, solved.states);
  terms_.middleCols<4>(3) = equations.rows_.rightCols<4>() - terms_.middleCols<4>(3);
  terms_.col(kTerms).setZero();
  terms_.col(kTerms).head(count) = misfit_covariance_.diagonal();
}

Downdates::Downdates(const Downdates& whole, Eigen::Index out, Eigen::Index count)
    : all_(whole.without(out)) {
  make_room(count + 1);
  const auto shared = whole.misfit_covariance_.col(out);
  for (Eigen::Index i = 0; i < count; ++i) {
    const double link = shared[i] / std::max(shared[out], kUncheckedM2);
    terms_.row(i) = whole.terms_.row(i) - link * whole.terms_.row(out);
    misfit_covariance_.col(i).head(i + 1) = (whole.misfit_covariance_.col(i) - link * shared).head(i + 1);
    terms_(i, kTerms) = misfit_covariance_(i, i);
  }
}

void Downdates::make_room(Eigen::Index count) {
  const auto padded = dense::padded(count);
  terms_.setZero(padded, Eigen::NoChange);
  misfit_covariance_.setZero(padded, count);
}

// The residuals of any errors are their weighted values times the residuals' covariance, so the fit need not
// be solved again.
Downdates::Downdates(const Downdates& calm, const Eigen::MatrixX3d& errors_m) : terms_(calm.terms_) {
  const Eigen::Index ranges = calm.time();
  const Eigen::Matrix<double, 3, Eigen::Dynamic> weighted =
      (calm.weights_.asDiagonal() * errors_m).transpose();
  auto residuals_m = terms_.middleCols<3>(4);
  multiply(residuals_m, calm.misfit_covariance_.leftCols(ranges), weighted.transpose());
  // What the errors do to the position, and their products with the four residuals.
  const Eigen::Matrix<double, 3, kTerms + 1> by_errors = product(weighted, terms_.topRows(ranges));
  NormalEquations::Misfits misfits{calm.all_, {}};
  misfits.subset.ionosphere_m = by_errors.leftCols<3>().transpose();
  misfits.products.bottomRows<3>() = by_errors.middleCols<4>(3);
  misfits.products.row(0) << calm.all_.chi2, by_errors.col(3).transpose();

  const Mat3 left = misfits.ionosphere_covariance();
  const Eigen::MatrixX3d less_m = product(residuals_m, Mat3(-left));
  misfit_covariance_ =
      plus_product(calm.misfit_covariance_, less_m, residuals_m.topRows(ranges + 1).transpose());
  terms_ = plus_product(terms_, less_m, by_errors);
  terms_.col(kTerms).head(ranges + 1) = misfit_covariance_.diagonal();
  all_ = misfits.with_free_ionosphere(left);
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
    const double single = square(misfit_m(i)) * weight;
    if (wrong == 1 && single > most) {
      most = single;
      first = i;
    }
    for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = misfit_covariance_(j, i) * weight;
      const double variance =
          std::max(misfit_covariance_(j, j) - link * misfit_covariance_(j, i), kUncheckedM2);
      const double misfit2 = square(misfit_m(j) - link * misfit_m(i));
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
    const double first = misfit_m(i) / std::max(misfit_covariance_(i, i), kUncheckedM2);
    if (first < 0) most = std::max(most, first * misfit_m(i));
    for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = misfit_covariance_(j, i) / std::max(misfit_covariance_(i, i), kUncheckedM2);
      const double rest_m = misfit_m(j) - link * misfit_m(i);
      const double second =
          rest_m / std::max(misfit_covariance_(j, j) - link * misfit_covariance_(j, i), kUncheckedM2);
      if (second < 0 && first < link * second) most = std::max(most, first * misfit_m(i) + second * rest_m);
    }
  }
  return std::max(all_.chi2 - most, 0.0);
}

}  // namespace canopy::integrity
