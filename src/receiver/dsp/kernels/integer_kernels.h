// The correlator's inner loops, on 16-bit integers, with the vector width chosen at run time.
#pragma once

#include <complex>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

// These scales are the largest at which no input at all can overflow a sum.
inline constexpr int kPhasorScale = 35;
inline constexpr int kCarrierScale = 2048;  // of 32768
inline constexpr int kReplicaScale = 1024;

inline constexpr int kLatticeTaps = 6;
inline constexpr int kNoiseLags = 4;

struct FoldTerm {
  const hal::Sample* frame = nullptr;
  std::int8_t cos = 0;  // times kPhasorScale
  std::int8_t sin = 0;
};
using FoldTerms = std::array<FoldTerm, hal::kMsPerQuarter>;
using Carrier = Planes<std::int16_t>;
// Has zeros after the frame, for the lagged products.
using Folded = Planes<std::int16_t, kFrame + kChunk>;

// (re, im)[j] = the sum of frame[j] * (cos - i sin), for j in [from, to). Both are multiples of kChunk.
void fold(const FoldTerms& terms, int from, int to, std::int16_t* re, std::int16_t* im);

// Multiplies a frame's worth of (re, im) by the conjugate of the carrier.
void wipe(const std::int16_t* re, const std::int16_t* im, const Carrier& carrier, Folded& out);

struct FoldedSums {
  std::array<std::complex<float>, kLatticeTaps> taps;  // of signal[n] * replicas[k][n]
  float energy = 0;
};
FoldedSums correlate_taps(const Folded& signal,
                          const std::array<const std::int16_t*, kLatticeTaps>& replicas);

// Element k is the real part of the sum of signal[n] * conj(signal[n + k]).
std::array<float, kNoiseLags> autocorrelate(const Folded& signal);

// Rounds each value times kCarrierScale.
void to_carrier(const FloatFrame& phasors, Carrier& out);

// out[n] = gain * samples[n] * turns[n], rounded and clipped. The turns are fractions of 32768, and the gain
// is under 128.
void mix_samples(std::span<const hal::Sample, kFrame> samples, const Planes<std::int16_t>& turns, float gain,
                 std::span<hal::Sample, kFrame> out);

}  // namespace canopy::dsp
