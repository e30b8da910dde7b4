// Complex arithmetic on vectors of floats. Highway includes this once for each instruction set.
#if defined(CANOPY_DSP_COMPLEX_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CANOPY_DSP_COMPLEX_INL_H
#undef CANOPY_DSP_COMPLEX_INL_H
#else
#define CANOPY_DSP_COMPLEX_INL_H
#endif

#include <hwy/highway.h>

#include <complex>

#include "dsp/kernels/buffers.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::CappedTag<float, kChunk / 2>;
inline constexpr int kLanes = hn::MaxLanes(Floats());

struct Complex {
  hn::Vec<Floats> re;
  hn::Vec<Floats> im;
};

template <int Size>
HWY_INLINE Complex load(const Planes<float, Size>& planes, int at) {
  return {hn::Load(Floats(), &planes.re[at]), hn::Load(Floats(), &planes.im[at])};
}

HWY_INLINE void store(const Complex& value, FloatFrame& frame, int at) {
  hn::Store(value.re, Floats(), &frame.re[at]);
  hn::Store(value.im, Floats(), &frame.im[at]);
}

HWY_INLINE Complex broadcast(std::complex<float> value) {
  return {hn::Set(Floats(), value.real()), hn::Set(Floats(), value.imag())};
}

HWY_INLINE Complex plus(const Complex& a, const Complex& b) {
  return {hn::Add(a.re, b.re), hn::Add(a.im, b.im)};
}

HWY_INLINE Complex minus(const Complex& a, const Complex& b) {
  return {hn::Sub(a.re, b.re), hn::Sub(a.im, b.im)};
}

HWY_INLINE Complex times(const Complex& a, const Complex& b) {
  return {hn::NegMulAdd(a.im, b.im, hn::Mul(a.re, b.re)), hn::MulAdd(a.im, b.re, hn::Mul(a.re, b.im))};
}

HWY_INLINE Complex times_conjugate(const Complex& a, const Complex& b) {
  return {hn::MulAdd(a.im, b.im, hn::Mul(a.re, b.re)), hn::NegMulAdd(a.re, b.im, hn::Mul(a.im, b.re))};
}

// a * scale + b.
HWY_INLINE Complex scale_add(const Complex& a, hn::Vec<Floats> scale, const Complex& b) {
  return {hn::MulAdd(a.re, scale, b.re), hn::MulAdd(a.im, scale, b.im)};
}

HWY_INLINE hn::Vec<Floats> power(const Complex& a) { return hn::MulAdd(a.re, a.re, hn::Mul(a.im, a.im)); }

HWY_INLINE float total(hn::Vec<Floats> values) { return hn::GetLane(hn::SumOfLanes(Floats(), values)); }

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
