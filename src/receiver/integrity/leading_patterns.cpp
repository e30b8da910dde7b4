// The matrix is made tridiagonal, bisection on Sturm counts finds the values, and a twisted factorisation
// finds each vector. Any case in which that could be inexact goes to Eigen's full solver.
#include "integrity/leading_patterns.h"

#include <Eigen/Eigenvalues>
#include <optional>

namespace canopy::integrity {
namespace {

using Form = Eigen::Tridiagonalization<Eigen::MatrixXd>;
// The one after the leading values shows whether any other counts.
using Values = Eigen::Array<double, kLeadingPatterns + 1, 1>;

constexpr Eigen::Index kLeastSize = 8;
// A value is then good to 1e-13 of the norm, and a vector to that over its value's gap.
constexpr int kBisections = 44;
constexpr double kLeastGap = 1e-4;

struct Tridiagonal {
  Eigen::VectorXd diagonal;
  Eigen::VectorXd beside;
  // Never zero, so that a zero pivot gives an infinite one after it, which counts rightly.
  Eigen::VectorXd beside2 = beside.cwiseAbs2().array() + 1e-200;
  double norm = diagonal.cwiseAbs().maxCoeff() + 2 * beside.cwiseAbs().maxCoeff();
};

Patterns all_patterns(const Eigen::MatrixXd& matrix) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(matrix);
  return {solver.eigenvalues().reverse(), solver.eigenvectors().rowwise().reverse()};
}

// As many values lie above a shift as the shifted matrix has positive pivots.
Values leading_values(const Tridiagonal& form) {
  const Values ranks = Values::LinSpaced(0, kLeadingPatterns);
  Values low = Values::Constant(-form.norm);
  double half_width = form.norm;
  for (int round = 0; round < kBisections; ++round, half_width /= 2) {
    const Values shift = low + half_width;
    Values pivot = form.diagonal[0] - shift;
    Eigen::Array<int, Values::SizeAtCompileTime, 1> above = (pivot >= 0).cast<int>();
    for (Eigen::Index i = 1; i < form.diagonal.size(); ++i) {
      pivot = form.diagonal[i] - shift - form.beside2[i - 1] / pivot;
      above += (pivot >= 0).cast<int>();
    }
    low = (above.cast<double>() > ranks).select(shift, low);
  }
  return low + half_width;
}

// Factorises from both ends, and solves outwards from the row in which the vector is largest.
Eigen::VectorXd vector_of(const Tridiagonal& form, double value) {
  const Eigen::Index size = form.diagonal.size();
  const Eigen::VectorXd shifted = form.diagonal.array() - value;
  Eigen::VectorXd down = shifted;
  Eigen::VectorXd up = shifted;
  for (Eigen::Index i = 1, j = size - 2; i < size; ++i, --j) {
    down[i] -= form.beside2[i - 1] / down[i - 1];
    up[j] -= form.beside2[j] / up[j + 1];
  }
  Eigen::Index twist = 0;
  (down + up - shifted).cwiseAbs().minCoeff(&twist);
  Eigen::VectorXd vector = Eigen::VectorXd::Unit(size, twist);
  for (Eigen::Index i = twist; i-- > 0;) vector[i] = -form.beside[i] / down[i] * vector[i + 1];
  for (Eigen::Index i = twist + 1; i < size; ++i) vector[i] = -form.beside[i - 1] / up[i] * vector[i - 1];
  return vector.normalized();
}

// Undoes the reflections that made the matrix tridiagonal. Eigen's own product allocates for each.
void reflect_back(const Form& form, Eigen::MatrixXd& vectors) {
  const Eigen::Index size = vectors.rows();
  const Eigen::VectorXd gains = form.householderCoefficients();
  for (Eigen::Index i = size - 1; i-- > 0;) {
    const auto axis = form.packedMatrix().col(i).tail(size - i - 2);
    for (auto vector : vectors.colwise()) {
      const double along = gains[i] * (vector[i + 1] + axis.dot(vector.tail(axis.size())));
      vector[i + 1] -= along;
      vector.tail(axis.size()) -= along * axis;
    }
  }
}

std::optional<Patterns> only_leading(const Eigen::MatrixXd& matrix, double floor) {
  if (matrix.rows() < kLeastSize) return std::nullopt;
  const Form reflected(matrix);
  const Tridiagonal form{reflected.diagonal(), reflected.subDiagonal()};
  const Values values = leading_values(form);
  const double least_gap = kLeastGap * form.norm;
  const bool are_apart =
      (values.head<kLeadingPatterns>() - values.tail<kLeadingPatterns>() > least_gap).all();
  if (!are_apart || !(values[kLeadingPatterns] < floor - least_gap)) return std::nullopt;
  Patterns patterns{values.head<kLeadingPatterns>(), Eigen::MatrixXd(matrix.rows(), kLeadingPatterns)};
  for (int k = 0; k < kLeadingPatterns; ++k) patterns.vectors.col(k) = vector_of(form, values[k]);
  reflect_back(reflected, patterns.vectors);
  return patterns.vectors.allFinite() ? std::optional(std::move(patterns)) : std::nullopt;
}

}  // namespace

Patterns leading_patterns(const Eigen::MatrixXd& matrix, double floor) {
  std::optional<Patterns> patterns = only_leading(matrix, floor);
  return patterns ? *std::move(patterns) : all_patterns(matrix);
}

}  // namespace canopy::integrity
