#include "dsp/kernels/integer_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/integer_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

using Floats = hn::Repartition<float, Shorts>;
using HalfShorts = hn::Rebind<std::int16_t, Ints>;

HWY_INLINE float total(hn::Vec<Ints> sum) {
  return hn::GetLane(hn::SumOfLanes(Floats(), hn::ConvertTo(Floats(), sum)));
}

// The sums start at minus what the samples' bias adds. The fifth term has no partner, and is added last.
template <bool Quads>
HWY_INLINE void fold_terms(const FoldTerms& terms, int from, int to, std::int16_t* re, std::int16_t* im) {
  struct Part {
    HWY_INLINE explicit Part(const FoldTerms& t)
        : first(t[0].cos, t[0].sin, t[1].cos, t[1].sin),
          second(t[2].cos, t[2].sin, t[3].cos, t[3].sin),
          last(byte_pairs(t[4].cos, t[4].sin)) {
      for (const FoldTerm& term : t) start -= kSampleBias * (term.cos + term.sin);
    }
    HWY_INLINE hn::Vec<Shorts> of(const hn::Vec<Shorts> (&samples)[hal::kMsPerQuarter]) const {
      LaneSum<Quads> sum(start);
      sum.add(samples[0], samples[1], first);
      sum.add(samples[2], samples[3], second);
      return hn::Add(sum.value(), dot_bytes(samples[4], last));
    }

    FourWeights first;
    FourWeights second;
    int start = 0;
    hn::Vec<Shorts> last;
  };
  FoldTerms turned = terms;
  for (FoldTerm& term : turned) term = {term.frame, static_cast<std::int8_t>(-term.sin), term.cos};
  const Part real(terms);
  const Part imaginary(turned);
  for (int j = from; j < to; j += kShorts) {
    hn::Vec<Shorts> samples[hal::kMsPerQuarter];
#pragma GCC unroll 8
    for (int m = 0; m < hal::kMsPerQuarter; ++m) samples[m] = load_biased(turned[m].frame + j);
    hn::Store(real.of(samples), Shorts(), re + j);
    hn::Store(imaginary.of(samples), Shorts(), im + j);
  }
}

void fold(const FoldTerms& terms, int from, int to, std::int16_t* re, std::int16_t* im) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) { fold_terms<Quads>(terms, from, to, re, im); });
}

void wipe(const std::int16_t* re, const std::int16_t* im, const Carrier& carrier, Folded& out) {
  const Shorts d;
  for (int n = 0; n < kFrame; n += hn::Lanes(d)) {
    const auto x = load_once(re + n);
    const auto y = load_once(im + n);
    const auto cos = hn::Load(d, &carrier.re[n]);
    const auto sin = hn::Load(d, &carrier.im[n]);
    hn::Store(hn::Add(hn::MulFixedPoint15(x, cos), hn::MulFixedPoint15(y, sin)), d, &out.re[n]);
    hn::Store(hn::Sub(hn::MulFixedPoint15(y, cos), hn::MulFixedPoint15(x, sin)), d, &out.im[n]);
  }
}

void correlate_taps(const Folded& signal, const std::array<const std::int16_t*, kLatticeTaps>& replicas,
                    FoldedSums& sums) {
  const Shorts d;
  hn::Vec<Ints> re[kLatticeTaps];
  hn::Vec<Ints> im[kLatticeTaps];
  auto re_energy = hn::Zero(Ints());
  auto im_energy = hn::Zero(Ints());
#pragma GCC unroll 8
  for (int k = 0; k < kLatticeTaps; ++k) re[k] = im[k] = hn::Zero(Ints());
  for (int n = 0; n < kFrame; n += hn::Lanes(d)) {
    const auto x = hn::Load(d, &signal.re[n]);
    const auto y = hn::Load(d, &signal.im[n]);
    add_products(x, x, re_energy);
    add_products(y, y, im_energy);
#pragma GCC unroll 8
    for (int k = 0; k < kLatticeTaps; ++k) {
      const auto code = load_once(replicas[k] + n);
      add_products(x, code, re[k]);
      add_products(y, code, im[k]);
    }
  }
#pragma GCC unroll 8
  for (int k = 0; k < kLatticeTaps; ++k) sums.taps[k] = {total(re[k]), total(im[k])};
  sums.energy = total(hn::Add(re_energy, im_energy));
}

void autocorrelate(const Folded& signal, float* lags) {
  const Shorts d;
  hn::Vec<Ints> re[kNoiseLags];
  hn::Vec<Ints> im[kNoiseLags];
#pragma GCC unroll 8
  for (int k = 0; k < kNoiseLags; ++k) re[k] = im[k] = hn::Zero(Ints());
  for (int n = 0; n < kFrame; n += hn::Lanes(d)) {
    const auto x = hn::Load(d, &signal.re[n]);
    const auto y = hn::Load(d, &signal.im[n]);
#pragma GCC unroll 8
    for (int k = 0; k < kNoiseLags; ++k) {
      add_products(x, hn::LoadU(d, &signal.re[n + k]), re[k]);
      add_products(y, hn::LoadU(d, &signal.im[n + k]), im[k]);
    }
  }
#pragma GCC unroll 8
  for (int k = 0; k < kNoiseLags; ++k) lags[k] = total(hn::Add(re[k], im[k]));
}

void round_plane(const float* plane, std::int16_t* out) {
  const Floats d;
  for (int n = 0; n < kFrame; n += hn::Lanes(d)) {
    const auto value = hn::NearestInt(hn::Mul(hn::Load(d, plane + n), hn::Set(d, kCarrierScale)));
    hn::Store(hn::DemoteTo(HalfShorts(), value), HalfShorts(), out + n);
  }
}

// Products are taken at 128 times the samples' scale, which leaves room for their sum.
void mix_samples(const hal::Sample* samples, const Planes<std::int16_t>& turns, float gain,
                 hal::Sample* out) {
  const Shorts d;
  const auto scale = hn::Set(d, static_cast<std::int16_t>(std::lrint(256 * gain)));
  for (int n = 0; n < kFrame; n += kShorts) {
    const auto both = load_bytes(reinterpret_cast<const std::int8_t*>(samples + n));
    const auto i = hn::ShiftRight<1>(hn::ShiftLeft<8>(both));
    const auto q = hn::ShiftLeft<7>(hn::ShiftRight<8>(both));
    const auto cos = hn::Load(d, &turns.re[n]);
    const auto sin = hn::Load(d, &turns.im[n]);
    const auto re =
        hn::MulFixedPoint15(hn::Sub(hn::MulFixedPoint15(i, cos), hn::MulFixedPoint15(q, sin)), scale);
    const auto im =
        hn::MulFixedPoint15(hn::Add(hn::MulFixedPoint15(i, sin), hn::MulFixedPoint15(q, cos)), scale);
    hn::StoreU(narrowed_blocks(hn::InterleaveLower(d, re, im), hn::InterleaveUpper(d, re, im)), Chars(),
               reinterpret_cast<std::int8_t*>(out + n));
  }
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(mix_samples);
HWY_EXPORT(fold);
HWY_EXPORT(wipe);
HWY_EXPORT(correlate_taps);
HWY_EXPORT(autocorrelate);
HWY_EXPORT(round_plane);

void fold(const FoldTerms& terms, int from, int to, std::int16_t* re, std::int16_t* im) {
  HWY_DYNAMIC_DISPATCH(fold)(terms, from, to, re, im);
}

void wipe(const std::int16_t* re, const std::int16_t* im, const Carrier& carrier, Folded& out) {
  HWY_DYNAMIC_DISPATCH(wipe)(re, im, carrier, out);
}

FoldedSums correlate_taps(const Folded& signal,
                          const std::array<const std::int16_t*, kLatticeTaps>& replicas) {
  FoldedSums sums;
  HWY_DYNAMIC_DISPATCH(correlate_taps)(signal, replicas, sums);
  return sums;
}

std::array<float, kNoiseLags> autocorrelate(const Folded& signal) {
  std::array<float, kNoiseLags> lags{};
  HWY_DYNAMIC_DISPATCH(autocorrelate)(signal, lags.data());
  return lags;
}

void to_carrier(const FloatFrame& phasors, Carrier& out) {
  HWY_DYNAMIC_DISPATCH(round_plane)(phasors.re.data(), out.re.data());
  HWY_DYNAMIC_DISPATCH(round_plane)(phasors.im.data(), out.im.data());
}

void mix_samples(std::span<const hal::Sample, kFrame> samples, const Planes<std::int16_t>& turns, float gain,
                 std::span<hal::Sample, kFrame> out) {
  HWY_DYNAMIC_DISPATCH(mix_samples)(samples.data(), turns, gain, out.data());
}

}  // namespace canopy::dsp
#endif
