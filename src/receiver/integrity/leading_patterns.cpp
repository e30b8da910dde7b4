// The matrix is made tridiagonal, Sturm counts find the values, and a twisted factorisation finds each
// vector. Any case in which that could be inexact goes to Eigen's full solver.
#include "integrity/leading_patterns.h"

#include <Eigen/Eigenvalues>
#include <optional>

#include "integrity/tridiagonal.h"

namespace canopy::integrity {
namespace {

// The value after the leading ones shows whether any other counts.
static_assert(kLeadingPatterns + 1 == Tridiagonal::kLanes);
using Values = Tridiagonal::Values;
using Vectors = Tridiagonal::Vectors;

constexpr Eigen::Index kLeastSize = 8;
// A vector is as good as its value, over that value's gap.
constexpr double kLeastGap = 1e-4;

Patterns all_patterns(const Eigen::MatrixXd& matrix) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(matrix);
  return {solver.eigenvalues().reverse(), solver.eigenvectors().rowwise().reverse()};
}

// Factorises from both ends, and solves outwards from the row in which each vector is largest.
Vectors vectors_of(const Tridiagonal& form, const Values& values) {
  const Eigen::Index size = form.diagonal.size();
  const Vectors shifted = form.diagonal.transpose().replicate<Tridiagonal::kLanes, 1>().colwise() - values;
  Vectors down = shifted;
  Vectors up = shifted;
  // Each element's ratio to the one after it, and to the one before it.
  Vectors to_next(Tridiagonal::kLanes, size);
  Vectors to_last(Tridiagonal::kLanes, size);
  for (Eigen::Index i = 1, j = size - 2; i < size; ++i, --j) {
    to_next.col(i - 1) = -form.beside[i - 1] / down.col(i - 1);
    down.col(i) += form.beside[i - 1] * to_next.col(i - 1);
    to_last.col(j + 1) = -form.beside[j] / up.col(j + 1);
    up.col(j) += form.beside[j] * to_last.col(j + 1);
  }
  const Vectors pivots = (down + up - shifted).abs();
  Vectors vectors = Vectors::Zero(Tridiagonal::kLanes, size);
  for (int k = 0; k < kLeadingPatterns; ++k) {
    Eigen::Index twist = 0;
    pivots.row(k).minCoeff(&twist);
    vectors(k, twist) = 1;
    for (Eigen::Index i = twist; i-- > 0;) vectors(k, i) = to_next(k, i) * vectors(k, i + 1);
    for (Eigen::Index i = twist + 1; i < size; ++i) vectors(k, i) = to_last(k, i) * vectors(k, i - 1);
  }
  return vectors;
}

std::optional<Patterns> only_leading(const Eigen::MatrixXd& matrix, double floor) {
  if (matrix.rows() < kLeastSize || matrix.rows() > Tridiagonal::kMostSize) return std::nullopt;
  const Tridiagonal form(matrix);
  const Values values = form.leading_values();
  const double least_gap = kLeastGap * form.norm;
  const bool are_apart =
      (values.head<kLeadingPatterns>() - values.tail<kLeadingPatterns>() > least_gap).all();
  if (!are_apart || !(values[kLeadingPatterns] < floor - least_gap)) return std::nullopt;
  Vectors vectors = vectors_of(form, values);
  form.reflect_back(vectors);
  Patterns patterns{values.head<kLeadingPatterns>(), vectors.topRows<kLeadingPatterns>().transpose()};
  for (auto vector : patterns.vectors.colwise()) vector *= 1 / vector.norm();
  return patterns.vectors.allFinite() ? std::optional(std::move(patterns)) : std::nullopt;
}

}  // namespace

Patterns leading_patterns(const Eigen::MatrixXd& matrix, double floor) {
  std::optional<Patterns> patterns = only_leading(matrix, floor);
  return patterns ? *std::move(patterns) : all_patterns(matrix);
}

}  // namespace canopy::integrity
