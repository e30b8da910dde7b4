#include "relative_nav/math/normals.h"

#include "relative_nav/math/cholesky.h"

namespace canopy::relative_nav {

// The matrix is padded with unknowns that stand alone.
Normals::Normals(int size) : right_(Eigen::VectorXd::Zero(size)) {
  const int padded = (size + kCholeskyTile - 1) / kCholeskyTile * kCholeskyTile;
  matrix_.setZero(padded, padded);
  matrix_.diagonal().tail(padded - size).setOnes();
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
  Eigen::VectorXd solution = Eigen::VectorXd::Zero(matrix_.rows());
  solution.head(right.size()) = right;
  solve_in_place(matrix_, solution);
  return solution.head(right.size());
}

Eigen::VectorXd Normals::variances() const { return inverse_diagonal(matrix_); }

}  // namespace canopy::relative_nav
