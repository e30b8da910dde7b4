#include "dsp/kernels/fir_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/fir_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// A frame as pairs of successive I's and pairs of successive Q's, unsigned. A wide frame's pairs are dealt to
// two rows in turn. So in either frame one 16-bit lane is one output value.
class PairRows {
 public:
  HWY_INLINE explicit PairRows(std::span<const hal::Sample> frame)
      : wide_(frame.size() == kWideFrame ? 1 : 0) {
    const Shorts d;
    const auto* bytes = reinterpret_cast<const std::int8_t*>(frame.data());
    for (auto& part : rows_) {
      for (Row& row : part) {
        std::fill_n(row, kChunk, kZeros);
        std::fill_n(row + kChunk + kFirLength, kChunk, kZeros);
      }
    }
    for (int n = 0; n < kFirLength; n += kShorts) {
      hn::Vec<Shorts> first[2];
      hn::Vec<Shorts> second[2];
      split(bytes + (4 * n << wide_), first);
      if (wide_ == 0) {
        for (int part = 0; part < 2; ++part) hn::Store(first[part], d, rows_[part][0] + kChunk + n);
        continue;
      }
      split(bytes + 8 * n + 4 * kShorts, second);
      for (int part = 0; part < 2; ++part) {
        hn::Store(hn::ConcatEven(d, second[part], first[part]), d, rows_[part][0] + kChunk + n);
        hn::Store(hn::ConcatOdd(d, second[part], first[part]), d, rows_[part][1] + kChunk + n);
      }
    }
  }

  // sums[output][0 for I, 1 for Q], for a vector of values from `n` on.
  template <int Outputs>
  HWY_INLINE void filter(const FirTaps<Outputs>& taps, int n, hn::Vec<Shorts> (&sums)[Outputs][2]) const {
    const auto spread = [](std::int32_t twice) { return hn::BitCast(Shorts(), hn::Set(Ints(), twice)); };
#pragma GCC unroll 4
    for (int k = 0; k < Outputs; ++k) sums[k][0] = sums[k][1] = spread(taps.start[k]);
    for (int j = 0; j < taps.pairs; ++j) {
      const int pair = taps.first_pair + j;
      const auto re = load_once(rows_[0][pair & wide_] + kChunk + n + (pair >> wide_));
      const auto im = load_once(rows_[1][pair & wide_] + kChunk + n + (pair >> wide_));
#pragma GCC unroll 4
      for (int k = 0; k < Outputs; ++k) {
        const auto weights = spread(taps.weights[j][k]);
        sums[k][0] = pinned(hn::Add(sums[k][0], dot_bytes(re, weights)));
        sums[k][1] = pinned(hn::Add(sums[k][1], dot_bytes(im, weights)));
      }
    }
  }

 private:
  using Row = std::int16_t[kFirLength + 2 * kChunk];
  static constexpr auto kZeros = static_cast<std::int16_t>(0x8080);

  static HWY_INLINE void split(const std::int8_t* bytes, hn::Vec<Shorts> (&parts)[2]) {
    const Chars d;
    const auto low = hn::LoadU(d, bytes);
    const auto high = hn::LoadU(d, bytes + 2 * kShorts);
    parts[0] = hn::Xor(hn::BitCast(Shorts(), hn::ConcatEven(d, high, low)), hn::Set(Shorts(), kZeros));
    parts[1] = hn::Xor(hn::BitCast(Shorts(), hn::ConcatOdd(d, high, low)), hn::Set(Shorts(), kZeros));
  }

  alignas(64) Row rows_[2][2];
  int wide_;
};

HWY_INLINE hn::Vec<Shorts> scaled(hn::Vec<Shorts> sum, std::int16_t gain, std::int16_t most) {
  const Shorts d;
  return hn::Clamp(hn::MulFixedPoint15(sum, hn::Set(d, gain)), hn::Set(d, static_cast<std::int16_t>(-most)),
                   hn::Set(d, most));
}

// The sums and the energy of a phase's values.
HWY_INLINE std::array<std::int32_t, 4> add_up(const ChipFrame::Phase& phase) {
  // As many squares of ChipFrame::kMostValue as a 16-bit lane can hold.
  constexpr int kRun = 8 * 2 * kShorts;
  const auto square = [](hn::Vec<Shorts> pairs) {
    const auto size = hn::BitCast(Shorts(), hn::Abs(hn::BitCast(Chars(), pairs)));
    return dot_bytes(size, size);
  };
  auto re = hn::Zero(Shorts());
  auto im = hn::Zero(Shorts());
  auto energy = hn::Zero(Ints());
  for (int run = 0; run < kFirLength; run += kRun) {
    auto re_squares = hn::Zero(Shorts());
    auto im_squares = hn::Zero(Shorts());
    for (int n = ChipFrame::kMargin + run; n < ChipFrame::kMargin + run + kRun; n += 2 * kShorts) {
      const auto x = load_bytes(&phase.re[n]);
      const auto y = load_bytes(&phase.im[n]);
      re = hn::Add(re, dot_bytes(byte_pairs(1, 1), x));
      im = hn::Add(im, dot_bytes(byte_pairs(1, 1), y));
      re_squares = hn::Add(re_squares, square(x));
      im_squares = hn::Add(im_squares, square(y));
    }
    energy = hn::Add(energy, hn::Add(widened(re_squares), widened(im_squares)));
  }
  std::array<std::int32_t, 4> totals{};
  store_totals(widened(re), widened(im), energy, energy, totals.data());
  return totals;
}

void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out) {
  const hn::Rebind<std::int8_t, Shorts> bytes;
  const PairRows rows(frame);
  const std::int16_t gain = taps.gain;
  for (int n = 0; n < kFirLength; n += kShorts) {
    hn::Vec<Shorts> sums[kChipPhases][2];
    rows.filter(taps.chunks[n / kChunk], n, sums);
#pragma GCC unroll 4
    for (int k = 0; k < kChipPhases; ++k) {
      hn::Store(hn::DemoteTo(bytes, scaled(sums[k][0], gain, ChipFrame::kMostValue)), bytes,
                &out.phases[k].re[ChipFrame::kMargin + n]);
      hn::Store(hn::DemoteTo(bytes, scaled(sums[k][1], gain, ChipFrame::kMostValue)), bytes,
                &out.phases[k].im[ChipFrame::kMargin + n]);
    }
  }
  for (ChipFrame::Phase& phase : out.phases) phase.re.back() = phase.im.back() = 0;
  out.energy = 0;
  for (int k = 0; k < kChipPhases; ++k) {
    const std::array<std::int32_t, 4> totals = add_up(out.phases[k]);
    out.sums[k] = {static_cast<float>(totals[0]), static_cast<float>(totals[1])};
    out.energy += static_cast<float>(totals[2]) / kChipPhases;
  }
}

void halve_rate(std::span<const hal::Sample> frame, const FirTaps<2>& taps, std::int16_t gain,
                hal::Sample* out) {
  const Shorts d;
  const PairRows rows(frame);
  const auto samples = [&](const hn::Vec<Shorts>(&sum)[2]) {
    return hn::Or(hn::And(scaled(sum[0], gain, 127), hn::Set(d, 255)),
                  hn::ShiftLeft<8>(scaled(sum[1], gain, 127)));
  };
  for (int n = 0; n < kFirLength; n += kShorts) {
    hn::Vec<Shorts> sums[2][2];
    rows.filter(taps, n, sums);
    alignas(64) std::int16_t both[2 * kShorts];
    hn::StoreInterleaved2(samples(sums[0]), samples(sums[1]), d, both);
    hwy::CopyBytes<sizeof both>(both, reinterpret_cast<std::int8_t*>(out + 2 * n));
  }
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(filter_chips);
HWY_EXPORT(halve_rate);

void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out) {
  HWY_DYNAMIC_DISPATCH(filter_chips)(frame, taps, out);
}

void halve_rate(std::span<const hal::Sample, kWideFrame> frame, const FirTaps<2>& taps, std::int16_t gain,
                std::span<hal::Sample, kFrame> out) {
  HWY_DYNAMIC_DISPATCH(halve_rate)(frame, taps, gain, out.data());
}

}  // namespace canopy::dsp
#endif
