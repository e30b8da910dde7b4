#include "relative_nav/math/normals.h"

#include "relative_nav/math/cholesky.h"

namespace canopy::relative_nav {

// The matrix is padded with unknowns that stand alone.
Normals::Normals(int size) : right_(Eigen::VectorXd::Zero(size)) {
  const int padded = (size + kCholeskyTile - 1) / kCholeskyTile * kCholeskyTile;
  matrix_.setZero(padded, padded);
  matrix_.diagonal().tail(padded - size).setOnes();
}

void Normals::add_difference(int from, int to, const Vec2& gradient, double residual, double weight) {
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

void Normals::add_constraints(const Eigen::MatrixX3d& directions, double weight) {
  const Eigen::Index size = right_.size();
  for (Eigen::Index column = 0; column < size; ++column) {
    const Vec3 row = weight * directions.row(column);
    const auto below = directions.bottomRows(size - column);
    matrix_.col(column).segment(column, size - column) +=
        row[0] * below.col(0) + row[1] * below.col(1) + row[2] * below.col(2);
  }
}

bool Normals::factor() { return factor_in_place(matrix_); }

Eigen::VectorXd Normals::solve(const Eigen::VectorXd& right) const {
  const auto lower = matrix_.topLeftCorner(right.size(), right.size()).triangularView<Eigen::Lower>();
  return lower.transpose().solve(lower.solve(right));
}

Eigen::VectorXd Normals::variances() const { return inverse_diagonal(matrix_); }

}  // namespace canopy::relative_nav
