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
  // A pattern of the clocks that the ranges must fit takes a residual from them.
  const auto fitted = static_cast<int>(
      (covariance.diagonal().tail<kClockPatterns>().array() < kSystemOffsetM2.overbound / 4).count());
  return {covariance,
          states,
          {states.col(0).head<3>(), covariance.topLeftCorner<2, 2>(), covariance(kUp, kUp),
           states.topRightCorner<3, 3>(), std::max(products(0, 0), 0.0), total.count - kTime - fitted},
          products};
}

Mat3 NormalEquations::Solved::ionosphere_covariance() const {
  return inverse(Mat3(products.bottomRightCorner<3, 3>() + Mat3::Identity()));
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

Downdates::Downdates(std::span<const Pseudorange> ranges, const NormalEquations& equations)
    : solved_(equations.solve()) {
  const auto count = std::ssize(ranges) + 1;
  all_ = solved_.subset;
  make_room(count);
  Eigen::Matrix<double, Eigen::Dynamic, kStates> rows(count, kStates);
  for (Eigen::Index i = 0; const Pseudorange& range : ranges) {
    rows.row(i) = gradient(range);
    terms_.row(i++).tail<5>() << measured(range), range.fit_m2();
  }
  rows.row(time()) = State::Unit(kTime);
  terms_(time(), kTerms) = equations.time_ms2();
  terms_.middleCols<4>(3).topRows(count) -= rows.lazyProduct(solved_.states);
  for (Eigen::Index i = 0; i < count; ++i) {
    const State gain = solved_.covariance * rows.row(i).transpose();
    terms_.row(i).head<3>() = gain.head<3>();
    misfit_covariance_.col(i).head(i + 1) = -rows.topRows(i + 1).lazyProduct(gain);
    terms_(i, kTerms) = misfit_covariance_(i, i) += terms_(i, kTerms);
  }
}

Downdates::Downdates(const Downdates& whole, Eigen::Index out, Eigen::Index count)
    : all_(whole.without(out)), solved_(whole.solved_) {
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
  const auto padded = (count + kPadding - 1) / kPadding * kPadding;
  terms_.setZero(padded, Eigen::NoChange);
  misfit_covariance_.setZero(padded, count);
}

void Downdates::free_ionosphere() {
  const auto errors_m = terms_.middleCols<3>(4);
  const Eigen::MatrixX3d left_m = errors_m.lazyProduct(solved_.ionosphere_covariance());
  for (Eigen::Index i = 0; i <= time(); ++i) {
    misfit_covariance_.col(i).head(i + 1) -= left_m.topRows(i + 1).lazyProduct(Vec3(errors_m.row(i)));
    terms_(i, kTerms) = misfit_covariance_(i, i);
  }
  terms_.leftCols<3>() -= left_m.lazyProduct(all_.ionosphere_m.transpose());
  terms_.middleCols<4>(3) -= left_m.lazyProduct(solved_.products.bottomRows<3>());
  all_ = solved_.with_free_ionosphere();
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
