// Loops over a frame of floats, with the vector width chosen at run time.
#pragma once

#include <complex>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

inline std::complex<double> phasor(double cycles) {
  return std::polar(1.0, 2 * kPi * (cycles - std::floor(cycles)));
}

// Without the standard product's recovery from infinities, which keeps it from being inlined.
template <typename T>
std::complex<T> product(std::complex<T> a, std::complex<T> b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

// out[n] = phasor(first_cycles + (n - from) * step_cycles) for n in [from, to). Both are multiples of kChunk.
void fill_phasors(double first_cycles, double step_cycles, FloatFrame& out, int from = 0, int to = kFrame);

// a[n] *= b[n].
void multiply(FloatFrame& a, const FloatFrame& b);

// out[n] = the sum over k of a[k][n] * b[k][n].
void sum_products(std::span<const FloatFrame> a, std::span<const FloatFrame> b, FloatFrame& out);

// (a[n], b[n]) = (a[n] + b[n], (a[n] - b[n]) * root).
void butterfly(FloatFrame& a, FloatFrame& b, std::complex<float> root);

struct PowerSummary {
  float mean = 0;
  float peak = 0;
};
PowerSummary summarise_power(const FloatFrame& frame);

// sum[n] += scale * |frame[n]|^2 + offset.
void add_power(const FloatFrame& frame, float scale, float offset, std::span<float, kFrame> sum);

void to_floats(std::span<const hal::Sample, kFrame> samples, FloatFrame& out);
// The gain that brings a complex signal of this mean power to hal::kSampleRms.
inline float gain_for(double power) { return static_cast<float>(hal::kSampleRms * std::sqrt(2 / power)); }
// Rounds and clips each value times `gain`.
void to_samples(const FloatFrame& frame, float gain, std::span<hal::Sample, kFrame> out);
// The same for values with their parts in turn. Both have a multiple of kChunk.
void to_samples(std::span<const std::complex<float>> values, float gain, std::span<hal::Sample> out);
float mean_power(std::span<const std::complex<float>> values);

// (level + slope * t) * carrier, where t runs from -1 to 1 over the frame.
struct ToneEnvelope {
  std::complex<float> level;
  std::complex<float> slope;
};
// Subtracts the parabolic envelope that fits best, and returns its straight part. The bend takes up the beat
// of two carriers that are too close to be told apart. A flat envelope has only a level.
ToneEnvelope remove_envelope(const FloatFrame& carrier, FloatFrame& frame, bool flat);

}  // namespace canopy::dsp
