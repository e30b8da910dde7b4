#include "relative_nav/math/cholesky.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "relative_nav/math/cholesky.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::relative_nav::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
using Doubles = hn::CappedTag<double, kCholeskyTile / 2>;
using Vector = hn::Vec<Doubles>;

// Work goes by panels of four columns, and tiles of two vectors down them.
constexpr std::ptrdiff_t kPanel = 4;

// Column-major.
template <typename T>
struct Square {
  T* data;
  std::ptrdiff_t size;
  T* at(std::ptrdiff_t row, std::ptrdiff_t column) const { return data + row + column * size; }
};

// tile -= out(rows, k) * factor(panel, k)^T, over the columns k from `from` up to the panel.
HWY_INLINE void subtract_products(Square<double> out, Square<const double> factor, std::ptrdiff_t row,
                                  std::ptrdiff_t panel, std::ptrdiff_t from) {
  const Doubles d;
  const auto lanes = static_cast<std::ptrdiff_t>(hn::Lanes(d));
  Vector upper[kPanel];
  Vector lower[kPanel];
  for (int j = 0; j < kPanel; ++j) {
    upper[j] = hn::LoadU(d, out.at(row, panel + j));
    lower[j] = hn::LoadU(d, out.at(row + lanes, panel + j));
  }
  for (std::ptrdiff_t k = from; k < panel; ++k) {
    const Vector first = hn::LoadU(d, out.at(row, k));
    const Vector second = hn::LoadU(d, out.at(row + lanes, k));
    for (int j = 0; j < kPanel; ++j) {
      const Vector scale = hn::Set(d, *factor.at(panel + j, k));
      upper[j] = hn::NegMulAdd(first, scale, upper[j]);
      lower[j] = hn::NegMulAdd(second, scale, lower[j]);
    }
  }
  for (int j = 0; j < kPanel; ++j) {
    hn::StoreU(upper[j], d, out.at(row, panel + j));
    hn::StoreU(lower[j], d, out.at(row + lanes, panel + j));
  }
}

// Finishes one column of a panel over some rows, given those to its left and the factor's row through it.
HWY_INLINE void finish_column(Square<double> out, Square<const double> factor, std::ptrdiff_t from_row,
                              std::ptrdiff_t to_row, std::ptrdiff_t panel, std::ptrdiff_t column,
                              double pivot) {
  const Doubles d;
  const Vector inverse = hn::Set(d, 1 / pivot);
  for (std::ptrdiff_t row = from_row; row < to_row; row += static_cast<std::ptrdiff_t>(hn::Lanes(d))) {
    Vector sum = hn::LoadU(d, out.at(row, column));
    for (std::ptrdiff_t k = panel; k < column; ++k) {
      sum = hn::NegMulAdd(hn::LoadU(d, out.at(row, k)), hn::Set(d, *factor.at(column, k)), sum);
    }
    hn::StoreU(hn::Mul(sum, inverse), d, out.at(row, column));
  }
}

bool factor_kernel(double* data, std::ptrdiff_t size) {
  const Square<double> out{data, size};
  const Square<const double> factor{data, size};
  const auto tile = static_cast<std::ptrdiff_t>(2 * hn::Lanes(Doubles()));
  for (std::ptrdiff_t panel = 0; panel < size; panel += kPanel) {
    for (std::ptrdiff_t row = panel / tile * tile; row < size; row += tile) {
      subtract_products(out, factor, row, panel, 0);
    }
    for (std::ptrdiff_t column = panel; column < panel + kPanel; ++column) {
      double pivot = *factor.at(column, column);
      for (std::ptrdiff_t k = panel; k < column; ++k) pivot -= *factor.at(column, k) * *factor.at(column, k);
      if (!(pivot > 0 && pivot < 1e300)) return false;
      finish_column(out, factor, panel, size, panel, column, std::sqrt(pivot));
    }
  }
  return true;
}

// The same column operations that take the matrix to L take the identity to the transpose of L's inverse.
void invert_kernel(const double* factor_data, double* identity, std::ptrdiff_t size) {
  const Square<double> out{identity, size};
  const Square<const double> factor{factor_data, size};
  const auto tile = static_cast<std::ptrdiff_t>(2 * hn::Lanes(Doubles()));
  for (std::ptrdiff_t panel = 0; panel < size; panel += kPanel) {
    for (std::ptrdiff_t row = 0; row < panel; row += tile) subtract_products(out, factor, row, panel, row);
    for (std::ptrdiff_t column = panel; column < panel + kPanel; ++column) {
      finish_column(out, factor, 0, panel + kPanel, panel, column, *factor.at(column, column));
    }
  }
}

// Each panel's triangle is solved by scalars, and the rows below it by vectors.
void solve_kernel(const double* factor_data, double* vector, std::ptrdiff_t size) {
  const Doubles d;
  const Square<const double> factor{factor_data, size};
  const auto lanes = static_cast<std::ptrdiff_t>(hn::Lanes(d));
  for (std::ptrdiff_t panel = 0; panel < size; panel += kPanel) {
    Vector known[kPanel];
    for (std::ptrdiff_t j = panel; j < panel + kPanel; ++j) {
      for (std::ptrdiff_t k = panel; k < j; ++k) vector[j] -= *factor.at(j, k) * vector[k];
      known[j - panel] = hn::Set(d, vector[j] *= 1 / *factor.at(j, j));
    }
    for (std::ptrdiff_t row = panel + kPanel; row < size; row += lanes) {
      Vector rest = hn::LoadU(d, vector + row);
      for (int j = 0; j < kPanel; ++j)
        rest = hn::NegMulAdd(hn::LoadU(d, factor.at(row, panel + j)), known[j], rest);
      hn::StoreU(rest, d, vector + row);
    }
  }
  for (std::ptrdiff_t panel = size - kPanel; panel >= 0; panel -= kPanel) {
    Vector sums[kPanel];
    for (Vector& sum : sums) sum = hn::Zero(d);
    for (std::ptrdiff_t row = size - lanes; row >= panel + kPanel; row -= lanes) {
      const Vector known = hn::LoadU(d, vector + row);
      for (int j = 0; j < kPanel; ++j)
        sums[j] = hn::MulAdd(hn::LoadU(d, factor.at(row, panel + j)), known, sums[j]);
    }
    for (std::ptrdiff_t j = panel + kPanel; j-- > panel;) {
      vector[j] -= hn::GetLane(hn::SumOfLanes(d, sums[j - panel]));
      for (std::ptrdiff_t k = j + 1; k < panel + kPanel; ++k) vector[j] -= *factor.at(k, j) * vector[k];
      vector[j] *= 1 / *factor.at(j, j);
    }
  }
}

}  // namespace canopy::relative_nav::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::relative_nav {

HWY_EXPORT(factor_kernel);
HWY_EXPORT(invert_kernel);
HWY_EXPORT(solve_kernel);

void solve_in_place(const Eigen::MatrixXd& factor, Eigen::VectorXd& vector) {
  HWY_DYNAMIC_DISPATCH(solve_kernel)(factor.data(), vector.data(), factor.rows());
}

bool factor_in_place(Eigen::MatrixXd& matrix) {
  return HWY_DYNAMIC_DISPATCH(factor_kernel)(matrix.data(), matrix.rows());
}

Eigen::VectorXd inverse_diagonal(const Eigen::MatrixXd& factor) {
  const Eigen::Index size = factor.rows();
  Eigen::MatrixXd inverse = Eigen::MatrixXd::Zero(size, size);
  inverse.diagonal().setOnes();
  HWY_DYNAMIC_DISPATCH(invert_kernel)(factor.data(), inverse.data(), size);
  Eigen::VectorXd diagonal = Eigen::VectorXd::Zero(size);
  for (Eigen::Index column = 0; column < size; ++column) {
    diagonal.head(column + 1) += inverse.col(column).head(column + 1).cwiseAbs2();
  }
  return diagonal;
}

}  // namespace canopy::relative_nav
#endif
