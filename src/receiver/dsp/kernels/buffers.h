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

}  // namespace canopy::dsp
