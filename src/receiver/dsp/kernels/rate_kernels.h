// Loops that bring a front end's samples to the core's rate and level, with the vector width chosen at run
// time.
#pragma once

#include <complex>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

inline constexpr int kTapsPerVector = 16;
inline constexpr int kTapScale = 1 << 14;

// For each of phases + 1 fractions from 0 to 1, `width` taps times kTapScale. That is a multiple of
// kTapsPerVector, and the sizes of a phase's taps add up to less than 4 times the scale.
struct FilterBank {
  const std::int16_t* taps = nullptr;
  int width = 0;
  int phases = 0;
};
// out[k] is the sum of in[floor(p) + j] * tap j of the phase nearest to the rest of p = first + k * step, to
// 15 bits of the largest input. Positions are at least 0, and span less than 2^24.
void filter(const FilterBank& bank, const std::complex<float>* in, double first, double step,
            std::span<std::complex<float>> out);

// Turns a front end's values into complex ones without their mean. With `q_sense` 1 or -1 they are I and Q in
// turn, and with 0 they are real. The mean is exact for values that are all alike, so a dead front end gives
// zeros.
void centre(std::span<const float> values, float q_sense, std::complex<float>* out);

// samples[n] *= start * turns[n].
void mix(std::span<std::complex<float>> samples, std::complex<float> start, const std::complex<float>* turns);

// False for not-a-number too.
bool all_smaller(std::span<const float> values, float limit);

// Pairs of bytes, I and then Q. They have a multiple of kChunk samples, and at most kWideFrame.
struct BytePairs {
  std::span<const std::uint8_t> bytes;
  bool is_unsigned = false;  // offset binary
};

struct Moments {
  std::complex<float> mean;
  float variance = 0;
};
Moments moments_of(BytePairs pairs);

// Rounds and clips each part of (sample - mean) times its gain. Gains are less than 128 in size.
void rescale(BytePairs pairs, std::complex<float> mean, float i_gain, float q_gain,
             std::span<hal::Sample> out);

}  // namespace canopy::dsp
