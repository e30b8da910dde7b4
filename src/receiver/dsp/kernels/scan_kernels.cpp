// The transform reads a frame as 64 rows of 32 values, and each row as 4 blocks of 8. It has three passes, of
// 8, 8 x 4 and 8 points. Each butterfly works on whole vectors, so the blocks and then the lanes change
// places with rows before their turn comes. Only the first of those exchanges depends on the vectors' width.
#include "dsp/kernels/scan_kernels.h"

#include <algorithm>
#include <stdexcept>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/scan_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace {

using Floats = hn::Repartition<float, Shorts>;
using Short = hn::Vec<Shorts>;
constexpr int kFloats = hn::MaxLanes(Floats());
constexpr int kRow = kChunk;
constexpr int kParts = kRow / kShorts;  // vectors in a row
constexpr int kRadix = 8;
constexpr int kGroup = kRadix * kRow;

// On ARM, GCC compiles an implicit constructor, such as std::array's, without the vectors' instruction set.
template <typename Value, std::size_t Size>
struct Several {
  // NOLINTNEXTLINE(modernize-use-equals-default,cppcoreguidelines-pro-type-member-init)
  HWY_INLINE Several() {}
  HWY_INLINE Value& operator[](std::size_t index) { return values[index]; }
  HWY_INLINE const Value& operator[](std::size_t index) const { return values[index]; }

  Value values[Size];
};

struct Fixed {
  HWY_INLINE Fixed() : re(hn::Zero(Shorts())), im(re) {}
  HWY_INLINE Fixed(Short real, Short imaginary) : re(real), im(imaginary) {}

  Short re;
  Short im;
};
using Eight = Several<Fixed, kRadix>;

std::int16_t fraction(double value) { return static_cast<std::int16_t>(std::lrint(kUnit * value)); }

template <int Size>
void put(std::complex<double> value, Planes<std::int16_t, Size>& planes, int at) {
  planes.re[at] = fraction(value.real());
  planes.im[at] = fraction(value.imag());
}

template <int Size>
HWY_INLINE Fixed load(const Planes<std::int16_t, Size>& planes, int at) {
  return {hn::Load(Shorts(), &planes.re[at]), hn::Load(Shorts(), &planes.im[at])};
}

template <int Size>
HWY_INLINE void store(const Fixed& value, Planes<std::int16_t, Size>& planes, int at) {
  hn::Store(value.re, Shorts(), &planes.re[at]);
  hn::Store(value.im, Shorts(), &planes.im[at]);
}

HWY_INLINE Fixed plus(const Fixed& a, const Fixed& b) { return {hn::Add(a.re, b.re), hn::Add(a.im, b.im)}; }
HWY_INLINE Fixed minus(const Fixed& a, const Fixed& b) { return {hn::Sub(a.re, b.re), hn::Sub(a.im, b.im)}; }
// a + i b, and a - i b.
HWY_INLINE Fixed plus_i(const Fixed& a, const Fixed& b) { return {hn::Sub(a.re, b.im), hn::Add(a.im, b.re)}; }
HWY_INLINE Fixed minus_i(const Fixed& a, const Fixed& b) {
  return {hn::Add(a.re, b.im), hn::Sub(a.im, b.re)};
}

HWY_INLINE Fixed scaled(const Fixed& a, Short gain) {
  return {hn::MulFixedPoint15(a.re, gain), hn::MulFixedPoint15(a.im, gain)};
}
HWY_INLINE Fixed times(const Fixed& a, const Fixed& b) { return plus_i(scaled(a, b.re), scaled(a, b.im)); }

HWY_INLINE hn::Vec<Floats> powers_of(const Fixed& value) {
  auto sum = hn::Zero(Ints());
  add_products(value.re, value.re, sum);
  auto rest = hn::Zero(Ints());
  add_products(value.im, value.im, rest);
  return hn::Add(hn::ConvertTo(Floats(), sum), hn::ConvertTo(Floats(), rest));
}

HWY_INLINE float total(hn::Vec<Floats> values) { return hn::GetLane(hn::SumOfLanes(Floats(), values)); }

HWY_INLINE void transform_four(Fixed& a, Fixed& b, Fixed& c, Fixed& d) {
  const Fixed even_sum = plus(a, c);
  const Fixed even_rest = minus(a, c);
  const Fixed odd_sum = plus(b, d);
  const Fixed odd_rest = minus(b, d);
  a = plus(even_sum, odd_sum);
  b = minus_i(even_rest, odd_rest);
  c = minus(even_sum, odd_sum);
  d = plus_i(even_rest, odd_rest);
}

HWY_INLINE void transform_eight(Eight& x) {
  transform_four(x[0], x[2], x[4], x[6]);
  transform_four(x[1], x[3], x[5], x[7]);
  const Short half_root = hn::Set(Shorts(), static_cast<std::int16_t>(kUnit / std::numbers::sqrt2));
  const Fixed first = scaled(minus_i(x[3], x[3]), half_root);
  const Fixed third = scaled(minus_i(x[7], x[7]), half_root);
  const Eight in = x;
  x[0] = plus(in[0], in[1]);
  x[1] = plus(in[2], first);
  x[2] = minus_i(in[4], in[5]);
  x[3] = minus_i(in[6], third);
  x[4] = minus(in[0], in[1]);
  x[5] = minus(in[2], first);
  x[6] = plus_i(in[4], in[5]);
  x[7] = plus_i(in[6], third);
}

// Four rows of one plane, part by part. Block b of row r changes places with block r of row b.
using FourRows = Several<Several<Short, 4>, kParts>;
HWY_INLINE FourRows exchange_blocks(const FourRows& in) {
  FourRows out;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  // Highway 1.0 cannot take alternate blocks of two vectors.
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2; ++half) {
    const auto halves = [&](std::size_t row) {
      return half == 0 ? hn::ConcatLowerLower(Shorts(), in[0][row + 1], in[0][row]).raw
                       : hn::ConcatUpperUpper(Shorts(), in[0][row + 1], in[0][row]).raw;
    };
    out[0][2 * half].raw = _mm512_shuffle_i32x4(halves(0), halves(2), 0b10'00'10'00);
    out[0][2 * half + 1].raw = _mm512_shuffle_i32x4(halves(0), halves(2), 0b11'01'11'01);
  }
#else
#pragma GCC unroll 16
  for (std::size_t k = 0; k < std::size_t{4} * kParts; ++k) {
    const std::size_t part = k / 4;
    const std::size_t row = k % 4;
    if constexpr (kParts == 4) {
      out[part][row] = in[row % kParts][part];
    } else {
      const Short low = in[row / 2][2 * part % 4];
      const Short high = in[row / 2][2 * part % 4 + 1];
      out[part][row] = row % 2 == 0 ? hn::ConcatLowerLower(Shorts(), high, low)
                                    : hn::ConcatUpperUpper(Shorts(), high, low);
    }
  }
#endif
  return out;
}

// Interleaves each vector with the one `Apart` after it, in units of `Lane`.
template <typename Lane, std::size_t Apart>
HWY_INLINE void interleave(Eight& x, Short Fixed::*plane) {
  const hn::Repartition<Lane, Shorts> d;
  const Eight in = x;
#pragma GCC unroll 4
  for (std::size_t pair = 0; pair < kRadix / 2; ++pair) {
    const std::size_t first = pair / Apart * 2 * Apart + pair % Apart;
    const auto a = hn::BitCast(d, in[first].*plane);
    const auto b = hn::BitCast(d, in[first + Apart].*plane);
    x[2 * pair].*plane = hn::BitCast(Shorts(), hn::InterleaveLower(d, a, b));
    x[2 * pair + 1].*plane = hn::BitCast(Shorts(), hn::InterleaveUpper(d, a, b));
  }
}

// In every block, lane l of vector v changes places with lane v of vector l.
HWY_INLINE void exchange_lanes(Eight& x, Short Fixed::*plane) {
  interleave<std::int16_t, 1>(x, plane);
  interleave<std::int32_t, 2>(x, plane);
  interleave<std::int64_t, 4>(x, plane);
}

struct Twiddles {
  Twiddles() {
    for (int row = 0; row < kRadix * kRadix; ++row) {
      const int high = row / kRadix;
      const int low = row % kRadix;
      for (const int copy : {0, 1}) put(phasor(-high * low / 64.0), among_rows, 2 * row + copy);
      for (int column = 0; column < kRow; ++column)
        put(phasor(-column * (high + 8.0 * low) / kFrame) / 8.0, between, row * kRow + column);
    }
    for (int k = 0; k < 4 * kRow; ++k) {
      const int row = k / kRow;
      put(phasor(-row * (k % kRadix) / 32.0), among_blocks, k);
    }
  }

  // A load can spread 32 bits over a vector by itself, so each of these is held twice.
  HWY_INLINE Fixed of_rows(int index) const {
    const auto spread = [&](const auto& plane) {
      std::int32_t pair = 0;
      hwy::CopyBytes<sizeof pair>(&plane[std::size_t{2} * index], &pair);
      return hn::BitCast(Shorts(), hn::Set(Ints(), pair));
    };
    return {spread(among_rows.re), spread(among_rows.im)};
  }

  Planes<std::int16_t, 2 * kRadix * kRadix> among_rows;
  ShortFrame between;  // the rows' transform and the columns'. It also divides by 8
  Planes<std::int16_t, 4 * kRow> among_blocks;
};

const Twiddles& shared_twiddles() {
  static const Twiddles twiddles;
  return twiddles;
}

// Transforms each group of eight rows, and then the blocks of each row.
void transform_groups(const Twiddles& twiddles, ShortFrame& work) {
  for (int group = 0; group < kFrame; group += kGroup) {
    Several<FourRows, 2> re;
    Several<FourRows, 2> im;
#pragma GCC unroll 4
    for (int part = 0; part < kParts; ++part) {
      const int at = group + part * kShorts;
      Eight x;
#pragma GCC unroll 8
      for (int k = 0; k < kRadix; ++k) x[k] = load(work, at + k * kRow);
      transform_eight(x);
#pragma GCC unroll 8
      for (int k = 0; k < kRadix; ++k) {
        const Fixed turned = times(x[k], load(twiddles.between, at + k * kRow));
        re[k / 4][part][k % 4] = turned.re;
        im[k / 4][part][k % 4] = turned.im;
      }
    }
#pragma GCC unroll 2
    for (int half = 0; half < 2; ++half) {
      const FourRows re_blocks = exchange_blocks(re[half]);
      const FourRows im_blocks = exchange_blocks(im[half]);
#pragma GCC unroll 4
      for (int part = 0; part < kParts; ++part) {
        Several<Fixed, 4> x;
#pragma GCC unroll 4
        for (int k = 0; k < 4; ++k) x[k] = {re_blocks[part][k], im_blocks[part][k]};
        transform_four(x[0], x[1], x[2], x[3]);
#pragma GCC unroll 4
        for (int k = 0; k < 4; ++k) {
          store(k == 0 ? x[k] : times(x[k], load(twiddles.among_blocks, k * kRow)), work,
                group + (4 * half + k) * kRow + part * kShorts);
        }
      }
    }
  }
}

// An eighth of the Fourier transform of the values that `input` gives for each index. It may read `work`.
// Returns the energy of the result. Only a train of pulses can overflow while the input's RMS is under 128,
// and that adds noise which is weaker than the pulses.
template <typename Input>
HWY_INLINE float transform(const Input& input, ShortFrame& work, WrappedFrame& out) {
  const Twiddles& twiddles = shared_twiddles();
  for (int at = 0; at < kGroup; at += kShorts) {
    Eight x;
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k) x[k] = input(at + k * kGroup);
    transform_eight(x);
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k)
      store(k == 0 ? x[k] : times(x[k], twiddles.of_rows(at / kRow * kRadix + k)), work, at + k * kGroup);
  }
  transform_groups(twiddles, work);
  auto energy = hn::Zero(Floats());
  for (int at = 0; at < kGroup; at += kShorts) {
    Eight x;
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k) x[k] = load(work, at + k * kGroup);
    exchange_lanes(x, &Fixed::re);
    exchange_lanes(x, &Fixed::im);
    transform_eight(x);
    const int row = at / kRow;
    const int first = kMostBinShift + (row / 4 + row % 4 * 2) * kRow + at % kRow;
    auto re_energy = hn::Zero(Ints());
    auto im_energy = hn::Zero(Ints());
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k) {
      store(x[k], out, first + k * kGroup);
      add_products(x[k].re, x[k].re, re_energy);
      add_products(x[k].im, x[k].im, im_energy);
    }
    energy = hn::Add(energy, hn::ConvertTo(Floats(), hn::Add(re_energy, im_energy)));
  }
  for (int at = 0; at < kMostBinShift; at += kShorts) {
    store(load(out, kFrame + at), out, at);
    store(load(out, kMostBinShift + at), out, kMostBinShift + kFrame + at);
  }
  return total(energy);
}

HWY_INLINE hn::Vec<Floats> power_at(const WrappedFrame& lags, int lag) {
  const hn::Rebind<std::int16_t, Ints> half;
  const auto re =
      hn::ConvertTo(Floats(), hn::PromoteTo(Ints(), hn::LoadU(half, &lags.re[kMostBinShift + lag])));
  const auto im =
      hn::ConvertTo(Floats(), hn::PromoteTo(Ints(), hn::LoadU(half, &lags.im[kMostBinShift + lag])));
  return hn::MulAdd(re, re, hn::Mul(im, im));
}

// Without quads the frames of a pair are still apart, so any two can be taken together. The sums start at
// minus what the samples' bias adds.
template <bool Quads, std::size_t Pairs>
HWY_INLINE float fold_pairs(const BlockTerms& terms, int first, int from, int to, ShortFrame& out) {
  std::array<const std::int16_t*, 2 * Pairs> frames;
  std::array<FourWeights, Pairs> re_weights;
  std::array<FourWeights, Pairs> im_weights;
  int re_start = 0;
  int im_start = 0;
  for (std::size_t pair = 0; pair < Pairs; ++pair) {
    const auto& [pairs, cos, sin] = terms;
    const std::size_t a = (Quads ? first & ~1 : first) + 2 * pair;
    const std::size_t b = a + 1;
    frames[2 * pair] = &pairs[a / 2]->samples[a % 2 * kShorts];
    frames[2 * pair + 1] = &pairs[b / 2]->samples[b % 2 * kShorts];
    re_weights[pair] = {cos[a], sin[a], cos[b], sin[b]};
    im_weights[pair] = {-sin[a], cos[a], -sin[b], cos[b]};
    re_start -= kSampleBias * (cos[a] + sin[a] + cos[b] + sin[b]);
    im_start -= kSampleBias * (cos[a] - sin[a] + cos[b] - sin[b]);
  }
  auto energy = hn::Zero(Floats());
  for (int at = from; at < to; at += kShorts) {
    LaneSum<Quads> re(re_start);
    LaneSum<Quads> im(im_start);
#pragma GCC unroll 11
    for (std::size_t pair = 0; pair < Pairs; ++pair) {
      const Short a = load_once(frames[2 * pair] + std::ptrdiff_t{2} * at);
      const Short b = load_once(frames[2 * pair + 1] + std::ptrdiff_t{2} * at);
      re.add_arranged(a, b, re_weights[pair]);
      im.add_arranged(a, b, im_weights[pair]);
    }
    const Fixed sum{re.value(), im.value()};
    store(sum, out, at);
    energy = hn::Add(energy, powers_of(sum));
  }
  return total(energy);
}

}  // namespace

void pair_frames(const hal::Sample* earlier, const hal::Sample* later, FramePair& out) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    for (std::size_t at = 0; at < kFrame; at += kShorts) {
      Short a = load_biased(earlier + at);
      Short b = load_biased(later + at);
      LaneSum<Quads>::arrange(a, b);
      hn::Store(a, Shorts(), &out.samples[2 * at]);
      hn::Store(b, Shorts(), &out.samples[2 * at + kShorts]);
    }
  });
}

void fold_block(const BlockTerms& terms, int first, int from, int to, ShortFrame& out, float& energy) {
  constexpr std::size_t kPairs = hal::kMsPerBlock / 2;
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    energy = Quads && first % 2 != 0 ? fold_pairs<Quads, kPairs + 1>(terms, first, from, to, out)
                                     : fold_pairs<Quads, kPairs>(terms, first, from, to, out);
  });
}

// Each step doubles the rows that are done.
void fill_carrier(double step_cycles, ShortFrame& out) {
  constexpr double kAmplitude = 0.99;
  const std::complex<double> step = phasor(step_cycles);
  std::complex<double> turn = 1;
  for (int at = 0; at < kRow; ++at, turn = product(turn, step)) put(kAmplitude * turn, out, at);
  for (int done = kRow; done < kFrame; done *= 2, turn = product(turn, turn)) {
    const Fixed by{hn::Set(Shorts(), fraction(turn.real())), hn::Set(Shorts(), fraction(turn.imag()))};
    for (int at = 0; at < done; at += kShorts) store(times(load(out, at), by), out, done + at);
  }
}

// At this RMS, a fold that is one pure tone still fits its bin.
void fill_spectrum(ShortFrame& folded, float energy, const ShortFrame& carrier, WrappedFrame& spectrum) {
  constexpr double kRms = 120;
  const Short gain = hn::Set(Shorts(), fraction(std::min(kRms * std::sqrt(kFrame / energy), 1.0)));
  transform([&](int at) HWY_ATTR { return scaled(times(load(folded, at), load(carrier, at)), gain); }, folded,
            spectrum);
}

void correlate_lags(const WrappedFrame& spectrum, int bins, const ShortFrame& code, const ShortFrame& advance,
                    ShortFrame& work, WrappedFrame& lags, float& energy) {
  const std::int16_t* const re = &spectrum.re[kMostBinShift + bins];
  const std::int16_t* const im = &spectrum.im[kMostBinShift + bins];
  const auto product_at = [&](int at) HWY_ATTR {
    return times({load_once(re + at), load_once(im + at)}, times(load(code, at), load(advance, at)));
  };
  energy = transform(product_at, work, lags);
}

void add_lag_powers(const WrappedFrame& lags, int first, float scale, float offset, float* sum, float& peak) {
  const Floats d;
  auto highest = hn::Zero(d);
  for (int n = 0; n < kFrame; n += kFloats) {
    const auto power = power_at(lags, (n + first) & (kFrame - 1));
    highest = hn::Max(highest, power);
    hn::StoreU(hn::Add(hn::LoadU(d, sum + n), hn::MulAdd(power, hn::Set(d, scale), hn::Set(d, offset))), d,
               sum + n);
  }
  peak = hn::GetLane(hn::MaxOfLanes(d, highest));
}

// Sixteen frames take a butterfly between their halves, and then a transform of eight for the even results
// and another for the odd ones.
void spread_product(const std::int16_t* re, const std::int16_t* im, const ShortFrame* code, int frames,
                    ShortFrame* out) {
  const Twiddles& twiddles = shared_twiddles();
  for (int at = 0; at < kFrame; at += kShorts) {
    const auto product_in = [&](std::ptrdiff_t frame) HWY_ATTR {
      const std::ptrdiff_t from = frame * kFrame + at;
      return times({load_once(re + from), load_once(im + from)}, load(code[frame], at));
    };
    Eight even;
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k) even[k] = product_in(k);
    if (frames > kRadix) {
      Eight odd;
#pragma GCC unroll 8
      for (int k = 0; k < kRadix; ++k) {
        const Fixed late = product_in(kRadix + k);
        odd[k] = times(minus(even[k], late), twiddles.of_rows(4 * kRadix + k));
        even[k] = plus(even[k], late);
      }
      transform_eight(odd);
#pragma GCC unroll 8
      for (int k = 0; k < kRadix; ++k) store(odd[k], out[2 * k + 1], at);
    }
    transform_eight(even);
#pragma GCC unroll 8
    for (int k = 0; k < kRadix; ++k) store(even[k], out[frames / kRadix * k], at);
  }
}

void transform_product(ShortFrame& values, const ShortFrame& twiddles, WrappedFrame& lags) {
  transform([&](int at) HWY_ATTR { return times(load(values, at), load(twiddles, at)); }, values, lags);
}

void add_larger_power(const WrappedFrame& a, const WrappedFrame& b, float* sum, float& peak) {
  const Floats d;
  auto highest = hn::Zero(d);
  for (int n = 0; n < kFrame; n += kFloats) {
    const auto value = hn::Add(hn::LoadU(d, sum + n), hn::Max(power_at(a, n), power_at(b, n)));
    hn::StoreU(value, d, sum + n);
    highest = hn::Max(highest, value);
  }
  peak = hn::GetLane(hn::MaxOfLanes(d, highest));
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(pair_frames);
HWY_EXPORT(fold_block);
HWY_EXPORT(fill_carrier);
HWY_EXPORT(fill_spectrum);
HWY_EXPORT(correlate_lags);
HWY_EXPORT(add_lag_powers);
HWY_EXPORT(spread_product);
HWY_EXPORT(transform_product);
HWY_EXPORT(add_larger_power);

void pair_frames(std::span<const hal::Sample, kFrame> earlier, std::span<const hal::Sample, kFrame> later,
                 FramePair& out) {
  HWY_DYNAMIC_DISPATCH(pair_frames)(earlier.data(), later.data(), out);
}

float fold_block(const BlockTerms& terms, int first, int from, int to, ShortFrame& out) {
  float energy = 0;
  HWY_DYNAMIC_DISPATCH(fold_block)(terms, first, from, to, out, energy);
  return energy;
}

void fill_carrier(double step_cycles, ShortFrame& out) {
  HWY_DYNAMIC_DISPATCH(fill_carrier)(step_cycles, out);
}

void fill_spectrum(ShortFrame& folded, float energy, const ShortFrame& carrier, WrappedFrame& spectrum) {
  HWY_DYNAMIC_DISPATCH(fill_spectrum)(folded, energy, carrier, spectrum);
}

float correlate_lags(const WrappedFrame& spectrum, int bins, const ShortFrame& code,
                     const ShortFrame& advance, ShortFrame& work, WrappedFrame& lags) {
  float energy = 0;
  HWY_DYNAMIC_DISPATCH(correlate_lags)(spectrum, bins, code, advance, work, lags, energy);
  return energy / kFrame;
}

float add_lag_powers(const WrappedFrame& lags, int first, float scale, float offset,
                     std::span<float, kFrame> sum) {
  float peak = 0;
  HWY_DYNAMIC_DISPATCH(add_lag_powers)(lags, first, scale, offset, sum.data(), peak);
  return peak;
}

void spread_product(const std::int16_t* signal_re, const std::int16_t* signal_im,
                    std::span<const ShortFrame> code, std::span<ShortFrame> out) {
  if ((code.size() != 8 && code.size() != 16) || out.size() != code.size())
    throw std::invalid_argument("a pilot's code must fill 8 or 16 frames");
  HWY_DYNAMIC_DISPATCH(spread_product)
  (signal_re, signal_im, code.data(), static_cast<int>(code.size()), out.data());
}

void transform_product(ShortFrame& values, const ShortFrame& twiddles, WrappedFrame& lags) {
  HWY_DYNAMIC_DISPATCH(transform_product)(values, twiddles, lags);
}

float add_larger_power(const WrappedFrame& a, const WrappedFrame& b, std::span<float, kFrame> sum) {
  float peak = 0;
  HWY_DYNAMIC_DISPATCH(add_larger_power)(a, b, sum.data(), peak);
  return peak;
}

void to_fractions(const FloatFrame& values, double scale, ShortFrame& out) {
  for (int n = 0; n < kFrame; ++n) {
    out.re[n] = static_cast<std::int16_t>(std::lrint(kUnit * scale * values.re[n]));
    out.im[n] = static_cast<std::int16_t>(std::lrint(kUnit * scale * values.im[n]));
  }
}

}  // namespace canopy::dsp
#endif
