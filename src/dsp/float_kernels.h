// Loops over a frame of floats, with the vector width chosen at run time.
#pragma once

#include <complex>

#include "dsp/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

inline std::complex<double> phasor(double cycles) {
  return std::polar(1.0, 2 * kPi * (cycles - std::floor(cycles)));
}

// out[n] = phasor(first_cycles + (n - from) * step_cycles) for n in [from, to). Both are multiples of kChunk.
void fill_phasors(double first_cycles, double step_cycles, FloatFrame& out, int from = 0, int to = kFrame);

// a[n] *= b[n].
void multiply(FloatFrame& a, const FloatFrame& b);

struct PowerSummary {
  float mean = 0;
  float peak = 0;
};
PowerSummary summarise_power(const FloatFrame& frame);

// sum[n] += scale * |frame[n]|^2 + offset.
void add_power(const FloatFrame& frame, float scale, float offset, std::span<float, kFrame> sum);

void to_floats(std::span<const hal::Sample, kFrame> samples, FloatFrame& out);
// Rounds and clips each value times `gain`.
void to_samples(const FloatFrame& frame, float gain, std::span<hal::Sample, kFrame> out);

// (level + slope * t) * carrier, where t runs from -1 to 1 over the frame.
struct Envelope {
  std::complex<float> level;
  std::complex<float> slope;
};
// Subtracts the envelope that fits best, and returns it.
Envelope remove_envelope(const FloatFrame& carrier, FloatFrame& frame);

// The sum of in[j] * taps[2 j], for `count` values, a multiple of 8. Every tap is stored twice.
std::complex<float> filter_at(const std::complex<float>* in, const float* taps, int count);

}  // namespace canopy::dsp
