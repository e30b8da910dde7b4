#include "generator/sparse_kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "generator/noise.h"
#include "generator/phasor.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/sparse_kernels.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include "base/dot_bytes-inl.h"
#include "generator/fixed-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

using Words = hn::CappedTag<std::uint16_t, kChunkSamples>;
using Bytes = hn::Repartition<std::int8_t, Words>;
using Octets = hn::Repartition<std::uint8_t, Words>;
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

// A comb's worth of bytes, whose bits are all set from `edge` on.
HWY_INLINE const std::uint8_t* set_from(int edge) {
  alignas(64) static constexpr auto kStep = [] {
    std::array<std::uint8_t, 2 * kCombRows> step{};
    std::fill_n(&step[kCombRows], kCombRows, 0xFF);
    return step;
  }();
  return &kStep[kCombRows - std::min(edge, kCombRows)];
}

// The sum over a waveform's rays. Each term takes two values: the two codes of a ray, or one code of two
// rays.
template <bool HasPilot>
class PackedSum {
 public:
  HWY_INLINE explicit PackedSum(const PackedWaveform& waveform) : codes_(waveform.codes) {
    const auto term_of = [](const std::array<std::uint32_t, kRays>& weights, int term) HWY_ATTR {
      const std::uint32_t both = HasPilot ? weights[term] : weights[term] | weights[term + kTerms] << 8;
      return hn::BitCast(Tag(), hn::Set(hn::Repartition<std::uint32_t, Tag>(), both));
    };
    const Vector ones = splat(0x0101);
    Pair summed{splat(0), splat(0)};
#pragma GCC unroll 4
    for (int term = 0; term < kTerms; ++term) {
      re_weights_[term] = term_of(waveform.re_weights, term);
      im_weights_[term] = term_of(waveform.im_weights, term);
      add_term(ones, term, summed);
    }
    re_middle_ = middle_of(summed.re);
    im_middle_ = middle_of(summed.im);
  }

  // Two vectors of rows, in the order of a Comb.
  HWY_INLINE void at(int row, hn::Vec<Octets> flips, Pair& lower, Pair& upper) const {
    const Octets d;
    const auto code = [&](int ray) HWY_ATTR { return hn::Xor(hn::LoadU(d, codes_[ray] + row), flips); };
    lower = upper = {splat(0), splat(0)};
#pragma GCC unroll 4
    for (int term = 0; term < kTerms; ++term) {
      auto first = code(term);
      auto second = first;
      if constexpr (HasPilot) {
        second = hn::BitCast(d, hn::ShiftRight<kBitsOfTwoCodes>(hn::BitCast(Words(), first)));
        first = hn::And(first, hn::Set(d, kMostOfTwoCodes));
        second = hn::And(second, hn::Set(d, kMostOfTwoCodes));
      } else {
        second = code(term + kTerms);
      }
      add_term(hn::BitCast(Tag(), hn::InterleaveLower(d, first, second)), term, lower);
      add_term(hn::BitCast(Tag(), hn::InterleaveUpper(d, first, second)), term, upper);
    }
    lower = centred(lower);
    upper = centred(upper);
  }

 private:
  static constexpr int kTerms = HasPilot ? kRays : kRays / 2;
  static constexpr int kShift = HasPilot ? kShiftOfTwoCodes : 0;

  // What the middle of the values' range adds to a shifted sum.
  static HWY_INLINE Vector middle_of(Vector weights) {
    if constexpr (HasPilot) return hn::Mul(weights, splat((kMostOfTwoCodes << kShift) / 2));
    return hn::Add(hn::Mul(weights, splat(kMostOfOneCode / 2)), hn::ShiftRight<1>(weights));
  }

  HWY_INLINE void add_term(Vector values, int term, Pair& sum) const {
    sum.re = hn::Add(sum.re, canopy::HWY_NAMESPACE::dot_bytes(values, re_weights_[term]));
    sum.im = hn::Add(sum.im, canopy::HWY_NAMESPACE::dot_bytes(values, im_weights_[term]));
  }

  // A sum may have wrapped around, and comes back into range here.
  HWY_INLINE Pair centred(const Pair& sum) const {
    if constexpr (HasPilot)
      return {hn::Sub(hn::ShiftLeft<kShift>(sum.re), re_middle_),
              hn::Sub(hn::ShiftLeft<kShift>(sum.im), im_middle_)};
    return {hn::Sub(sum.re, re_middle_), hn::Sub(sum.im, im_middle_)};
  }

  std::array<const std::uint8_t*, kRays> codes_;
  // Not pairs, whose implicit constructor GCC would compile for another instruction set.
  Vector re_weights_[kTerms];
  Vector im_weights_[kTerms];
  Vector re_middle_;
  Vector im_middle_;
};

// The codes of `next` are too short a stretch for the processor to foresee, so they are fetched meanwhile.
template <bool HasPilot>
HWY_INLINE void add_packed(const PackedWaveform& waveform, const PackedWaveform& next, Comb& sum) {
  constexpr int kLineRows = 2 * kChunkSamples;
  const Octets d;
  const PackedSum<HasPilot> rays(waveform);
  const auto [first_flips, second_flips, third_flips] = waveform.flips;
  const auto at_start = hn::Set(d, first_flips);
  const auto at_first_edge = hn::Set(d, static_cast<std::uint8_t>(first_flips ^ second_flips));
  const auto at_second_edge = hn::Set(d, static_cast<std::uint8_t>(second_flips ^ third_flips));
  const std::uint8_t* const past_first = set_from(waveform.edges[0]);
  const std::uint8_t* const past_second = set_from(waveform.edges[1]);
  const Comb& carrier = *waveform.carrier;
  const auto add = [&](const Pair& code, int chunk, int lane) HWY_ATTR {
    const Pair wave =
        times(code, {hn::Load(Tag(), &carrier[chunk].i[lane]), hn::Load(Tag(), &carrier[chunk].q[lane])});
    hn::Store(hn::Add(hn::Load(Tag(), &sum[chunk].i[lane]), wave.re), Tag(), &sum[chunk].i[lane]);
    hn::Store(hn::Add(hn::Load(Tag(), &sum[chunk].q[lane]), wave.im), Tag(), &sum[chunk].q[lane]);
  };
  for (const std::uint8_t* const code : next.codes) hwy::Prefetch(code + kCombRows - 1);
  for (int line = 0; line < kCombRows; line += kLineRows) {
    for (const std::uint8_t* const code : next.codes) hwy::Prefetch(code + line);
#pragma GCC unroll 4
    for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
      const int row = line + 2 * lane;
      const auto flips = hn::Xor(hn::Xor(at_start, hn::And(hn::LoadU(d, past_first + row), at_first_edge)),
                                 hn::And(hn::LoadU(d, past_second + row), at_second_edge));
      Pair lower{splat(0), splat(0)};
      Pair upper = lower;
      rays.at(row, flips, lower, upper);
      add(lower, line / kChunkSamples, lane);
      add(upper, line / kChunkSamples + 1, lane);
    }
  }
}

void add_waveforms(std::span<const PackedWaveform> waveforms, CombSums& sums) {
  constexpr std::size_t kFetchedAhead = 3;
  for (std::size_t w = 0; w < waveforms.size(); ++w) {
    const PackedWaveform& next = waveforms[std::min(w + kFetchedAhead, waveforms.size() - 1)];
    if (waveforms[w].has_pilot) {
      add_packed<true>(waveforms[w], next, sums[comb_of(w)]);
    } else {
      add_packed<false>(waveforms[w], next, sums[comb_of(w)]);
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
                    reinterpret_cast<std::uint16_t*>(
                        &rows.halves[half][k * kCombRows + chunk * kChunkSamples + lane]));
      }
    }
  }
}

// Byte n of a run takes bit n / 64 of byte n % 64 of the run's signs.
void add_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, const std::int8_t* signal,
                    std::int8_t* out, std::size_t bytes, Write write) {
  const Bytes d;
  const hn::Repartition<std::uint32_t, Bytes> fours;
  constexpr std::size_t kPlane = kSignedBytes / 8;
  // A line is written whole before the next, which a store past the cache needs.
  const auto set_run = [&](std::size_t from, const auto& store) HWY_ATTR {
#pragma GCC unroll 8
    for (std::size_t bit = 0; bit < 8; ++bit) {
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < kPlane; lane += hn::Lanes(d)) {
        const std::size_t at = bit * kPlane + lane;
        const auto bits = hn::LoadU(d, reinterpret_cast<const std::int8_t*>(signs) + from / 8 + lane);
        const auto negative =
            hn::VecFromMask(d, hn::TestBit(bits, hn::Set(d, static_cast<std::int8_t>(1 << bit))));
        const auto noise = hn::Sub(hn::Xor(hn::LoadU(d, magnitudes + from + at), negative), negative);
        store(hn::SaturatedAdd(noise, hn::Load(d, signal + from + at)), at);
      }
    }
  };
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(out) % kPlane == 0;
  for (std::size_t done = 0; done < bytes; done += kSignedBytes) {
    std::int8_t* const to = out + done;
    const std::size_t count = std::min(kSignedBytes, bytes - done);
    if (count == kSignedBytes && write == Write::kToCache) {
      set_run(done, [&](hn::Vec<Bytes> values, std::size_t at) HWY_ATTR { hn::StoreU(values, d, to + at); });
    } else if (count == kSignedBytes && is_aligned) {
      set_run(done, [&](hn::Vec<Bytes> values, std::size_t at) HWY_ATTR {
        hn::Stream(hn::BitCast(fours, values), fours, reinterpret_cast<std::uint32_t*>(to + at));
      });
    } else {
      std::int8_t run[kSignedBytes];
      set_run(done, [&](hn::Vec<Bytes> values, std::size_t at) HWY_ATTR { hn::StoreU(values, d, run + at); });
      std::copy_n(run, count, to);
    }
  }
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(spread_tone);
HWY_EXPORT(add_waveforms);
HWY_EXPORT(take_rows);
HWY_EXPORT(add_byte_noise);

void fill_tone(double cycles_per_sample, float amplitude, Comb& tone) {
  static const auto kFixed = [] {
    std::array<Fixed, kPhasorSteps> table;
    std::ranges::transform(kPhasors, table.begin(), [](Complex turn) { return to_fixed(32767.0F * turn); });
    return table;
  }();
  const std::uint32_t step = to_phase(cycles_per_sample);
  Chunk first;
  for (int row = 0; row < 2 * kChunkSamples; ++row) {
    if (place_of_row(row) >= kChunkSamples) continue;
    const Fixed turn = kFixed[phasor_index(row * step)];
    first.i[place_of_row(row)] = turn.re;
    first.q[place_of_row(row)] = turn.im;
  }
  std::array<Fixed, std::tuple_size_v<Comb>> turns;
  for (std::uint32_t k = 0; k < turns.size(); ++k)
    turns[k] = to_fixed(amplitude * kPhasors[phasor_index((k / 2 * 2 * kChunkSamples + k % 2 * 8) * step)]);
  HWY_DYNAMIC_DISPATCH(spread_tone)(first, turns.data(), tone);
}

void add_waveforms(std::span<const PackedWaveform> waveforms, CombSums& sums) {
  HWY_DYNAMIC_DISPATCH(add_waveforms)(waveforms, sums);
}

void take_rows(world::Key key, CombSums& sums, CombRows& rows) {
  std::array<std::uint64_t, 2 * sizeof(Lanes) / sizeof(std::uint64_t)> words;
  fill_random_bits(key, words);
  const auto random = std::bit_cast<std::array<std::uint16_t, 2 * kChunkSamples>>(words);
  HWY_DYNAMIC_DISPATCH(take_rows)(random.data(), sums, rows);
}

void SparseFrame::reserve(std::size_t samples) {
  lines_.resize(std::max(lines_.size(), 2 + (samples + kSignedBytes) / kChunkSamples));
}

template <typename Visit>
void SparseFrame::for_each_row(int first, int stride, int size, const Visit& visit) {
  int row = std::max(0, (stride - first - kSparseCombs) / stride);
  auto* to = reinterpret_cast<hal::Sample*>(lines_.data()) + kChunkSamples + (first + row * stride);
  for (const int end = (size - first + stride - 1) / stride; row < end; ++row, to += stride) visit(row, to);
}

void SparseFrame::set_rows(const CombRows& rows, int first, int stride, int size) {
  static constexpr auto kPlaces = [] {
    std::array<std::uint16_t, kCombRows> places{};
    for (int row = 0; row < kCombRows; ++row) places[row] = static_cast<std::uint16_t>(CombRows::place(row));
    return places;
  }();
  for_each_row(first, stride, size, [&](int row, hal::Sample* to) {
    const std::size_t place = kPlaces[row];
    std::memcpy(to, &rows.halves[0][place], CombRows::kSide * sizeof(hal::Sample));
    std::memcpy(to + CombRows::kSide, &rows.halves[1][place], CombRows::kSide * sizeof(hal::Sample));
  });
}

void SparseFrame::clear_rows(int first, int stride, int size) {
  for_each_row(first, stride, size,
               [](int /*row*/, void* to) { std::memset(to, 0, kSparseCombs * sizeof(hal::Sample)); });
}

void add_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, const hal::Sample* signal,
                    std::span<hal::Sample> out, Write write) {
  HWY_DYNAMIC_DISPATCH(add_byte_noise)
  (magnitudes, signs, reinterpret_cast<const std::int8_t*>(signal),
   reinterpret_cast<std::int8_t*>(out.data()), out.size_bytes(), write);
}

}  // namespace canopy::generator
#endif
