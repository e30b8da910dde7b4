#include "correlation/lag_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "correlation/lag_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::device::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

using LagVector = hn::CappedTag<float, 16>;
constexpr int kLagLanes = hn::MaxLanes(LagVector());
// The sums of three vectors are kept in registers together, so that no addition waits for the one before.
constexpr int kVectors = 3;
static_assert(kLags % (kVectors * kLagLanes) == 0);

void sum_products(const Series& series, int first, int end, float* out_re, float* out_im) {
  const LagVector d;
  for (int lag = 0; lag < kLags; lag += kVectors * kLagLanes) {
    hn::Vec<LagVector> re[kVectors];
    hn::Vec<LagVector> im[kVectors];
    for (int v = 0; v < kVectors; ++v) re[v] = im[v] = hn::Zero(d);
    for (int b = std::max(first, lag); b < end; ++b) {
      const auto x = hn::Set(d, *series.re_back_from(b));
      const auto y = hn::Set(d, *series.im_back_from(b));
#pragma GCC unroll 3
      for (std::ptrdiff_t v = 0; v < kVectors; ++v) {
        const auto earlier_x = hn::LoadU(d, series.re_back_from(b) + lag + v * kLagLanes);
        const auto earlier_y = hn::LoadU(d, series.im_back_from(b) + lag + v * kLagLanes);
        re[v] = hn::MulAdd(earlier_x, x, hn::MulAdd(earlier_y, y, re[v]));
        im[v] = hn::MulAdd(earlier_x, y, hn::NegMulAdd(earlier_y, x, im[v]));
      }
    }
    for (std::ptrdiff_t v = 0; v < kVectors; ++v) {
      hn::StoreU(re[v], d, out_re + lag + v * kLagLanes);
      hn::StoreU(im[v], d, out_im + lag + v * kLagLanes);
    }
  }
}

// Two symmetric matrices, each times its own row.
void multiply_rows(const float* cos, const float* sin, const float* in_re, const float* in_im, float* out_re,
                   float* out_im) {
  const LagVector d;
  for (int from = 0; from < kLags; from += kVectors * kLagLanes) {
    hn::Vec<LagVector> re[kVectors];
    hn::Vec<LagVector> im[kVectors];
    for (int v = 0; v < kVectors; ++v) re[v] = im[v] = hn::Zero(d);
    for (std::ptrdiff_t k = 0; k < kLags; ++k) {
#pragma GCC unroll 3
      for (std::ptrdiff_t v = 0; v < kVectors; ++v) {
        const std::ptrdiff_t at = k * kLags + from + v * kLagLanes;
        re[v] = hn::MulAdd(hn::LoadU(d, cos + at), hn::Set(d, in_re[k]), re[v]);
        im[v] = hn::MulAdd(hn::LoadU(d, sin + at), hn::Set(d, in_im[k]), im[v]);
      }
    }
    for (std::ptrdiff_t v = 0; v < kVectors; ++v) {
      hn::StoreU(re[v], d, out_re + from + v * kLagLanes);
      hn::StoreU(im[v], d, out_im + from + v * kLagLanes);
    }
  }
}

// The whole octaves go into the exponent's bits, and a cubic gives the rest to a thousandth.
void exponentiate_floats(float* values, std::size_t count, float highest) {
  const LagVector d;
  const hn::RebindToSigned<LagVector> ints;
  constexpr float kLeastOctaves = -40;
  for (std::size_t i = 0; i < count; i += kLagLanes) {
    const auto below = hn::Sub(hn::LoadU(d, values + i), hn::Set(d, highest));
    const auto octaves =
        hn::Max(hn::Mul(below, hn::Set(d, std::numbers::log2e_v<float>)), hn::Set(d, kLeastOctaves));
    const auto whole = hn::NearestInt(octaves);
    const auto x = hn::Mul(hn::Sub(octaves, hn::ConvertTo(d, whole)), hn::Set(d, std::numbers::ln2_v<float>));
    auto rest = hn::MulAdd(x, hn::Set(d, 1.0F / 6), hn::Set(d, 0.5F));
    rest = hn::MulAdd(x, hn::MulAdd(x, rest, hn::Set(d, 1.0F)), hn::Set(d, 1.0F));
    hn::StoreU(hn::BitCast(d, hn::Add(hn::BitCast(ints, rest), hn::ShiftLeft<23>(whole))), d, values + i);
  }
}

}  // namespace canopy::device::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::device {
namespace {

struct Turns {
  Turns() {
    for (int a = 0; a < kLags; ++a) {
      for (int b = 0; b < kLags; ++b) {
        const double rad = 2 * kPi * gnss::kBitS * kStepHz * a * b;
        cos[a * kLags + b] = static_cast<float>(std::cos(rad));
        sin[a * kLags + b] = static_cast<float>(std::sin(rad));
      }
    }
  }

  alignas(64) std::array<float, std::size_t{kLags} * kLags> cos{};
  alignas(64) std::array<float, std::size_t{kLags} * kLags> sin{};
};

}  // namespace

HWY_EXPORT(sum_products);
HWY_EXPORT(multiply_rows);
HWY_EXPORT(exponentiate_floats);

ComplexRow autocorrelate(const Series& series, int first, int end) {
  ComplexRow sums;
  HWY_DYNAMIC_DISPATCH(sum_products)(series, first, end, sums.re.data(), sums.im.data());
  return sums;
}

ComplexRow transform(const ComplexRow& row) {
  static const Turns turns;
  ComplexRow out;
  HWY_DYNAMIC_DISPATCH(multiply_rows)
  (turns.cos.data(), turns.sin.data(), row.re.data(), row.im.data(), out.re.data(), out.im.data());
  return out;
}

void exponentiate(std::span<float> values, float highest) {
  HWY_DYNAMIC_DISPATCH(exponentiate_floats)(values.data(), values.size(), highest);
}

}  // namespace canopy::device
#endif
