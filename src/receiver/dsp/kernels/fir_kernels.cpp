#include "dsp/kernels/fir_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/fir_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// A pair of biased samples.
constexpr auto kZeros = static_cast<std::int16_t>(kSampleBias * 0x101);

// Values with zeros on both sides.
template <int Size>
struct PaddedRow {
  HWY_INLINE PaddedRow() {
    std::fill_n(padded, kChunk, kZeros);
    std::fill_n(padded + kChunk + Size, kChunk, kZeros);
  }
  HWY_INLINE std::int16_t* at(int n) { return padded + kChunk + n; }

  alignas(64) std::int16_t padded[Size + 2 * kChunk];
};

// Splits two vectors of samples into pairs of successive I's and pairs of successive Q's.
HWY_INLINE void split(const hal::Sample* from, hn::Vec<Shorts> (&parts)[2]) {
  const auto low = hn::BitCast(Chars(), load_biased(from));
  const auto high = hn::BitCast(Chars(), load_biased(from + kShorts));
  parts[0] = hn::BitCast(Shorts(), hn::ConcatEven(Chars(), high, low));
  parts[1] = hn::BitCast(Shorts(), hn::ConcatOdd(Chars(), high, low));
}

// A wide frame's pairs are dealt to two rows in turn. So in either band one 16-bit lane is one chip.
template <int Rows>
HWY_INLINE void deal_pairs(const hal::Sample* frame, PaddedRow<kFirLength> (&rows)[2][Rows]) {
  const Shorts d;
  for (int n = 0; n < kFirLength; n += kShorts) {
    hn::Vec<Shorts> parts[Rows][2];
    for (int k = 0; k < Rows; ++k) split(frame + 2 * (Rows * n + k * kShorts), parts[k]);
    for (int part = 0; part < 2; ++part) {
      if constexpr (Rows == 1) {
        hn::Store(parts[0][part], d, rows[part][0].at(n));
      } else {
        hn::Store(hn::ConcatEven(d, parts[1][part], parts[0][part]), d, rows[part][0].at(n));
        hn::Store(hn::ConcatOdd(d, parts[1][part], parts[0][part]), d, rows[part][1].at(n));
      }
    }
  }
}

HWY_INLINE void store_chips(hn::Vec<Shorts> re, hn::Vec<Shorts> im, ChipFrame::Phase& phase, int n) {
  const hn::Half<Chars> half;
  const auto both = hn::Clamp(narrowed(re, im), hn::Set(Chars(), -ChipFrame::kMostValue),
                              hn::Set(Chars(), ChipFrame::kMostValue));
  hn::Store(hn::LowerHalf(half, both), half, &phase.re[ChipFrame::kMargin + n]);
  hn::Store(hn::UpperHalf(half, both), half, &phase.im[ChipFrame::kMargin + n]);
}

template <hal::Band Band, bool Quads>
HWY_INLINE void filter_band(const hal::Sample* frame, const ChipTaps& taps, ChipFrame& out,
                            std::span<const hal::Sample> upcoming) {
  constexpr int kRows = hal::samples_per_ms(Band) / kFrame;
  constexpr int kPairs = tap_pairs(Band);
  PaddedRow<kFirLength> rows[2][kRows];
  deal_pairs(frame, rows);
  const auto gain = hn::Set(Shorts(), taps.gain);
  const hal::Sample* const ahead =
      std::ssize(upcoming) == hal::samples_per_ms(Band) ? upcoming.data() : frame;
  for (int n = 0; n < kFirLength; n += kShorts) {
    constexpr int kLine = 64 / sizeof(hal::Sample);
    for (int at = 0; at < 2 * kRows * kShorts; at += kLine)
      __builtin_prefetch(ahead + 2 * kRows * n + at, 0, 2);
    const FirTaps& chunk = taps.chunks[n / kChunk];
    LaneSum<Quads> re[kChipPhases];
    LaneSum<Quads> im[kChipPhases];
#pragma GCC unroll 4
    for (int k = 0; k < kChipPhases; ++k) re[k] = im[k] = LaneSum<Quads>(-kSampleBias * chunk.sums[k]);
#pragma GCC unroll 4
    for (int j = 0; j < kPairs / 2; ++j) {
      hn::Vec<Shorts> x[2];
      hn::Vec<Shorts> y[2];
#pragma GCC unroll 2
      for (int next = 0; next < 2; ++next) {
        const int pair = chunk.first_pair + next;
        const int at = n + (pair >> (kRows - 1)) + 2 * j / kRows;
        x[next] = load_once(rows[0][pair & (kRows - 1)].at(at));
        y[next] = load_once(rows[1][pair & (kRows - 1)].at(at));
      }
#pragma GCC unroll 4
      for (int k = 0; k < kChipPhases; ++k) {
        re[k].add(x[0], x[1], chunk.weights[j][k]);
        im[k].add(y[0], y[1], chunk.weights[j][k]);
      }
    }
#pragma GCC unroll 4
    for (int k = 0; k < kChipPhases; ++k) {
      store_chips(hn::MulFixedPoint15(re[k].value(), gain), hn::MulFixedPoint15(im[k].value(), gain),
                  out.phases[k], n);
    }
  }
}

// Two phases a quarter of a chip apart give the energy: a strong signal's share in it then hardly depends on
// where its chips lie.
template <bool Quads>
HWY_INLINE void add_up(ChipFrame& frame) {
  // As many vectors of squares as a 16-bit lane can hold.
  constexpr int kRun = 4 * 2 * kShorts;
  static_assert(4 * 4 * ChipFrame::kMostValue * ChipFrame::kMostValue < 32768);
  ByteSum<Quads> sums[kChipPhases];
  auto energy = hn::Zero(Ints());
  for (int run = ChipFrame::kMargin; run < ChipFrame::kMargin + kFirLength; run += kRun) {
#pragma GCC unroll 4
    for (int k = 0; k < kChipPhases; ++k) {
      ByteSum<Quads> squares;
      for (int n = run; n < run + kRun; n += 2 * kShorts) {
        const auto re = hn::Load(Chars(), &frame.phases[k].re[n]);
        const auto im = hn::Load(Chars(), &frame.phases[k].im[n]);
        sums[k].add(byte_pairs(1, 1), hn::BitCast(Shorts(), hn::Add(re, im)));
        if (k >= 2) continue;
        for (const auto size : {hn::Abs(re), hn::Abs(im)})
          squares.add(hn::BitCast(Shorts(), size), hn::BitCast(Shorts(), size));
      }
      if (k < 2) energy = hn::Add(energy, squares.wide());
    }
  }
  std::array<std::int32_t, kChipPhases> totals{};
  store_totals(sums[0].wide(), sums[1].wide(), sums[2].wide(), sums[3].wide(), totals.data());
  std::copy(totals.begin(), totals.end(), frame.sums.begin());
  frame.energy = static_cast<float>(hn::GetLane(hn::SumOfLanes(Ints(), energy))) / 2;
}

void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out,
                  std::span<const hal::Sample> upcoming) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    if (frame.size() == kWideFrame) {
      filter_band<hal::Band::kWide, Quads>(frame.data(), taps, out, upcoming);
    } else {
      filter_band<hal::Band::kNarrow, Quads>(frame.data(), taps, out, upcoming);
    }
    for (ChipFrame::Phase& phase : out.phases) phase.re.back() = phase.im.back() = 0;
    add_up<Quads>(out);
  });
}

// The taps are a sinc under a window, and all at even distances but the middle one are zero. A C/A code has a
// null at the band's edge, so the edge may be soft.
template <bool Quads>
HWY_INLINE void halve_band(const hal::Sample* frame, hal::Sample* out) {
  constexpr int kMiddle = 64;
  constexpr int kOdd[] = {4, -11, 39, 39, -11, 4};
  constexpr int kSum = kMiddle + 2 * (kOdd[0] + kOdd[1] + kOdd[2]);
  constexpr FourWeights kWeights[] = {{kOdd[0], kOdd[1], kOdd[2], kOdd[3]}, {kOdd[4], kOdd[5], kMiddle, 0}};
  // 32768 over the root of the sum of their squares.
  constexpr std::int16_t kGain = 381;
  const Shorts d;
  PaddedRow<kFrame> odd;
  for (int n = 0; n < kFrame; n += kShorts) {
    hn::Store(hn::ConcatOdd(d, load_biased(frame + 2 * n + kShorts), load_biased(frame + 2 * n)), d,
              odd.at(n));
  }
  for (int n = 0; n < kFrame; n += kShorts) {
    const auto even = hn::ConcatEven(d, load_biased(frame + 2 * n + kShorts), load_biased(frame + 2 * n));
    hn::Vec<Shorts> lows[4];
    hn::Vec<Shorts> highs[4];
#pragma GCC unroll 4
    for (int k = 0; k < 4; ++k) {
      const auto x = hn::BitCast(Chars(), k < 3 ? load_once(odd.at(n + 2 * k - 3)) : even);
      const auto y = hn::BitCast(Chars(), k < 3 ? load_once(odd.at(n + 2 * k - 2)) : even);
      lows[k] = hn::BitCast(d, hn::InterleaveLower(Chars(), x, y));
      highs[k] = hn::BitCast(d, hn::InterleaveUpper(Chars(), x, y));
    }
    LaneSum<Quads> low(-kSampleBias * kSum);
    LaneSum<Quads> high = low;
#pragma GCC unroll 2
    for (int k = 0; k < 2; ++k) {
      low.add(lows[2 * k], lows[2 * k + 1], kWeights[k]);
      high.add(highs[2 * k], highs[2 * k + 1], kWeights[k]);
    }
    const auto gain = hn::Set(d, kGain);
    hn::StoreU(
        narrowed_blocks(hn::MulFixedPoint15(low.value(), gain), hn::MulFixedPoint15(high.value(), gain)),
        Chars(), reinterpret_cast<std::int8_t*>(out + n));
  }
}

void halve_rate(const hal::Sample* frame, hal::Sample* out) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) { halve_band<Quads>(frame, out); });
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(filter_chips);
HWY_EXPORT(halve_rate);

void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out,
                  std::span<const hal::Sample> upcoming) {
  HWY_DYNAMIC_DISPATCH(filter_chips)
  (frame, taps, out, upcoming);
}

void halve_rate(std::span<const hal::Sample, kWideFrame> frame, std::span<hal::Sample, kFrame> out) {
  HWY_DYNAMIC_DISPATCH(halve_rate)(frame.data(), out.data());
}

}  // namespace canopy::dsp
#endif
