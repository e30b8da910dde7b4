// Complex products of 16-bit fractions. Highway includes this once for each instruction set.
#if defined(CANOPY_GENERATOR_FIXED_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CANOPY_GENERATOR_FIXED_INL_H
#undef CANOPY_GENERATOR_FIXED_INL_H
#else
#define CANOPY_GENERATOR_FIXED_INL_H
#endif

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include "generator/mix_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::int16_t, kChunkSamples>;
using Vector = hn::Vec<Tag>;
inline constexpr int kLanes = hn::MaxLanes(Tag());

struct Pair {
  Vector re;
  Vector im;
};

HWY_INLINE Vector splat(int value) { return hn::Set(Tag(), static_cast<std::int16_t>(value)); }
HWY_INLINE Pair splat(Fixed value) { return {splat(value.re), splat(value.im)}; }

HWY_INLINE Vector times(Vector a, Vector b) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
  // Highway 1.0's plain version shifts by 16 bits instead of 15.
  const Vector high = hn::MulHigh(a, b);
  const auto low = hn::BitCast(hn::RebindToUnsigned<Tag>(), hn::Mul(a, b));
  const Vector carry = hn::ShiftRight<1>(hn::Add(hn::BitCast(Tag(), hn::ShiftRight<14>(low)), splat(1)));
  return hn::Add(hn::Add(high, high), carry);
#else
  return hn::MulFixedPoint15(a, b);
#endif
}

HWY_INLINE Pair times(const Pair& a, const Pair& b) {
  return {hn::Sub(times(a.re, b.re), times(a.im, b.im)), hn::Add(times(a.re, b.im), times(a.im, b.re))};
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
