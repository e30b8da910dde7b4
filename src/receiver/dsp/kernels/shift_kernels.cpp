#include "dsp/kernels/shift_kernels.h"

#include <algorithm>

#include "dsp/kernels/float_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/shift_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace {

using Wiped = Planes<std::int8_t, kFirLength>;
constexpr int kStep = 2 * kShorts;

// `weights` has the two bytes in each lane.
HWY_INLINE void wipe(const ChipFrame& frame, int first, hn::Vec<Shorts> weights, const ShiftCarrier& carrier,
                     Wiped& out) {
  const Shorts d;
  const ChipFrame::Phase& early = frame.phases[first & 3];
  const ChipFrame::Phase& late = frame.phases[(first + 1) & 3];
  for (int n = 0; n < kFirLength; n += kStep) {
    const auto between = [&](ChipFrame::Plane ChipFrame::Phase::*part, int half) HWY_ATTR {
      const auto a = hn::LoadU(Chars(), &(early.*part)[ChipFrame::kMargin + (first >> 2) + n]);
      const auto b = hn::LoadU(Chars(), &(late.*part)[ChipFrame::kMargin + ((first + 1) >> 2) + n]);
      return dot_bytes(weights, hn::BitCast(d, half == 0 ? hn::InterleaveLower(Chars(), a, b)
                                                         : hn::InterleaveUpper(Chars(), a, b)));
    };
    hn::Vec<Shorts> re[2];
    hn::Vec<Shorts> im[2];
#pragma GCC unroll 2
    for (int half = 0; half < 2; ++half) {
      const auto x = between(&ChipFrame::Phase::re, half);
      const auto y = between(&ChipFrame::Phase::im, half);
      const auto cos = hn::Load(d, &carrier.halves[half].re[n / 2]);
      const auto sin = hn::Load(d, &carrier.halves[half].im[n / 2]);
      re[half] = hn::Add(hn::MulFixedPoint15(x, cos), hn::MulFixedPoint15(y, sin));
      im[half] = hn::Sub(hn::MulFixedPoint15(y, cos), hn::MulFixedPoint15(x, sin));
    }
    hn::Store(narrowed_blocks(re[0], re[1]), Chars(), &out.re[n]);
    hn::Store(narrowed_blocks(im[0], im[1]), Chars(), &out.im[n]);
  }
}

// The sum of the values times chips(n), which are at most kNegativeChip.
template <bool Quads, typename Chips>
HWY_INLINE std::complex<float> weighted_sum(const Wiped& values, const Chips& chips) {
  constexpr int kVectorsPerRun = 8;
  static_assert(kVectorsPerRun * 2 * kNegativeChip * 128 < 32768);
  auto re = hn::Zero(Ints());
  auto im = hn::Zero(Ints());
  for (int run = 0; run < kFirLength; run += kVectorsPerRun * kStep) {
    ByteSum<Quads> run_re;
    ByteSum<Quads> run_im;
#pragma GCC unroll 8
    for (int n = run; n < run + kVectorsPerRun * kStep; n += kStep) {
      const auto weights = pinned(chips(n));
      run_re.add(weights, load_bytes(&values.re[n]));
      run_im.add(weights, load_bytes(&values.im[n]));
    }
    re = hn::Add(re, run_re.wide());
    im = hn::Add(im, run_im.wide());
  }
  std::array<std::int32_t, 4> totals{};
  store_totals(re, im, re, im, totals.data());
  return {static_cast<float>(totals[0]), static_cast<float>(totals[1])};
}

}  // namespace

// A correlation is the total, less twice the values at the negative chips.
void correlate_stretches(const ChipFrame& frame, int first, std::array<int, 2> weights,
                         const ShiftCarrier& carrier, std::span<const std::int8_t* const> codes,
                         std::complex<float>* sums) {
  Wiped wiped;
  wipe(frame, first, byte_pairs(weights[0], weights[1]), carrier, wiped);
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    const auto total = weighted_sum<Quads>(wiped, [](int /*n*/) HWY_ATTR { return byte_pairs(1, 1); });
    for (const std::int8_t* const code : codes) {
      const auto negative = weighted_sum<Quads>(wiped, [&](int n) HWY_ATTR { return load_bytes(code + n); });
      *sums++ = total - negative * (2.0F / kNegativeChip);
    }
  });
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {
namespace {

// A weight of one, and what a value is multiplied by before it is rounded. The largest still fits a byte.
constexpr float kUnitWeight = 100;
constexpr float kGain = 2;

}  // namespace

HWY_EXPORT(correlate_stretches);

ShiftCarrier::ShiftCarrier(double frequency_hz) {
  constexpr float kAmplitude = kGain * 32768 / kUnitWeight;
  const double step_cycles = frequency_hz / gnss::kChipRateHz;
  FloatFrame exact;
  fill_phasors(-(kFirLength - 1) / 2.0 * step_cycles, step_cycles, exact, 0, kFirLength);
  for (int n = 0; n < kFirLength; ++n) {
    Planes<std::int16_t, kFirLength / 2>& half = halves[n / 8 % 2];
    half.re[n / 16 * 8 + n % 8] = static_cast<std::int16_t>(std::lrint(kAmplitude * exact.re[n]));
    half.im[n / 16 * 8 + n % 8] = static_cast<std::int16_t>(std::lrint(kAmplitude * exact.im[n]));
  }
}

void correlate_stretches(const ChipFrame& frame, int first, std::array<float, 2> weights,
                         const ShiftCarrier& carrier, std::span<const std::int8_t* const> codes,
                         std::span<std::complex<float>> sums) {
  const auto byte = [](float weight) {
    return std::clamp(static_cast<int>(std::lrint(kUnitWeight * weight)), 0, int{INT8_MAX});
  };
  HWY_DYNAMIC_DISPATCH(correlate_stretches)
  (frame, first, {byte(weights[0]), byte(weights[1])}, carrier, codes, sums.data());
  for (std::complex<float>& sum : sums.first(codes.size())) sum /= kGain;
}

}  // namespace canopy::dsp
#endif
