#include "dsp/kernels/rate_kernels.h"

#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/rate_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

using Floats = hn::Repartition<float, Shorts>;
constexpr int kFloats = hn::MaxLanes(Floats());

// Scales `count` complex values so that the largest part fills 16 bits, and returns that scale.
HWY_INLINE float to_planes(const float* in, int count, std::int16_t* re, std::int16_t* im) {
  const Floats d;
  const hn::Rebind<std::int16_t, Floats> shorts;
  // There may be fewer values than lanes.
  float tail[2 * kFloats] = {};
  const int whole = count / kFloats * kFloats;
  std::copy(in + 2 * whole, in + 2 * count, tail);
  const auto at = [&](int n) { return n < whole ? in + 2 * n : tail; };
  auto largest = hn::Zero(d);
  for (int n = 0; n < count; n += kFloats) {
    largest = hn::Max(largest, hn::Max(hn::Abs(hn::LoadU(d, at(n))), hn::Abs(hn::LoadU(d, at(n) + kFloats))));
  }
  const float scale = 32767 / std::max(hn::GetLane(hn::MaxOfLanes(d, largest)), 1e-30F);
  for (int n = 0; n < count; n += kFloats) {
    const auto low = hn::Mul(hn::LoadU(d, at(n)), hn::Set(d, scale));
    const auto high = hn::Mul(hn::LoadU(d, at(n) + kFloats), hn::Set(d, scale));
    hn::StoreU(hn::DemoteTo(shorts, hn::NearestInt(hn::ConcatEven(d, high, low))), shorts, re + n);
    hn::StoreU(hn::DemoteTo(shorts, hn::NearestInt(hn::ConcatOdd(d, high, low))), shorts, im + n);
  }
  return scale;
}

// Two outputs at a time, so that their four sums are added up together. `Vectors` is 0 for any width.
template <int Vectors>
HWY_INLINE void filter_planes(const FilterBank& bank, const std::int16_t* re, const std::int16_t* im,
                              double first, double step, float scale, float* out, int count) {
  constexpr int kFractionBits = 40;
  constexpr std::uint64_t kOne = 1ULL << kFractionBits;
  const hn::CappedTag<std::int16_t, kTapsPerVector> d;
  const hn::Repartition<std::int32_t, decltype(d)> ints;
  const hn::FixedTag<float, 4> four;
  const int width = Vectors > 0 ? Vectors * kTapsPerVector : bank.width;
  const std::uint64_t phases = bank.phases;
  const std::int16_t* const all_taps = bank.taps;
  const auto stride = static_cast<std::uint64_t>(step * kOne);
  auto position = static_cast<std::uint64_t>(first * kOne);
  const auto sum = [&](std::uint64_t place, hn::Vec<decltype(ints)>& x, hn::Vec<decltype(ints)>& y) {
    const std::int16_t* taps =
        all_taps + (((place & (kOne - 1)) * phases + kOne / 2) >> kFractionBits) * width;
    auto more_x = hn::Zero(ints);
    auto more_y = x = y = hn::Zero(ints);
    for (int j = 0; j < width; j += hn::Lanes(d)) {
      const auto weights = hn::Load(d, taps + j);
      x = hn::ReorderWidenMulAccumulate(ints, hn::LoadU(d, re + (place >> kFractionBits) + j), weights, x,
                                        more_x);
      y = hn::ReorderWidenMulAccumulate(ints, hn::LoadU(d, im + (place >> kFractionBits) + j), weights, y,
                                        more_y);
    }
    x = hn::Add(x, more_x);
    y = hn::Add(y, more_y);
  };
  const auto pair_at = [&](std::uint64_t place, std::uint64_t next) {
    hn::Vec<decltype(ints)> sums[4];
    sum(place, sums[0], sums[1]);
    sum(next, sums[2], sums[3]);
    return hn::Mul(hn::ConvertTo(four, four_totals(ints, sums[0], sums[1], sums[2], sums[3])),
                   hn::Set(four, scale));
  };
  for (int k = 0; k + 1 < count; k += 2, position += 2 * stride)
    hn::StoreU(pair_at(position, position + stride), four, out + 2 * k);
  const hn::FixedTag<float, 2> two;
  if (count % 2 != 0) hn::StoreU(hn::LowerHalf(two, pair_at(position, position)), two, out + 2 * count - 2);
}

void filter(const FilterBank& bank, const float* in, double first, double step, float* out, int count) {
  const double whole = std::floor(first);
  const int inputs = static_cast<int>(std::floor(first + (count - 1) * step) - whole) + bank.width;
  thread_local std::vector<std::int16_t> planes;
  // With room for a whole vector, and for a last position that rounds up.
  const int size = inputs + kChunk;
  planes.resize(2 * size);
  const float scale = 1 / (kTapScale * to_planes(in + 2 * static_cast<std::int64_t>(whole), inputs,
                                                 &planes[0], &planes[size]));
  if (bank.width == kTapsPerVector) {
    filter_planes<1>(bank, &planes[0], &planes[size], first - whole, step, scale, out, count);
  } else {
    filter_planes<0>(bank, &planes[0], &planes[size], first - whole, step, scale, out, count);
  }
}

// Has `even` and `odd` in turn.
HWY_INLINE hn::Vec<Floats> in_turn(float even, float odd) {
  return hn::OddEven(hn::Set(Floats(), odd), hn::Set(Floats(), even));
}

void centre(std::span<const float> values, float q_sense, float* out) {
  const Floats d;
  const bool complex = q_sense != 0;
  const std::size_t whole = values.size() / kFloats * kFloats;
  const std::size_t count = complex ? values.size() / 2 * 2 : values.size();
  if (count == 0) return;
  const auto first = in_turn(values[0], values[complex ? 1 : 0]);
  auto sum = hn::Zero(d);
  for (std::size_t n = 0; n < whole; n += kFloats)
    sum = hn::Add(sum, hn::Sub(hn::LoadU(d, &values[n]), first));
  const auto mean_of = [&](float even, float odd) {
    return hn::GetLane(hn::SumOfLanes(d, hn::Mul(sum, in_turn(even, odd)))) /
           static_cast<float>(std::max<std::size_t>(whole, 1));
  };
  const float means[2] = {values[0] + (complex ? mean_of(2, 0) : mean_of(1, 1)),
                          complex ? values[1] + mean_of(0, 2) : 0};
  for (std::size_t n = 0; n < whole; n += kFloats) {
    const auto value = hn::LoadU(d, &values[n]);
    if (complex) {
      hn::StoreU(hn::Mul(hn::Sub(value, in_turn(means[0], means[1])), in_turn(1, q_sense)), d, out + n);
    } else {
      hn::StoreInterleaved2(hn::Sub(value, hn::Set(d, means[0])), hn::Zero(d), d, out + 2 * n);
    }
  }
  for (std::size_t n = whole; n < count; ++n) {
    if (complex) {
      out[n] = (values[n] - means[n % 2]) * (n % 2 == 0 ? 1 : q_sense);
    } else {
      out[2 * n] = values[n] - means[0];
      out[2 * n + 1] = 0;
    }
  }
}

void mix(std::span<std::complex<float>> samples, std::complex<float> start,
         const std::complex<float>* turns) {
  const Floats d;
  const auto times = [](hn::Vec<Floats> a, hn::Vec<Floats> b) {
    return hn::MulAdd(hn::Mul(hn::Reverse2(Floats(), a), in_turn(-1, 1)), hn::DupOdd(b),
                      hn::Mul(a, hn::DupEven(b)));
  };
  std::size_t n = 0;
  for (; n + kFloats / 2 <= samples.size(); n += kFloats / 2) {
    auto* values = reinterpret_cast<float*>(&samples[n]);
    const auto turn =
        times(hn::LoadU(d, reinterpret_cast<const float*>(turns + n)), in_turn(start.real(), start.imag()));
    hn::StoreU(times(hn::LoadU(d, values), turn), d, values);
  }
  for (; n < samples.size(); ++n) samples[n] *= start * turns[n];
}

bool all_smaller(std::span<const float> values, float limit) {
  const Floats d;
  std::size_t n = 0;
  for (; n + kFloats <= values.size(); n += kFloats) {
    if (!hn::AllTrue(d, hn::Lt(hn::Abs(hn::LoadU(d, &values[n])), hn::Set(d, limit)))) return false;
  }
  for (; n < values.size(); ++n) {
    if (!(std::abs(values[n]) < limit)) return false;
  }
  return true;
}

// Both parts times 256, which leaves room for a fraction.
HWY_INLINE void load_parts(BytePairs pairs, std::size_t at, hn::Vec<Shorts>& i, hn::Vec<Shorts>& q) {
  const int flip = pairs.is_unsigned ? -128 : 0;
  const auto both =
      hn::Xor(load_bytes(reinterpret_cast<const std::int8_t*>(&pairs.bytes[at])), byte_pairs(flip, flip));
  i = hn::ShiftLeft<8>(both);
  q = hn::And(both, byte_pairs(0, -1));
}

void add_moments(BytePairs pairs, std::int32_t* totals) {
  auto i_sum = hn::Zero(Ints());
  auto q_sum = hn::Zero(Ints());
  auto i_squares = hn::Zero(Ints());
  auto q_squares = hn::Zero(Ints());
  for (std::size_t at = 0; at < pairs.bytes.size(); at += 2 * kShorts) {
    hn::Vec<Shorts> i;
    hn::Vec<Shorts> q;
    load_parts(pairs, at, i, q);
    i = hn::ShiftRight<8>(i);
    q = hn::ShiftRight<8>(q);
    add_products(i, hn::Set(Shorts(), 1), i_sum);
    add_products(q, hn::Set(Shorts(), 1), q_sum);
    add_products(i, i, i_squares);
    add_products(q, q, q_squares);
  }
  store_totals(i_sum, q_sum, i_squares, q_squares, totals);
}

void rescale(BytePairs pairs, std::complex<float> mean, float i_gain, float q_gain, hal::Sample* out) {
  const Shorts d;
  const auto fixed = [&](float value) { return hn::Set(d, static_cast<std::int16_t>(std::lrint(value))); };
  // Halved, so that the difference fits. The product then rounds to a whole step.
  const auto part = [&](hn::Vec<Shorts> value, hn::Vec<Shorts> offset, hn::Vec<Shorts> gain) {
    return hn::MulFixedPoint15(hn::Sub(hn::ShiftRight<1>(value), offset), gain);
  };
  const hn::Vec<Shorts> offsets[2] = {fixed(128 * mean.real()), fixed(128 * mean.imag())};
  const hn::Vec<Shorts> gains[2] = {fixed(256 * i_gain), fixed(256 * q_gain)};
  for (std::size_t at = 0; at < pairs.bytes.size(); at += 2 * kShorts) {
    hn::Vec<Shorts> i;
    hn::Vec<Shorts> q;
    load_parts(pairs, at, i, q);
    i = part(i, offsets[0], gains[0]);
    q = part(q, offsets[1], gains[1]);
    hn::StoreU(narrowed_blocks(hn::InterleaveLower(d, i, q), hn::InterleaveUpper(d, i, q)), Chars(),
               reinterpret_cast<std::int8_t*>(out) + at);
  }
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(filter);
HWY_EXPORT(centre);
HWY_EXPORT(mix);
HWY_EXPORT(all_smaller);
HWY_EXPORT(add_moments);
HWY_EXPORT(rescale);

void filter(const FilterBank& bank, const std::complex<float>* in, double first, double step,
            std::span<std::complex<float>> out) {
  HWY_DYNAMIC_DISPATCH(filter)
  (bank, reinterpret_cast<const float*>(in), first, step, reinterpret_cast<float*>(out.data()),
   static_cast<int>(out.size()));
}

void centre(std::span<const float> values, float q_sense, std::complex<float>* out) {
  HWY_DYNAMIC_DISPATCH(centre)(values, q_sense, reinterpret_cast<float*>(out));
}

void mix(std::span<std::complex<float>> samples, std::complex<float> start,
         const std::complex<float>* turns) {
  HWY_DYNAMIC_DISPATCH(mix)(samples, start, turns);
}

bool all_smaller(std::span<const float> values, float limit) {
  return HWY_DYNAMIC_DISPATCH(all_smaller)(values, limit);
}

Moments moments_of(BytePairs pairs) {
  std::array<std::int32_t, 4> totals{};
  HWY_DYNAMIC_DISPATCH(add_moments)(pairs, totals.data());
  const double count = static_cast<double>(pairs.bytes.size()) / 2;
  const std::complex<double> mean(totals[0] / count, totals[1] / count);
  return {std::complex<float>(mean), static_cast<float>((totals[2] + totals[3]) / count - std::norm(mean))};
}

void rescale(BytePairs pairs, std::complex<float> mean, float i_gain, float q_gain,
             std::span<hal::Sample> out) {
  HWY_DYNAMIC_DISPATCH(rescale)(pairs, mean, i_gain, q_gain, out.data());
}

}  // namespace canopy::dsp
#endif
