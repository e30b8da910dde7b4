#include "generator/tones.h"

#include <Eigen/Core>
#include <algorithm>

#include "generator/phasor.h"

namespace canopy::generator {
namespace {

std::int16_t to_fraction(float value) {
  const float scaled = std::clamp(value * 32768, -32767.0F, 32767.0F);
  return static_cast<std::int16_t>(scaled + std::copysign(0.5F, scaled));
}

Complex exact_phasor(double cycles) {
  return std::polar(1.0F, static_cast<float>(2 * kPi * (cycles - static_cast<std::int64_t>(cycles))));
}

using FloatLanes = Eigen::Array<float, kChunkSamples, 1>;

// A carrier over one chunk, from a phase of zero.
struct Ramp {
  FloatLanes re;
  FloatLanes im;
  Complex step;  // to the next chunk

  Ramp(double amplitude, double cycles_per_sample) {
    std::complex<double> turn = std::polar(1.0, 2 * kPi * cycles_per_sample);
    re[0] = static_cast<float>(amplitude);
    im[0] = 0;
#pragma GCC unroll 5
    for (int known = 1; known < kChunkSamples; known *= 2) {
      step = Complex(turn);
      for (int lane = 0; lane < known; ++lane) {
        re[known + lane] = step.real() * re[lane] - step.imag() * im[lane];
        im[known + lane] = step.real() * im[lane] + step.imag() * re[lane];
      }
      turn = {square(turn.real()) - square(turn.imag()), 2 * turn.real() * turn.imag()};
    }
    step = Complex(turn);
  }
};

void store_rounded(const FloatLanes& values, Lanes& out) {
  // Truncation rounds down only what is positive.
  const FloatLanes positive = values.max(-32767).min(32767) + 32768.5F;
  for (int lane = 0; lane < kChunkSamples; ++lane) {
    out[lane] = static_cast<std::int16_t>(static_cast<int>(positive[lane]) - 32768);
  }
}

FloatLanes to_floats(const Lanes& lanes) {
  return Eigen::Map<const Eigen::Array<std::int16_t, kChunkSamples, 1>>(lanes.data()).cast<float>();
}

}  // namespace

FixedCarrier fixed_carrier(double cycles_per_sample) {
  const Ramp ramp(kCarrierLevel * 32768, cycles_per_sample);
  FixedCarrier carrier;
  store_rounded(ramp.re, carrier.first.i);
  store_rounded(ramp.im, carrier.first.q);
  carrier.step = {to_fraction(ramp.step.real()), to_fraction(ramp.step.imag())};
  return carrier;
}

void add_jammers(std::span<const Wave> jammers, double first_s, double sample_s, float gain, double unit,
                 std::span<Chunk> chunks) {
  thread_local std::vector<Ramp> ramps;
  thread_local std::vector<Complex> turns;
  ramps.clear();
  turns.clear();
  for (const Wave& jammer : jammers) {
    ramps.emplace_back(jammer.amplitude / unit, jammer.frequency_hz * sample_s);
    turns.push_back(exact_phasor(jammer.cycles + jammer.frequency_hz * first_s));
  }
  for (Chunk& chunk : chunks) {
    FloatLanes re = gain * to_floats(chunk.i);
    FloatLanes im = gain * to_floats(chunk.q);
    for (std::size_t k = 0; k < jammers.size(); ++k) {
      re += turns[k].real() * ramps[k].re - turns[k].imag() * ramps[k].im;
      im += turns[k].real() * ramps[k].im + turns[k].imag() * ramps[k].re;
      turns[k] = multiply(turns[k], ramps[k].step);
    }
    store_rounded(re, chunk.i);
    store_rounded(im, chunk.q);
  }
}

}  // namespace canopy::generator
