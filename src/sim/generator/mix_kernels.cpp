#include "generator/mix_kernels.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/mix_kernels.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include "generator/fixed-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// The sum over a waveform's rays. Meanwhile it fetches the codes of the next waveform, which are too short a
// stretch for the processor to foresee.
class RaySum {
 public:
  HWY_INLINE RaySum(const Waveform& waveform, const Waveform& next)
      : codes_(waveform.codes), next_codes_(next.codes) {
#pragma GCC unroll 4
    for (int ray = 0; ray < kRays; ++ray) {
      gains_re_[ray] = splat(waveform.ray_gains[ray].re);
      gains_im_[ray] = splat(waveform.ray_gains[ray].im);
    }
  }

  HWY_INLINE Pair at(std::size_t sample) const {
    const hn::Rebind<std::int8_t, Tag> bytes;
    Pair sum{splat(0), splat(0)};
#pragma GCC unroll 4
    for (int ray = 0; ray < kRays; ++ray) {
      hwy::Prefetch(next_codes_[ray] + sample);
      const Vector code = hn::PromoteTo(Tag(), hn::LoadU(bytes, codes_[ray] + sample));
      sum = {hn::Add(sum.re, hn::Mul(code, gains_re_[ray])), hn::Add(sum.im, hn::Mul(code, gains_im_[ray]))};
    }
    return sum;
  }

 private:
  std::array<const std::int8_t*, kRays> codes_;
  std::array<const std::int8_t*, kRays> next_codes_;
  // Not an array of pairs, whose implicit constructor GCC would compile for another instruction set.
  Vector gains_re_[kRays];
  Vector gains_im_[kRays];
};

HWY_INLINE void add_to(std::int16_t* at, Vector value) {
  hn::Store(hn::SaturatedAdd(hn::Load(Tag(), at), value), Tag(), at);
}

void add_waveform(const Waveform& waveform, const FixedCarrier& tone, const Waveform& next,
                  std::span<Chunk> chunks) {
  const RaySum rays(waveform, next);
  const Pair step = splat(tone.step);
  const Vector first_edge = splat(waveform.edges[0]);
  const Vector second_edge = splat(waveform.edges[1]);
  const Vector first_gain = splat(waveform.gains[0]);
  const Vector second_gain = splat(waveform.gains[1]);
  const Vector third_gain = splat(waveform.gains[2]);

  for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
    Pair carrier{hn::Load(Tag(), &tone.first.i[lane]), hn::Load(Tag(), &tone.first.q[lane])};
    Vector index = hn::Iota(Tag(), lane);
    std::size_t at = lane;
    for (Chunk& chunk : chunks) {
      const Pair wave = times(rays.at(at), carrier);
      const Vector gain = hn::IfThenElse(hn::Lt(index, first_edge), first_gain,
                                         hn::IfThenElse(hn::Lt(index, second_edge), second_gain, third_gain));
      add_to(&chunk.i[lane], times(wave.re, gain));
      add_to(&chunk.q[lane], times(wave.im, gain));
      carrier = times(carrier, step);
      index = hn::Add(index, splat(kChunkSamples));
      at += kChunkSamples;
    }
  }
}

void set_noise(const NoiseDraw& noise, std::span<Chunk> chunks) {
  constexpr std::size_t kChunksPerSignWord = 8;  // each takes two of its 16 bits
  const Vector gain = splat(noise.gain);
  const auto* sign_words = reinterpret_cast<const std::int16_t*>(noise.signs);
  for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
    Vector signs = splat(0);
    const auto next = [&](const std::int16_t* magnitudes) HWY_ATTR {
      const Vector negative = hn::ShiftRight<15>(signs);
      signs = hn::Add(signs, signs);
      return hn::Sub(hn::Xor(times(hn::LoadU(Tag(), magnitudes), gain), negative), negative);
    };
    for (std::size_t k = 0; k < chunks.size(); ++k) {
      if (k % kChunksPerSignWord == 0)
        signs = hn::LoadU(Tag(), sign_words + k / kChunksPerSignWord * kChunkSamples + lane);
      hn::Store(next(noise.i_magnitudes + k * kChunkSamples + lane), Tag(), &chunks[k].i[lane]);
      hn::Store(next(noise.q_magnitudes + k * kChunkSamples + lane), Tag(), &chunks[k].q[lane]);
    }
  }
}

HWY_INLINE Vector rounded(const std::int16_t* fine) {
  // Half the ties round down, so that rounding leaves no offset.
  const Vector value = hn::Load(Tag(), fine);
  const Vector half =
      hn::Add(splat((1 << (kFineBits - 1)) - 1), hn::And(hn::ShiftRight<kFineBits>(value), splat(1)));
  return hn::Min(hn::Max(hn::ShiftRight<kFineBits>(hn::SaturatedAdd(value, half)), splat(-127)), splat(127));
}

void quantise(std::span<const Chunk> chunks, hal::Sample* out) {
  for (const Chunk& chunk : chunks) {
    for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
      const Vector i = hn::And(rounded(&chunk.i[lane]), splat(0xFF));
      const Vector q = hn::ShiftLeft<8>(rounded(&chunk.q[lane]));
      hn::StoreU(hn::Or(i, q), Tag(), reinterpret_cast<std::int16_t*>(out + lane));
    }
    out += kChunkSamples;
  }
}

void copy_past_cache(const std::uint8_t* from, std::size_t bytes, std::uint8_t* to) {
  const hn::ScalableTag<std::uint32_t> d;
  constexpr std::size_t kLine = 64;
  const std::size_t first = std::min(bytes, (kLine - reinterpret_cast<std::uintptr_t>(to) % kLine) % kLine);
  const std::size_t end = first + (bytes - first) / kLine * kLine;
  std::copy_n(from, first, to);
  for (std::size_t at = first; at < end; at += hn::Lanes(d) * sizeof(std::uint32_t))
    hn::Stream(hn::LoadU(d, reinterpret_cast<const std::uint32_t*>(from + at)), d,
               reinterpret_cast<std::uint32_t*>(to + at));
  std::copy_n(from + end, bytes - end, to + end);
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(add_waveform);
HWY_EXPORT(set_noise);
HWY_EXPORT(quantise);
HWY_EXPORT(copy_past_cache);

void add_waveform(const Waveform& waveform, const FixedCarrier& carrier, const Waveform& next,
                  std::span<Chunk> chunks) {
  HWY_DYNAMIC_DISPATCH(add_waveform)(waveform, carrier, next, chunks);
}

void set_noise(const NoiseDraw& noise, std::span<Chunk> chunks) {
  HWY_DYNAMIC_DISPATCH(set_noise)(noise, chunks);
}

void quantise(std::span<const Chunk> chunks, hal::Sample* out) {
  HWY_DYNAMIC_DISPATCH(quantise)(chunks, out);
}

void copy_past_cache(std::span<const hal::Sample> samples, hal::Sample* out) {
  HWY_DYNAMIC_DISPATCH(copy_past_cache)
  (reinterpret_cast<const std::uint8_t*>(samples.data()), samples.size_bytes(),
   reinterpret_cast<std::uint8_t*>(out));
}

void finish_writes() { hwy::FlushStream(); }

}  // namespace canopy::generator
#endif
