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

template <int Taps>
HWY_INLINE void correlate_taps(const ChipFrame& frame, int first, const std::int8_t* code,
                               const ChipCarrier& carrier, std::complex<float>* out) {
  constexpr int kStep = 2 * kShorts;
  const std::int8_t* values[Taps];
  for (int k = 0; k < Taps; ++k) {
    values[k] = &frame.phases[(first + k) & 3].re[ChipFrame::kMargin + ((first + k) >> 2)];
  }
  std::int32_t totals[2 * Taps] = {};
  for (int run = 0; run < kFirLength; run += kVectorsPerRun * kStep) {
    hn::Vec<Shorts> re[Taps];
    hn::Vec<Shorts> im[Taps];
    for (int k = 0; k < Taps; ++k) re[k] = im[k] = hn::Zero(Shorts());
#pragma GCC unroll 1
    for (int n = run; n < run + kVectorsPerRun * kStep; n += kStep) {
      const auto chips = pinned(load_bytes(code + n));
      const auto cos = hn::Xor(chips, load_bytes(&carrier.re[n]));
      const auto sin = hn::Xor(chips, load_bytes(&carrier.im[n]));
#pragma GCC unroll 8
      for (int k = 0; k < Taps; ++k) {
        const auto x = pinned(load_bytes(values[k] + n));
        const auto y = pinned(load_bytes(values[k] + offsetof(ChipFrame::Phase, im) + n));
        re[k] = pinned(hn::Add(re[k], hn::Add(dot_bytes(cos, x), dot_bytes(sin, y))));
        im[k] = pinned(hn::Add(im[k], hn::Sub(dot_bytes(cos, y), dot_bytes(sin, x))));
      }
    }
#pragma GCC unroll 4
    for (int k = 0; k < Taps; k += 2) {
      const int next = std::min(k + 1, Taps - 1);
      std::int32_t sums[4];
      store_totals(widened(re[k]), widened(im[k]), widened(re[next]), widened(im[next]), sums);
      for (int j = 0; j < 2 * (next - k + 1); ++j) totals[2 * k + j] += sums[j];
    }
  }
  // The carrier's middle added the same to each of its values.
  for (int k = 0; k < Taps; ++k) {
    const std::complex<float> sum = frame.sums[(first + k) & 3];
    out[k] = {static_cast<float>(totals[2 * k]) - kCarrierMiddle * (sum.real() + sum.imag()),
              static_cast<float>(totals[2 * k + 1]) - kCarrierMiddle * (sum.imag() - sum.real())};
  }
}

void correlate_chips(const ChipFrame& frame, int first, const std::int8_t* code, const ChipCarrier& carrier,
                     std::span<std::complex<float>> out) {
  if (out.size() == 2) return correlate_taps<2>(frame, first, code, carrier, out.data());
  correlate_taps<hal::kPilotTaps>(frame, first, code, carrier, out.data());
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(correlate_chips);

template <int Taps>
std::array<std::complex<float>, Taps> correlate_chips(const ChipFrame& frame, int first,
                                                      const std::int8_t* code, const ChipCarrier& carrier) {
  std::array<std::complex<float>, Taps> taps;
  HWY_DYNAMIC_DISPATCH(correlate_chips)(frame, first, code, carrier, taps);
  return taps;
}

template std::array<std::complex<float>, 2> correlate_chips<2>(const ChipFrame&, int, const std::int8_t*,
                                                               const ChipCarrier&);
template std::array<std::complex<float>, hal::kPilotTaps> correlate_chips<hal::kPilotTaps>(
    const ChipFrame&, int, const std::int8_t*, const ChipCarrier&);

}  // namespace canopy::dsp
#endif
