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
    ByteSum re[Taps];
    ByteSum im[Taps];
#pragma GCC unroll 1
    for (int n = run; n < run + kVectorsPerRun * kStep; n += kStep) {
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
      std::int32_t sums[4];
      store_totals(re[k].wide(), im[k].wide(), re[next].wide(), im[next].wide(), sums);
      for (int j = 0; j < 2 * (next - k + 1); ++j) totals[2 * k + j] += sums[j];
    }
  }
  // The carrier's middle added the same to each of its values.
  for (int k = 0; k < Taps; ++k) {
    const float added = kCarrierMiddle * frame.sums[(first + k) & 3];
    out[k] = {static_cast<float>(totals[2 * k]) - added, static_cast<float>(totals[2 * k + 1]) - added};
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
