// Products of bytes, added in pairs, which Highway 1.0 lacks. Highway includes this once for each instruction
// set.
#if defined(CANOPY_BASE_DOT_BYTES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CANOPY_BASE_DOT_BYTES_INL_H
#undef CANOPY_BASE_DOT_BYTES_INL_H
#else
#define CANOPY_BASE_DOT_BYTES_INL_H
#endif

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// For each 16-bit lane of two whole vectors, the dot product of its bytes in `a` with its signed bytes in
// `b`, which must fit the lane. The bytes of `a` are unsigned on x86 and signed elsewhere, so values from 0
// to 127 suit all processors.
template <typename Shorts>
HWY_INLINE Shorts dot_bytes(Shorts a, Shorts b) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return {_mm512_maddubs_epi16(a.raw, b.raw)};
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  return {_mm256_maddubs_epi16(a.raw, b.raw)};
#elif HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3
  return {_mm_maddubs_epi16(a.raw, b.raw)};
#elif HWY_ARCH_ARM_A64 && HWY_TARGET == HWY_NEON
  const int8x16_t x = vreinterpretq_s8_s16(a.raw);
  const int8x16_t y = vreinterpretq_s8_s16(b.raw);
  return Shorts(vpaddq_s16(vmull_s8(vget_low_s8(x), vget_low_s8(y)), vmull_high_s8(x, y)));
#else
  namespace hn = hwy::HWY_NAMESPACE;
  const auto low = [](Shorts pair) { return hn::ShiftRight<8>(hn::ShiftLeft<8>(pair)); };
  return hn::Add(hn::Mul(low(a), low(b)), hn::Mul(hn::ShiftRight<8>(a), hn::ShiftRight<8>(b)));
#endif
}

}  // namespace canopy::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
