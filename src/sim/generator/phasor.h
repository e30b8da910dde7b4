// Cheap complex exponentials for the inner loops of the simulator.
#pragma once

#include <array>
#include <complex>

#include "base/types.h"

namespace canopy::generator {

using Complex = std::complex<float>;

// Without the checks for infinities that operator* makes.
inline Complex multiply(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

inline constexpr int kPhasorSteps = 1024;
extern const std::array<Complex, kPhasorSteps> kPhasors;

// exp(2 pi i cycles), to 0.003 rad.
inline Complex phasor(double cycles) {
  // The offset is a whole number of turns. It makes the truncation round to nearest for negative phases too.
  constexpr double kOffset = 0x1p44 + 0.5;
  return kPhasors[static_cast<std::int64_t>(cycles * kPhasorSteps + kOffset) & (kPhasorSteps - 1)];
}

// A phase in 2^-32 cycles, which wraps around by itself.
inline std::uint32_t to_phase(double cycles) {
  return static_cast<std::uint32_t>(static_cast<std::int64_t>(cycles * 0x1p32));
}

// The nearest element of kPhasors.
inline std::uint32_t phasor_index(std::uint32_t phase) {
  constexpr std::uint32_t kStep = (std::uint64_t{1} << 32) / kPhasorSteps;
  return (phase + kStep / 2) / kStep;
}

// sin(pi x) / (pi x).
inline float sinc(double x) {
  const auto angle = static_cast<float>(kPi * x);
  if (std::abs(angle) > 1) return phasor(x / 2).imag() / angle;
  return 1 - angle * angle * (1.0F / 6 - angle * angle * (1.0F / 122));
}

}  // namespace canopy::generator
