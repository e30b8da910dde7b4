#include "integrity/dense.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "integrity/dense.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::integrity::dense::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
using Eigen::Index;

// Two vectors of rows by kColumns. A tile that would pass the last row or column overlaps the one before.
template <int kColumns, typename Tag, typename Number>
HWY_INLINE void multiply_tiles(Tag d, const Product<Number> p) {
  const auto lanes = static_cast<Index>(hn::Lanes(d));
  for (Index next = 0; next < p.columns; next += kColumns) {
    const Index column = std::min(next, p.columns - kColumns);
    for (Index row = 0; row < p.rows; row += 2 * lanes) {
      const Index upper = std::min(row, p.rows - lanes);
      const Index lower = std::min(row + lanes, p.rows - lanes);
      hn::Vec<Tag> sums[kColumns][2];
      for (int k = 0; k < kColumns; ++k) {
        sums[k][0] =
            p.base != nullptr ? hn::LoadU(d, p.base + (column + k) * p.out_stride + upper) : hn::Zero(d);
        sums[k][1] =
            p.base != nullptr ? hn::LoadU(d, p.base + (column + k) * p.out_stride + lower) : hn::Zero(d);
      }
      const Number* left = p.left;
      const Number* right = p.right + column * p.right_stride;
      for (Index term = 0; term < p.terms; ++term, left += p.left_stride, right += p.term_stride) {
        const auto first = hn::LoadU(d, left + upper);
        const auto second = hn::LoadU(d, left + lower);
        for (int k = 0; k < kColumns; ++k) {
          const auto factor = hn::Set(d, right[k * p.right_stride]);
          sums[k][0] = hn::MulAdd(first, factor, sums[k][0]);
          sums[k][1] = hn::MulAdd(second, factor, sums[k][1]);
        }
      }
      for (int k = 0; k < kColumns; ++k) {
        hn::StoreU(sums[k][0], d, p.out + (column + k) * p.out_stride + upper);
        hn::StoreU(sums[k][1], d, p.out + (column + k) * p.out_stride + lower);
      }
    }
  }
}

// Takes the widest vectors that the rows fill.
template <std::size_t kMostLanes, typename Number>
HWY_INLINE void multiply_within(const Product<Number>& p) {
  const hn::CappedTag<Number, kMostLanes> d;
  if (p.rows < static_cast<Index>(hn::Lanes(d))) {
    if constexpr (kMostLanes > 1) multiply_within<kMostLanes / 2>(p);
  } else if (p.columns >= 4) {
    multiply_tiles<4>(d, p);
  } else {
    multiply_tiles<1>(d, p);
  }
}

void multiply_doubles(const Product<double>& p) { multiply_within<HWY_LANES(double)>(p); }
void multiply_floats(const Product<float>& p) { multiply_within<HWY_LANES(float)>(p); }

void factor_kernel(double* columns, int rows, int size) {
  const hn::CappedTag<double, kPadding> d;
  const auto lanes = static_cast<int>(hn::Lanes(d));
  for (int at = 0; at < size; ++at) {
    double* const column = columns + at * rows;
    const auto scale = hn::Set(d, 1 / std::sqrt(column[at]));
    for (int row = 0; row < rows; row += lanes)
      hn::StoreU(scale * hn::LoadU(d, column + row), d, column + row);
    for (int later = at + 1; later < size; ++later) {
      double* const other = columns + later * rows;
      const auto share = hn::Set(d, column[later]);
      for (int row = 0; row < rows; row += lanes)
        hn::StoreU(hn::NegMulAdd(share, hn::LoadU(d, column + row), hn::LoadU(d, other + row)), d,
                   other + row);
    }
  }
}

}  // namespace canopy::integrity::dense::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::integrity::dense {

HWY_EXPORT(multiply_doubles);
HWY_EXPORT(multiply_floats);
HWY_EXPORT(factor_kernel);

void multiply(const Product<double>& product) { HWY_DYNAMIC_DISPATCH(multiply_doubles)(product); }
void multiply(const Product<float>& product) { HWY_DYNAMIC_DISPATCH(multiply_floats)(product); }
void factor_columns(double* columns, int rows, int size) {
  HWY_DYNAMIC_DISPATCH(factor_kernel)(columns, rows, size);
}

}  // namespace canopy::integrity::dense
#endif
