// The fit to all ranges under Pseudorange::fit_m2(), and the fits that do without some of them.
#pragma once

#include <optional>

#include "integrity/dense.h"
#include "integrity/range.h"

namespace canopy::integrity {

// A weighted fit that is free of some of the measurements.
struct Subset {
  Vec3 position_m;
  Mat2 plane_m2;
  double up_m2;
  Mat3 ionosphere_m;  // each column is the shift by one of Pseudorange::ionosphere_errors_m
  double chi2;
  int freedom;
};

// The normal equations, kept for each system apart so that a system can be left out.
class NormalEquations {
 public:
  NormalEquations(std::span<const Pseudorange> ranges, double time_limit_s);

  struct Misfits {
    Subset subset;
    // The weighted products of the residuals of the advances and of the ionosphere's three errors.
    Eigen::Matrix4d products;
    // What the residuals say of the ionosphere's errors, in their deviations: the covariance that is left.
    Mat3 ionosphere_covariance() const;
    // The fit that estimates those errors too.
    Subset with_free_ionosphere() const { return with_free_ionosphere(ionosphere_covariance()); }
    Subset with_free_ionosphere(const Mat3& left) const;
  };
  struct Solved : Misfits {
    StateMatrix covariance;
    Eigen::Matrix<double, kStates, 4> states;  // from those four
  };
  Solved solve(std::optional<gnss::System> without = std::nullopt) const;
  int count(gnss::System system) const { return systems_[gnss::index_of(system)].count; }

 private:
  friend class Downdates;
  // A range's gradient, its advance and its ionosphere's errors.
  static constexpr int kColumns = kStates + 4;
  struct Sums {
    Eigen::Matrix<double, kColumns, kColumns> products;  // unset while the count is zero
    int count = 0;
  };
  // Those columns for each range and then for the time, and rows of zeros as in Downdates.
  Eigen::Matrix<double, Eigen::Dynamic, kColumns> rows_;
  Eigen::VectorXd variances_m2_;  // of the ranges and the time
  std::array<Sums, gnss::kSystems.size()> systems_;
};

// Takes any one or two measurements out of the fit by a downdate. The knowledge of the time is one more
// measurement, after the ranges.
class Downdates {
 public:
  // Stands for the residual variance of a measurement that no other checks.
  static constexpr double kUncheckedM2 = 1e-12;
  // A row for each measurement has its three gains and its four residuals, and then their variance.
  static constexpr int kTerms = 7;
  using Terms = Eigen::Matrix<double, Eigen::Dynamic, kTerms + 1>;
  // The matrices have rows of zeros up to a multiple of this.
  static constexpr int kPadding = dense::kPadding;

  Downdates(std::span<const Pseudorange> ranges, const NormalEquations& equations);

  // The fit in which the ionosphere has these errors, in a row for each range, and which estimates them too.
  // This one must have been made from ranges.
  Downdates with_free_ionosphere(const Eigen::MatrixX3d& errors_m) const { return {*this, errors_m}; }

  const Subset& all() const { return all_; }
  Eigen::Index time() const { return misfit_covariance_.cols() - 1; }
  const Terms& terms() const { return terms_; }
  // After fit_without(), only its upper triangle.
  const Eigen::MatrixXd& misfit_covariance() const { return misfit_covariance_; }

  Subset without(Eigen::Index i) const { return less(all_, gains(i), misfits(i), misfit_covariance_(i, i)); }

  // `subset` is without(i), and j < i.
  [[gnu::always_inline]] Subset without(const Subset& subset, Eigen::Index i, Eigen::Index j) const {
    const double link = misfit_covariance_(j, i) / misfit_covariance_(i, i);
    return less(subset, gains(j) - link * gains(i), misfits(j) - link * misfits(i),
                misfit_covariance_(j, j) - link * misfit_covariance_(j, i));
  }

  // The fit without measurement `i`, from which only the first `count` ranges can still be taken. Those come
  // before `i`.
  Downdates fit_without(Eigen::Index i, Eigen::Index count) const { return {*this, i, count}; }

  // Of the subsets that lack `wrong` satellites, which is 1 or 2, the first gives the one that fits best and
  // the second visits each.
  Subset best_without(int wrong) const;
  template <typename Visit>
  void for_each_without(int wrong, const Visit& visit) const {
    for (Eigen::Index i = 0; i < time(); ++i) {
      const Subset single = without(i);
      if (wrong == 1) visit(single);
      for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) visit(without(single, i, j));
    }
  }

  // The least chi-square if up to `wrong` satellites, which is 1 or 2, are late by any amount. No reflection
  // is early.
  double chi2_with_late(int wrong) const;

 private:
  Downdates(const Downdates& whole, Eigen::Index out, Eigen::Index count);
  Downdates(const Downdates& calm, const Eigen::MatrixX3d& errors_m);
  void make_room(Eigen::Index count);

  Vec3 gains(Eigen::Index i) const { return terms_.block<1, 3>(i, 0); }
  Eigen::RowVector4d misfits(Eigen::Index i) const { return terms_.block<1, 4>(i, 3); }
  double misfit_m(Eigen::Index i) const { return terms_(i, 3); }

  [[gnu::always_inline]] static Subset less(const Subset& from, const Vec3& gain,
                                            const Eigen::RowVector4d& misfit, double variance) {
    const double weight = 1 / std::max(variance, kUncheckedM2);
    const Vec3 step = gain * weight;
    return {from.position_m - step * misfit[0],
            from.plane_m2 + step.head<2>() * gain.head<2>().transpose(),
            from.up_m2 + step.z() * gain.z(),
            from.ionosphere_m - step * misfit.tail<3>(),
            std::max(0.0, from.chi2 - square(misfit[0]) * weight),
            from.freedom - 1};
  }

  Subset all_;
  Eigen::VectorXd weights_;  // of the ranges
  Terms terms_;
  Eigen::MatrixXd misfit_covariance_;
};

}  // namespace canopy::integrity
