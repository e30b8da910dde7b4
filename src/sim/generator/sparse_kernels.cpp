#include "generator/sparse_kernels.h"

#include <algorithm>
#include <bit>

#include "generator/noise.h"
#include "generator/phasor.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/sparse_kernels.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include "generator/fixed-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

using Words = hn::CappedTag<std::uint16_t, kChunkSamples>;
using Bytes = hn::Repartition<std::int8_t, Words>;
constexpr int kWords = hn::MaxLanes(Words());
constexpr int kSide = CombRows::kSide;

void spread_tone(const Chunk& first, const Fixed* turns, Comb& tone) {
  for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
    const Pair start{hn::Load(Tag(), &first.i[lane]), hn::Load(Tag(), &first.q[lane])};
    for (std::size_t chunk = 0; chunk < tone.size(); ++chunk) {
      const Pair turned = times(start, splat(turns[chunk]));
      hn::Store(turned.re, Tag(), &tone[chunk].i[lane]);
      hn::Store(turned.im, Tag(), &tone[chunk].q[lane]);
    }
  }
}

// A comb's worth of values, which change between 0 and -1 at `edge`.
HWY_INLINE const std::int16_t* flips_at(int edge, bool starts_negative) {
  alignas(64) static constexpr auto kSteps = [] {
    std::array<std::int16_t, 3 * kCombRows> steps{};
    std::fill_n(&steps[kCombRows], kCombRows, -1);
    return steps;
  }();
  return &kSteps[(starts_negative ? 2 : 1) * kCombRows - std::min(edge, kCombRows)];
}

// A complement stands for a negation, as the sum of the rays is in the thousands.
void add_waveforms(std::span<const Waveform> waveforms, std::span<const Comb> carriers, CombSums& sums) {
  constexpr std::size_t kFetchedAhead = 3;
  constexpr int kLineSamples = 64;
  for (std::size_t w = 0; w < waveforms.size(); ++w) {
    const Waveform& waveform = waveforms[w];
    const Waveform& next = waveforms[std::min(w + kFetchedAhead, waveforms.size() - 1)];
    const RaySum rays(waveform, next);
    for (const std::int8_t* const code : next.codes) hwy::Prefetch(code + kCombRows - 1);
    const auto edge = [&](int k) {
      return waveform.gains[k] != waveform.gains[k + 1] ? waveform.edges[k] : kCombRows;
    };
    const std::int16_t* const first_flips = flips_at(edge(0), waveform.gains[0] < 0);
    const std::int16_t* const second_flips = flips_at(edge(1), false);
    const Comb& carrier = carriers[waveform.carrier];
    Comb& sum = sums[comb_of(w)];
    for (int line = 0; line < kCombRows; line += kLineSamples) {
#pragma GCC unroll 8
      for (int k = 0; k < kLineSamples; k += kLanes) {
        const int row = line + k;
        const int chunk = line / kChunkSamples + k / kChunkSamples;
        const int lane = k % kChunkSamples;
        const Vector sign =
            hn::Xor(hn::LoadU(Tag(), first_flips + row), hn::LoadU(Tag(), second_flips + row));
        const Pair code = rays.at(row, k == 0);
        const Pair wave =
            times({hn::Xor(code.re, sign), hn::Xor(code.im, sign)},
                  {hn::Load(Tag(), &carrier[chunk].i[lane]), hn::Load(Tag(), &carrier[chunk].q[lane])});
        hn::Store(hn::Add(hn::Load(Tag(), &sum[chunk].i[lane]), wave.re), Tag(), &sum[chunk].i[lane]);
        hn::Store(hn::Add(hn::Load(Tag(), &sum[chunk].q[lane]), wave.im), Tag(), &sum[chunk].q[lane]);
      }
    }
  }
}

// In each block, word k of vector n becomes word n of vector k.
HWY_INLINE void transpose(hn::Vec<Words> (&square)[kSide]) {
#pragma GCC unroll 3
  for (int round = 0; round < 3; ++round) {
    hn::Vec<Words> mixed[kSide];
#pragma GCC unroll 4
    for (int k = 0; k < kSide / 2; ++k) {
      mixed[2 * k] = hn::InterleaveLower(Words(), square[k], square[k + kSide / 2]);
      mixed[2 * k + 1] = hn::InterleaveUpper(Words(), square[k], square[k + kSide / 2]);
    }
#pragma GCC unroll 8
    for (int k = 0; k < kSide; ++k) square[k] = mixed[k];
  }
}

// Each lane's dither starts at random, and moves by its own random step for each value.
void take_rows(const std::uint16_t* random, CombSums& sums, CombRows& rows) {
  const Words d;
  for (int lane = 0; lane < kChunkSamples; lane += kWords) {
    auto dither = hn::LoadU(d, random + lane);
    const auto step = hn::LoadU(d, random + kChunkSamples + lane);
    const auto take = [&](Lanes& fine) HWY_ATTR {
      auto* const at = reinterpret_cast<std::uint16_t*>(&fine[lane]);
      dither = hn::Add(dither, step);
      const auto value = hn::Add(hn::Load(d, at), hn::ShiftRight<16 - kFineBits>(dither));
      hn::Store(hn::Zero(d), d, at);
      return value;
    };
    for (int half = 0; half < kSparseCombs / kSide; ++half) {
      for (int chunk = 0; chunk < kCombRows / kChunkSamples; ++chunk) {
        hn::Vec<Words> square[kSide];
#pragma GCC unroll 8
        for (int k = 0; k < kSide; ++k) {
          Chunk& sum = sums[half * kSide + k][chunk];
          const auto i = hn::And(hn::ShiftRight<kFineBits>(take(sum.i)), hn::Set(d, 0x00FF));
          square[k] = hn::OrAnd(i, hn::ShiftLeft<8 - kFineBits>(take(sum.q)), hn::Set(d, 0xFF00));
        }
        transpose(square);
#pragma GCC unroll 8
        for (int k = 0; k < kSide; ++k)
          hn::Store(square[k], d,
                    reinterpret_cast<std::uint16_t*>(&rows.samples[half][k][chunk * kChunkSamples + lane]));
      }
    }
  }
}

void add_rows(const CombRows& rows, int first, int stride, std::span<hal::Sample> frame) {
  const hn::FixedTag<std::int8_t, kSide * sizeof(hal::Sample)> d;
  const auto size = static_cast<int>(frame.size());
  for (int row = std::max(0, (stride - first - kSparseCombs) / stride); first + row * stride < size; ++row) {
    const int at = first + row * stride;
    if (at >= 0 && at + kSparseCombs <= size) {
#pragma GCC unroll 2
      for (int half = 0; half < kSparseCombs / kSide; ++half) {
        auto* const to = reinterpret_cast<std::int8_t*>(&frame[at + half * kSide]);
        const auto signal = hn::Load(d, reinterpret_cast<const std::int8_t*>(rows.half(row, half)));
        hn::StoreU(hn::SaturatedAdd(hn::LoadU(d, to), signal), d, to);
      }
      continue;
    }
    for (int comb = std::max(0, -at); comb < std::min(kSparseCombs, size - at); ++comb) {
      const hal::Sample signal = rows.half(row, comb / kSide)[comb % kSide];
      hal::Sample& sample = frame[at + comb];
      sample = {static_cast<std::int8_t>(std::clamp(sample.i + signal.i, INT8_MIN, INT8_MAX)),
                static_cast<std::int8_t>(std::clamp(sample.q + signal.q, INT8_MIN, INT8_MAX))};
    }
  }
}

// Byte n of a run takes bit n / 64 of byte n % 64 of the run's signs.
void set_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, std::int8_t* out,
                    std::size_t bytes) {
  const Bytes d;
  constexpr std::size_t kPlane = kSignedBytes / 8;
  const auto set_run = [&](std::size_t from, std::int8_t* to) HWY_ATTR {
    for (std::size_t lane = 0; lane < kPlane; lane += hn::Lanes(d)) {
      const auto bits = hn::LoadU(d, reinterpret_cast<const std::int8_t*>(signs) + from / 8 + lane);
#pragma GCC unroll 8
      for (int bit = 0; bit < 8; ++bit) {
        const auto negative =
            hn::VecFromMask(d, hn::TestBit(bits, hn::Set(d, static_cast<std::int8_t>(1 << bit))));
        const auto size = hn::LoadU(d, magnitudes + from + bit * kPlane + lane);
        hn::StoreU(hn::Sub(hn::Xor(size, negative), negative), d, to + bit * kPlane + lane);
      }
    }
  };
  std::size_t done = 0;
  for (; done + kSignedBytes <= bytes; done += kSignedBytes) set_run(done, out + done);
  if (done == bytes) return;
  std::int8_t last[kSignedBytes];
  set_run(done, last);
  std::copy_n(last, bytes - done, out + done);
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(spread_tone);
HWY_EXPORT(add_waveforms);
HWY_EXPORT(take_rows);
HWY_EXPORT(add_rows);
HWY_EXPORT(set_byte_noise);

void fill_tone(double cycles_per_sample, float amplitude, Comb& tone) {
  static const auto kFixed = [] {
    std::array<Fixed, kPhasorSteps> table;
    std::ranges::transform(kPhasors, table.begin(), [](Complex turn) { return to_fixed(32767.0F * turn); });
    return table;
  }();
  const std::uint32_t step = to_phase(cycles_per_sample);
  Chunk first;
  for (int n = 0; n < kChunkSamples; ++n) {
    const Fixed turn = kFixed[phasor_index(n * step)];
    first.i[n] = turn.re;
    first.q[n] = turn.im;
  }
  std::array<Fixed, std::tuple_size_v<Comb>> turns;
  for (std::uint32_t k = 0; k < turns.size(); ++k)
    turns[k] = to_fixed(amplitude * kPhasors[phasor_index(k * kChunkSamples * step)]);
  HWY_DYNAMIC_DISPATCH(spread_tone)(first, turns.data(), tone);
}

void add_waveforms(std::span<const Waveform> waveforms, std::span<const Comb> carriers, CombSums& sums) {
  HWY_DYNAMIC_DISPATCH(add_waveforms)(waveforms, carriers, sums);
}

void take_rows(world::Key key, CombSums& sums, CombRows& rows) {
  std::array<std::uint64_t, 2 * sizeof(Lanes) / sizeof(std::uint64_t)> words;
  fill_random_bits(key, words);
  const auto random = std::bit_cast<std::array<std::uint16_t, 2 * kChunkSamples>>(words);
  HWY_DYNAMIC_DISPATCH(take_rows)(random.data(), sums, rows);
}

void add_rows(const CombRows& rows, int first, int stride, std::span<hal::Sample> frame) {
  HWY_DYNAMIC_DISPATCH(add_rows)(rows, first, stride, frame);
}

void set_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, std::span<hal::Sample> out) {
  HWY_DYNAMIC_DISPATCH(set_byte_noise)
  (magnitudes, signs, reinterpret_cast<std::int8_t*>(out.data()), out.size_bytes());
}

}  // namespace canopy::generator
#endif
