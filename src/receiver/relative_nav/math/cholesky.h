// Cholesky's factorisation with vector instructions chosen at run time. At the sizes of a neighbourhood it is
// several times faster than a general library built for no particular processor.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

// Matrices are square, with a size that is a multiple of this.
inline constexpr int kCholeskyTile = 8;

// Replaces the lower triangle with L, where L L^T is the matrix, and spoils the upper one. False if the
// matrix is not positive definite.
bool factor_in_place(Eigen::MatrixXd& matrix);

// Multiplies by the inverse of L L^T.
void solve_in_place(const Eigen::MatrixXd& factor, Eigen::VectorXd& vector);

// The diagonal of the inverse of L L^T.
Eigen::VectorXd inverse_diagonal(const Eigen::MatrixXd& factor);

}  // namespace canopy::relative_nav
