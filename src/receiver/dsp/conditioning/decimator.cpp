#include "dsp/conditioning/decimator.h"

#include <algorithm>

#include "dsp/kernels/fir_kernels.h"

namespace canopy::dsp {
namespace {

// A half-band sinc under a window. The code has a null at the band's edge, so the edge may be soft.
constexpr std::array kHalfBand = {4, 0, -11, 0, 39, 64, 39, 0, -11, 0, 4};

constexpr double filter_power() {
  double power = 0;
  for (const int tap : kHalfBand) power += tap * tap;
  return power;
}

FirTaps<2> half_band_taps() {
  FirTaps<2> taps;
  taps.first_pair = -3;
  for (int output = 0; output < 2; ++output) {
    std::array<int, kHalfBand.size() + 3> padded{};
    std::ranges::copy(kHalfBand, &padded[1 + 2 * output]);
    taps.set(output, padded);
  }
  return taps;
}

}  // namespace

std::span<const hal::Sample> Decimator::frame(std::int64_t index) {
  static const FirTaps<2> taps = half_band_taps();
  // White noise keeps its level.
  static const auto gain = static_cast<std::int16_t>(32768 / std::sqrt(filter_power()));
  if (const auto held = ring_.find(index); !held.empty()) return held;
  const std::span<const hal::Sample> wide = source_.frame(index);
  if (wide.size() != kWideFrame) return {};
  const std::span<hal::Sample> narrow = ring_.claim(index);
  halve_rate(wide.first<kWideFrame>(), taps, gain, narrow.first<kFrame>());
  return narrow;
}

}  // namespace canopy::dsp
