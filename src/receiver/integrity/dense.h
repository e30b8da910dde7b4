// Products and inverses of small matrices, with vector instructions chosen at run time. Eigen's are built for
// the oldest processor, and for large matrices. Each row has a lane and is summed in the order of the terms,
// so the digits do not depend on the vectors' width.
#pragma once

#include <Eigen/Core>

namespace canopy::integrity {
namespace dense {

template <typename Number>
struct Product {
  Number* out;
  const Number* base;  // if not null, it is added. It is laid out as `out`
  const Number* left;
  const Number* right;
  Eigen::Index rows, columns, terms;
  // From one column to the next, and from one of the right matrix's rows to the next.
  Eigen::Index out_stride, left_stride, right_stride, term_stride;
};
void multiply(const Product<double>& product);
void multiply(const Product<float>& product);

inline constexpr int kPadding = 8;
constexpr Eigen::Index padded(Eigen::Index count) { return (count + kPadding - 1) / kPadding * kPadding; }
// Applies to all `rows`, which are padded, the column operations that take the top `size` to their Cholesky
// factor.
void factor_columns(double* columns, int rows, int size);

}  // namespace dense

// Sets `out`, which has its size already and shares no memory with the factors. It and `left` are stored by
// columns, and `right` in any order.
template <typename Out, typename Left, typename Right>
void multiply(Out&& out, const Left& left, const Right& right, const typename Left::Scalar* base = nullptr) {
  eigen_assert(out.rows() == left.rows() && out.cols() == right.cols() && left.cols() == right.rows());
  eigen_assert(out.rows() <= 1 || (out.rowStride() == 1 && left.rowStride() == 1));
  dense::multiply(dense::Product<typename Left::Scalar>{
      out.data(), base, left.data(), right.data(), out.rows(), out.cols(), left.cols(), out.colStride(),
      left.colStride(), right.colStride(), right.rowStride()});
}

template <typename Matrix, typename Left, typename Right>
Matrix plus_product(const Matrix& base, const Left& left, const Right& right) {
  Matrix out;
  out.resizeLike(base);
  multiply(out, left, right, base.data());
  return out;
}

template <typename Left, typename Right>
auto product(const Left& left, const Right& right) {
  Eigen::Matrix<typename Left::Scalar, Left::RowsAtCompileTime, Right::ColsAtCompileTime> out;
  out.resize(left.rows(), right.cols());
  multiply(out, left, right);
  return out;
}

// Of a positive definite matrix, by Cholesky's method. Any other gives numbers that are not finite.
template <int Size>
Eigen::Matrix<double, Size, Size> inverse(const Eigen::Matrix<double, Size, Size>& normal) {
  // The column operations that take the matrix to its factor L take the identity to the transpose of L's
  // inverse.
  constexpr int kRows = dense::padded(2 * Size);
  alignas(64) Eigen::Matrix<double, kRows, Size> both = decltype(both)::Zero();
  both.template topRows<Size>() = normal;
  auto root = both.template middleRows<Size>(Size);
  root.diagonal().setOnes();
  dense::factor_columns(both.data(), kRows, Size);
  return product(root, root.transpose());
}

}  // namespace canopy::integrity
