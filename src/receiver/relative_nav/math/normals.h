// Dense normal equations of a weighted least-squares problem.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

class Normals {
 public:
  explicit Normals(int size);

  // Only the lower triangle is read.
  double& at(int row, int column) { return matrix_(row, column); }
  double& right(int row) { return right_[row]; }
  const Eigen::VectorXd& right() const { return right_; }

  // A measurement of gradient . (x[to..] - x[from..]), over two unknowns at each end. A negative index is an
  // end that is held fixed.
  void add_difference(int from, int to, const Vec2& gradient, double residual, double weight);
  // Measurements that say that x has no part along any of three directions.
  void add_constraints(const Eigen::MatrixX3d& directions, double weight);

  // False if the matrix is not positive definite. What follows needs this to have succeeded.
  bool factor();
  Eigen::VectorXd solve() const { return solve(right_); }
  Eigen::VectorXd solve(const Eigen::VectorXd& right) const;
  // The diagonal of the inverse.
  Eigen::VectorXd variances() const;

 private:
  Eigen::MatrixXd matrix_;
  Eigen::VectorXd right_;
};

inline void Normals::add_difference(int from, int to, const Vec2& gradient, double residual, double weight) {
  const Vec2 weighted = weight * gradient;
  const Mat2 outer = weighted * gradient.transpose();
  if (from >= 0) {
    matrix_.block<2, 2>(from, from) += outer;
    right_.segment<2>(from) -= weighted * residual;
  }
  if (to >= 0) {
    matrix_.block<2, 2>(to, to) += outer;
    right_.segment<2>(to) += weighted * residual;
  }
  if (from >= 0 && to >= 0) matrix_.block<2, 2>(std::max(from, to), std::min(from, to)) -= outer;
}

}  // namespace canopy::relative_nav
