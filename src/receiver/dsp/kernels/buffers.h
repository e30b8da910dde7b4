// One millisecond of complex signal, with real and imaginary parts apart so that vectors need no shuffles.
#pragma once

#include <array>

#include "hal/correlator.h"

namespace canopy::dsp {

inline constexpr int kFrame = hal::kSamplesPerMs;
inline constexpr int kWideFrame = hal::samples_per_ms(hal::Band::kWide);
// Half of the band's width, in cycles a chip.
constexpr double band_edge(hal::Band band) { return hal::width_hz(band) / 2 / gnss::kChipRateHz; }

// The kernels work on multiples of this many values: the widest vector of 16-bit lanes that they use.
inline constexpr int kChunk = 32;

template <typename T, int Size = kFrame>
struct Planes {
  alignas(64) std::array<T, Size> re{};
  // Addresses a multiple of 4 KiB apart make loads wait for unrelated stores.
  std::array<char, 576> stagger{};
  alignas(64) std::array<T, Size> im{};
};

using FloatFrame = Planes<float>;

// Signed bytes, in each form that an instruction set takes. A load can spread 32 bits over a vector by
// itself.
struct FourWeights {
  constexpr FourWeights() = default;
  constexpr FourWeights(int a, int b, int c, int d)
      : all(pack(a, b, c, d)), first_twice(pack(a, b, a, b)), last_twice(pack(c, d, c, d)) {}

  std::int32_t all = 0;
  std::int32_t first_twice = 0;
  std::int32_t last_twice = 0;

 private:
  static constexpr std::int32_t pack(int a, int b, int c, int d) {
    return (a & 255) | (b & 255) << 8 | (c & 255) << 16 | d << 24;
  }
};

}  // namespace canopy::dsp
