// The inner loops of leading_patterns(), with vector instructions chosen at run time.
#pragma once

#include <Eigen/Core>

namespace canopy::integrity {

// A symmetric matrix that Householder's reflections have made tridiagonal.
struct Tridiagonal {
  static constexpr int kMostSize = 48;
  // So many values and vectors are worked on side by side.
  static constexpr int kLanes = 4;
  using Line = Eigen::Array<double, Eigen::Dynamic, 1, 0, kMostSize>;
  using Values = Eigen::Array<double, kLanes, 1>;
  using Vectors = Eigen::Array<double, kLanes, Eigen::Dynamic, 0, kLanes, kMostSize>;  // in rows

  // Only the lower triangle is read. The size is from 2 to kMostSize.
  explicit Tridiagonal(const Eigen::MatrixXd& matrix);

  // The largest first. They are good to 1e-13 of the norm, but for one that many others equal.
  Values leading_values() const;
  // Turns the form's eigenvectors into the matrix's.
  void reflect_back(Vectors& vectors) const;

  Line diagonal;
  Line beside;
  double norm = 0;  // no value is larger in size
  // Column k holds the axis of the reflection that cleared it, in its first k rows.
  alignas(64) Eigen::Matrix<double, kMostSize, kMostSize> axes;
  Line gains;  // two over each axis's squared length
};

}  // namespace canopy::integrity
