// The inner loops of a scan over all lags of a code, on 16-bit integers, with the vector width chosen at
// run time.
#pragma once

#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {

// Only samples that are near full scale, and add up in phase, can overflow a fold at this scale.
inline constexpr int kBlockPhasorScale = 16;
// A factor of one, in a product of fractions.
inline constexpr double kUnit = 32767;
// The RMS of a code's spectrum, in such fractions. No correlation with it can overflow.
inline constexpr double kCodeSpectrumRms = 0.15;
inline constexpr int kMostBinShift = kChunk;

using ShortFrame = Planes<std::int16_t>;
// Each end has a copy of the other end beside it, so that a shifted read needs no wrap.
using WrappedFrame = Planes<std::int16_t, kFrame + 2 * kMostBinShift>;

// Two frames, in an order and with an offset that depend on the instruction set.
struct alignas(64) FramePair {
  std::array<std::int16_t, std::size_t{2} * kFrame> samples;
  // A fold reads eleven pairs in step. A multiple of 4 KiB apart, they would evict each other from the cache.
  std::array<char, 320> stagger;
};
void pair_frames(std::span<const hal::Sample, kFrame> earlier, std::span<const hal::Sample, kFrame> later,
                 FramePair& out);

// A block's frames, which may start with the later one of a pair.
struct BlockTerms {
  std::array<const FramePair*, hal::kMsPerBlock / 2 + 1> pairs{};
  // For each frame of those, times kBlockPhasorScale.
  std::array<int, hal::kMsPerBlock + 2> cos{};
  std::array<int, hal::kMsPerBlock + 2> sin{};
};

// out[n] = the sum of frame[n] * (cos - i sin) over a block of frames from the `first`, for n in [from, to).
// Both are multiples of kChunk, and the other frames' weights are zero. Returns the energy of those values.
float fold_block(const BlockTerms& terms, int first, int from, int to, ShortFrame& out);

// out[n] = phasor(n * step_cycles), in fractions, and a hundredth short so that rounding cannot overflow.
void fill_carrier(double step_cycles, ShortFrame& out);

// The Fourier transform of folded[n] * carrier[n], scaled by the fold's `energy` to the level that
// correlate_lags() needs. It uses `folded` as working space.
void fill_spectrum(ShortFrame& folded, float energy, const ShortFrame& carrier, WrappedFrame& spectrum);

// `lags` becomes an eighth of the Fourier transform of spectrum[k + bins] * code[k] * advance[k]. Returns its
// mean power.
float correlate_lags(const WrappedFrame& spectrum, int bins, const ShortFrame& code,
                     const ShortFrame& advance, ShortFrame& work, WrappedFrame& lags);

// sum[n] += scale * |lags[n + first]|^2 + offset, round the frame. Returns the highest of those powers,
// unscaled.
float add_lag_powers(const WrappedFrame& lags, int first, float scale, float offset,
                     std::span<float, kFrame> sum);

// A pilot's code fills 8 or 16 frames, and its correlation is a transform across the frames and then along
// each. For the first, out[r][n] = the sum over f of signal[f * kFrame + n] * code[f][n] * phasor(-f r /
// frames).
void spread_product(const std::int16_t* signal_re, const std::int16_t* signal_im,
                    std::span<const ShortFrame> code, std::span<ShortFrame> out);

// `lags` becomes an eighth of the Fourier transform of values[n] * twiddles[n]. It uses `values` as working
// space.
void transform_product(ShortFrame& values, const ShortFrame& twiddles, WrappedFrame& lags);

// sum[n] += the larger of |a[n]|^2 and |b[n]|^2. Returns the largest sum.
float add_larger_power(const WrappedFrame& a, const WrappedFrame& b, std::span<float, kFrame> sum);

// Rounds each value times `scale`, which must leave it under one.
void to_fractions(const FloatFrame& values, double scale, ShortFrame& out);

}  // namespace canopy::dsp
