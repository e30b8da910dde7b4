#include "integrity/tridiagonal.h"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "integrity/tridiagonal.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::integrity::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
// No wider, so that AVX2 and AVX-512 give the same digits.
using Four = hn::CappedTag<double, Tridiagonal::kLanes>;
constexpr int kStride = Tridiagonal::kMostSize;

// Both lists are padded to whole vectors.
HWY_INLINE double dot(const double* first, const double* second, int count) {
  const Four d;
  auto sum = hn::Zero(d);
  for (int i = 0; i < count; i += static_cast<int>(hn::Lanes(d)))
    sum = hn::MulAdd(hn::LoadU(d, first + i), hn::LoadU(d, second + i), sum);
  return hn::GetLane(hn::SumOfLanes(d, sum));
}

// Reflects the top left `size` rows and columns from both sides. The axis is zero beyond those, so the rows
// that pad the last vectors do no harm.
HWY_INLINE void reflect(double* matrix, const double* axis, double gain, int size) {
  const Four d;
  const auto lanes = static_cast<int>(hn::Lanes(d));
  HWY_ALIGN double image[kStride];
  for (int row = 0; row < size; row += 2 * lanes) {
    auto upper = hn::Zero(d);
    auto lower = hn::Zero(d);
    for (int column = 0; column < size; ++column) {
      const auto factor = hn::Set(d, axis[column]);
      upper = hn::MulAdd(hn::LoadU(d, matrix + column * kStride + row), factor, upper);
      lower = hn::MulAdd(hn::LoadU(d, matrix + column * kStride + row + lanes), factor, lower);
    }
    hn::StoreU(hn::Set(d, gain) * upper, d, image + row);
    hn::StoreU(hn::Set(d, gain) * lower, d, image + row + lanes);
  }
  const auto along = hn::Set(d, gain / 2 * dot(axis, image, size));
  for (int row = 0; row < size; row += lanes)
    hn::StoreU(hn::NegMulAdd(along, hn::LoadU(d, axis + row), hn::LoadU(d, image + row)), d, image + row);
  for (int row = 0; row < size; row += lanes) {
    const auto axes = hn::LoadU(d, axis + row);
    const auto images = hn::LoadU(d, image + row);
    for (int column = 0; column < size; ++column) {
      double* const at = matrix + column * kStride + row;
      const auto less = hn::NegMulAdd(axes, hn::Set(d, image[column]), hn::LoadU(d, at));
      hn::StoreU(hn::NegMulAdd(images, hn::Set(d, axis[column]), less), d, at);
    }
  }
}

// Clears the columns from the last one back, so that what is left to do always begins with a whole vector.
void reduce_kernel(double* matrix, int size, double* diagonal, double* beside, double* gains) {
  for (int k = size - 1; k > 0; --k) {
    double* const axis = matrix + k * kStride;
    diagonal[k] = axis[k];
    for (int i = 0; i < Tridiagonal::kLanes && k + i < kStride; ++i) axis[k + i] = 0;
    const double length2 = dot(axis, axis, k);
    const double last = axis[k - 1];
    beside[k - 1] = -std::copysign(std::sqrt(length2), last);
    axis[k - 1] -= beside[k - 1];
    gains[k] = length2 > 1e-200 ? 1 / (length2 - last * beside[k - 1]) : 0;
    reflect(matrix, axis, gains[k], k);
  }
  diagonal[0] = matrix[0];
  gains[0] = 0;
}

// As many values lie under a shift as the leading minors of the shifted matrix change their sign. Each round
// tries three shifts for each value, and so quarters its interval. `most_under` is each value's rank from the
// smallest.
void values_kernel(const double* diagonal, const double* beside2, int size, double norm,
                   const std::int64_t* most_under, double* values) {
  constexpr int kShifts = 3;
  constexpr int kRounds = 22;
  const Four d;
  const hn::RebindToSigned<Four> counts;
  const hn::RebindToUnsigned<Four> bits;
  for (std::size_t lane = 0; lane < Tridiagonal::kLanes; lane += hn::Lanes(d)) {
    auto low = hn::Set(d, -norm);
    double width = 2 * norm;
    for (int round = 0; round < kRounds; ++round) {
      width /= kShifts + 1;
      hn::Vec<Four> shift[kShifts];
      hn::Vec<Four> minor[kShifts];
      hn::Vec<Four> before[kShifts];
      hn::Vec<decltype(bits)> under[kShifts];
      for (int k = 0; k < kShifts; ++k) {
        shift[k] = low + hn::Set(d, (k + 1) * width);
        minor[k] = hn::Set(d, 1);
        before[k] = hn::Zero(d);
        under[k] = hn::Zero(bits);
      }
      for (int i = 0; i < size; ++i) {
        for (int k = 0; k < kShifts; ++k) {
          const auto next =
              hn::MulSub(hn::Set(d, diagonal[i]) - shift[k], minor[k], hn::Set(d, beside2[i]) * before[k]);
          under[k] += hn::ShiftRight<63>(hn::BitCast(bits, hn::Xor(next, minor[k])));
          before[k] = minor[k];
          minor[k] = next;
        }
      }
      for (int k = 0; k < kShifts; ++k) {
        const auto is_past = hn::BitCast(counts, under[k]) > hn::LoadU(counts, most_under + lane);
        low = hn::IfThenElse(hn::RebindMask(d, is_past), low, shift[k]);
      }
    }
    hn::StoreU(low + hn::Set(d, width / 2), d, values + lane);
  }
}

void back_kernel(const double* axes, const double* gains, int size, double* vectors) {
  constexpr int kLanes = Tridiagonal::kLanes;
  const Four d;
  for (double* first = vectors; first < vectors + kLanes; first += hn::Lanes(d)) {
    for (int k = 1; k < size; ++k) {
      const double* const axis = axes + k * kStride;
      // The axis has a zero at k, which pads the last pair.
      auto even = hn::Zero(d);
      auto odd = hn::Zero(d);
      for (int i = 0; i < k; i += 2) {
        even = hn::MulAdd(hn::Set(d, axis[i]), hn::LoadU(d, first + kLanes * i), even);
        odd = hn::MulAdd(hn::Set(d, axis[i + 1]), hn::LoadU(d, first + kLanes * (i + 1)), odd);
      }
      const auto along = hn::Set(d, gains[k]) * (even + odd);
      for (int i = 0; i < k; ++i) {
        double* const at = first + kLanes * i;
        hn::StoreU(hn::NegMulAdd(along, hn::Set(d, axis[i]), hn::LoadU(d, at)), d, at);
      }
    }
  }
}

}  // namespace canopy::integrity::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::integrity {

HWY_EXPORT(reduce_kernel);
HWY_EXPORT(values_kernel);
HWY_EXPORT(back_kernel);

Tridiagonal::Tridiagonal(const Eigen::MatrixXd& matrix)
    : diagonal(matrix.rows()), beside(matrix.rows() - 1), gains(matrix.rows()) {
  const auto size = static_cast<int>(matrix.rows());
  axes.leftCols(size).setZero();
  axes.topLeftCorner(size, size) = matrix.selfadjointView<Eigen::Lower>();
  HWY_DYNAMIC_DISPATCH(reduce_kernel)(axes.data(), size, diagonal.data(), beside.data(), gains.data());
  norm = diagonal.abs().maxCoeff() + 2 * beside.abs().maxCoeff();
}

Tridiagonal::Values Tridiagonal::leading_values() const {
  // With this norm the minors cannot overflow, and they underflow only very near a value of many vectors.
  constexpr double kNorm = 1e5;
  // A minor of zero must be followed by one of the other sign, so no term beside the diagonal may vanish.
  constexpr double kLeastBeside2 = 1e-30;
  const auto size = static_cast<int>(diagonal.size());
  const double scale = kNorm / norm;
  const Line scaled = scale * diagonal;
  Line beside2(size);
  beside2 << 0, (scale * beside).square() + kLeastBeside2;
  const std::array<std::int64_t, kLanes> most_under{size - 1, size - 2, size - 3, size - 4};
  Values values;
  HWY_DYNAMIC_DISPATCH(values_kernel)
  (scaled.data(), beside2.data(), size, kNorm, most_under.data(), values.data());
  return values / scale;
}

void Tridiagonal::reflect_back(Vectors& vectors) const {
  HWY_DYNAMIC_DISPATCH(back_kernel)
  (axes.data(), gains.data(), static_cast<int>(gains.size()), vectors.data());
}

}  // namespace canopy::integrity
#endif
