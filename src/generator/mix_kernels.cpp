#include "generator/mix_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/mix_kernels.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::int16_t, kChunkSamples>;
using Vector = hn::Vec<Tag>;
constexpr int kLanes = hn::MaxLanes(Tag());

struct Pair {
  Vector re;
  Vector im;
};

HWY_INLINE Vector splat(int value) { return hn::Set(Tag(), static_cast<std::int16_t>(value)); }
HWY_INLINE Pair splat(Fixed value) { return {splat(value.re), splat(value.im)}; }

HWY_INLINE Vector times(Vector a, Vector b) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
  // Highway 1.0's plain version shifts by 16 bits instead of 15.
  const Vector high = hn::MulHigh(a, b);
  const auto low = hn::BitCast(hn::RebindToUnsigned<Tag>(), hn::Mul(a, b));
  const Vector carry = hn::ShiftRight<1>(hn::Add(hn::BitCast(Tag(), hn::ShiftRight<14>(low)), splat(1)));
  return hn::Add(hn::Add(high, high), carry);
#else
  return hn::MulFixedPoint15(a, b);
#endif
}

HWY_INLINE Pair times(const Pair& a, const Pair& b) {
  return {hn::Sub(times(a.re, b.re), times(a.im, b.im)), hn::Add(times(a.re, b.im), times(a.im, b.re))};
}

HWY_INLINE void add_to(std::int16_t* at, Vector value) {
  hn::Store(hn::Add(hn::Load(Tag(), at), value), Tag(), at);
}

void add_waveform(const Waveform& waveform, std::span<Chunk> chunks) {
  std::array<Pair, kRays> ray_gains;
  std::array<const std::int16_t*, kRays> codes{};
  for (int ray = 0; ray < kRays; ++ray) {
    ray_gains[ray] = splat(waveform.rays[ray].gain);
    codes[ray] = waveform.rays[ray].code;
  }
  std::array<Pair, kBurstFrames> frame_gains;
  for (int frame = 0; frame < kBurstFrames; ++frame) frame_gains[frame] = splat(waveform.frame_gains[frame]);
  const Pair step = splat(waveform.carrier_step);
  const int period = waveform.period;

  for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
    Pair carrier{hn::LoadU(Tag(), &waveform.carrier_re[lane]), hn::LoadU(Tag(), &waveform.carrier_im[lane])};
    std::array<int, kRays> at{};
    for (int ray = 0; ray < kRays; ++ray) at[ray] = waveform.rays[ray].first;
    for (Chunk& chunk : chunks) {
      Pair baseband{splat(0), splat(0)};
#pragma GCC unroll 4
      for (int ray = 0; ray < kRays; ++ray) {
        const Vector code = hn::LoadU(Tag(), codes[ray] + at[ray] + lane);
        baseband = {hn::Add(baseband.re, times(code, ray_gains[ray].re)),
                    hn::Add(baseband.im, times(code, ray_gains[ray].im))};
        at[ray] += kChunkSamples;
        if (at[ray] >= period) at[ray] -= period;
      }
      const Pair wave = times(baseband, carrier);
      carrier = times(carrier, step);
#pragma GCC unroll 5
      for (int frame = 0; frame < kBurstFrames; ++frame) {
        const Pair value = times(wave, frame_gains[frame]);
        add_to(&chunk.planes[2 * frame][lane], value.re);
        add_to(&chunk.planes[2 * frame + 1][lane], value.im);
      }
    }
  }
}

// Each byte of a random word is the top of one uniform value.
HWY_INLINE Vector two_uniforms(const std::int16_t* random) {
  const Vector bits = hn::LoadU(Tag(), random);
  return hn::Add(hn::ShiftRight<2>(bits), hn::ShiftRight<2>(hn::ShiftLeft<8>(bits)));
}

// The noise is a sum of four uniform values, bent by a cubic until its kurtosis is that of a normal value.
void add_noise(std::span<const std::uint64_t> random, std::int16_t signal_gain, float sigma,
               std::span<Chunk> chunks) {
  constexpr int kSumMean = -65;
  constexpr float kCubic = 0.0185F;
  constexpr float kBentSigma = 0.28725F;  // of full scale
  const Vector linear = splat(static_cast<int>(std::lround(sigma / kBentSigma * (1 - 3 * kCubic))));
  const Vector cubic = splat(static_cast<int>(std::lround(sigma / kBentSigma * 12 * kCubic)));
  const Vector gain = splat(signal_gain);
  const auto* bits = reinterpret_cast<const std::int16_t*>(random.data());
  for (Chunk& chunk : chunks) {
    for (Lanes& plane : chunk.planes) {
      for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
        const Vector uniforms = hn::Add(two_uniforms(bits + lane), two_uniforms(bits + kChunkSamples + lane));
        const Vector sum = hn::SaturatedSub(uniforms, splat(kSumMean));
        const Vector noise = times(sum, hn::Add(linear, times(cubic, times(sum, sum))));
        hn::Store(hn::SaturatedAdd(times(hn::Load(Tag(), &plane[lane]), gain), noise), Tag(), &plane[lane]);
      }
      bits += 2 * kChunkSamples;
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

void quantise(std::span<const Chunk> chunks, hal::Sample* out, std::size_t frame_stride) {
  for (const Chunk& chunk : chunks) {
    for (int frame = 0; frame < kBurstFrames; ++frame) {
      for (int lane = 0; lane < kChunkSamples; lane += kLanes) {
        const Vector i = hn::And(rounded(&chunk.planes[2 * frame][lane]), splat(0xFF));
        const Vector q = hn::ShiftLeft<8>(rounded(&chunk.planes[2 * frame + 1][lane]));
        hn::StoreU(hn::Or(i, q), Tag(), reinterpret_cast<std::int16_t*>(out + frame * frame_stride + lane));
      }
    }
    out += kChunkSamples;
  }
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(add_waveform);
HWY_EXPORT(add_noise);
HWY_EXPORT(quantise);

void add_waveform(const Waveform& waveform, std::span<Chunk> chunks) {
  HWY_DYNAMIC_DISPATCH(add_waveform)(waveform, chunks);
}

void add_noise(std::span<const std::uint64_t> random, std::int16_t signal_gain, float sigma,
               std::span<Chunk> chunks) {
  if (random.size() < chunks.size() * kRandomWordsPerChunk)
    throw std::invalid_argument("too few random bits");
  HWY_DYNAMIC_DISPATCH(add_noise)(random, signal_gain, sigma, chunks);
}

void quantise(std::span<const Chunk> chunks, hal::Sample* out, std::size_t frame_stride) {
  HWY_DYNAMIC_DISPATCH(quantise)(chunks, out, frame_stride);
}

}  // namespace canopy::generator
#endif
