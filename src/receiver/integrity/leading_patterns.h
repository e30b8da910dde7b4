// The largest eigenvalues of a symmetric matrix and their vectors, in a tenth of the time that all would
// take.
#pragma once

#include <Eigen/Core>

namespace canopy::integrity {

struct Patterns {
  Eigen::VectorXd values;   // the largest first
  Eigen::MatrixXd vectors;  // of unit length, in columns
};

inline constexpr int kLeadingPatterns = 3;

// At least the first kLeadingPatterns, as far as there are so many, and every one whose value passes `floor`.
// Only the lower triangle of `matrix` is read.
Patterns leading_patterns(const Eigen::MatrixXd& matrix, double floor);

}  // namespace canopy::integrity
