#include "dsp/kernels/chip_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/chip_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// A 16-bit lane takes four products from each vector, and can hold those of this many.
constexpr int kVectorsPerRun = 16;
static_assert(kVectorsPerRun * 4 * kNegativeChip * ChipFrame::kMostValue < 32768);

template <int Taps, bool Quads>
HWY_INLINE void correlate_taps(const ChipFrame& frame, int first, const std::int8_t* code,
                               const ChipCarrier& carrier, const std::complex<float>& factor, float* out) {
  const hn::FixedTag<float, 4> four;
  constexpr int kStep = 2 * kShorts;
  constexpr int kRun = Quads ? kFirLength : kVectorsPerRun * kStep;
  const std::int8_t* values[Taps];
  for (int k = 0; k < Taps; ++k) {
    values[k] = &frame.phases[(first + k) & 3].re[ChipFrame::kMargin + ((first + k) >> 2)];
  }
  // Each holds two taps. The carrier's middle adds the same to each of a phase's values.
  hn::Vec<decltype(four)> totals[(Taps + 1) / 2];
#pragma GCC unroll 4
  for (int k = 0; k < Taps; k += 2) {
    const auto sums = hn::ConcatLowerLower(four, hn::Set(four, frame.sums[(first + k + 1) & 3]),
                                           hn::Set(four, frame.sums[(first + k) & 3]));
    totals[k / 2] = hn::Mul(sums, hn::Set(four, -kCarrierMiddle));
  }
  for (int run = 0; run < kFirLength; run += kRun) {
    ByteSum<Quads> re[Taps];
    ByteSum<Quads> im[Taps];
#pragma GCC unroll 1
    for (int n = run; n < run + kRun; n += kStep) {
      __builtin_prefetch(code + n + gnss::kChipsPerMs, 0, 2);  // for the next frame
      const auto chips = pinned(load_bytes(code + n));
      const auto cos = hn::Xor(chips, load_bytes(&carrier.re[n]));
      const auto sin = hn::Xor(chips, load_bytes(&carrier.im[n]));
      const auto minus_sin = hn::Xor(sin, byte_pairs(kNegativeChip, kNegativeChip));
#pragma GCC unroll 8
      for (int k = 0; k < Taps; ++k) {
        const auto x = pinned(load_bytes(values[k] + n));
        const auto y = pinned(load_bytes(values[k] + offsetof(ChipFrame::Phase, im) + n));
        re[k].add(cos, x);
        im[k].add(minus_sin, x);
        re[k].add(sin, y);
        im[k].add(cos, y);
      }
    }
#pragma GCC unroll 4
    for (int k = 0; k < Taps; k += 2) {
      const int next = std::min(k + 1, Taps - 1);
      const auto sums = four_totals(Ints(), re[k].wide(), im[k].wide(), re[next].wide(), im[next].wide());
      totals[k / 2] = hn::Add(totals[k / 2], hn::ConvertTo(four, sums));
    }
  }
  const auto crossed = hn::OddEven(hn::Set(four, factor.imag()), hn::Set(four, -factor.imag()));
#pragma GCC unroll 4
  for (int k = 0; k < Taps; k += 2) {
    const auto straight =
        hn::MulAdd(totals[k / 2], hn::Set(four, factor.real()), hn::LoadU(four, out + 2 * k));
    hn::StoreU(hn::MulAdd(hn::Reverse2(four, totals[k / 2]), crossed, straight), four, out + 2 * k);
  }
}

void correlate_chips(const ChipFrame& frame, int first, const std::int8_t* code, const ChipCarrier& carrier,
                     const std::complex<float>& factor, float* out) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    correlate_taps<hal::kPilotTaps, Quads>(frame, first, code, carrier, factor, out);
  });
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(correlate_chips);

void correlate_chips(const ChipFrame& frame, int first, const std::int8_t* code, const ChipCarrier& carrier,
                     const std::complex<float>& factor, ChipSums& sums) {
  HWY_DYNAMIC_DISPATCH(correlate_chips)
  (frame, first, code, carrier, factor, reinterpret_cast<float*>(sums.data()));
}

}  // namespace canopy::dsp
#endif
