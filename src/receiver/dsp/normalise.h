// Scales correlations to the noise that was measured with them.
#pragma once

#include <algorithm>

#include "hal/correlator.h"

namespace canopy::dsp {

// No peak of noise is this many times its mean.
inline constexpr float kNoisePeak = 16;

// The noise is measured in the very signal that is correlated, which follows gain, gaps, colour and other
// satellites. A strong peak adds `peak_share` of its power to that measure, and is taken out again as far as
// it exceeds any noise peak.
inline float noise_without_peak(float measured, float peak, float peak_share) {
  constexpr float kLeastShare = 0.05F;
  const float excess = std::max(0.0F, peak - kNoisePeak * measured);
  return std::max(measured - peak_share * excess, kLeastShare * measured);
}

// Puts the taps in the middle of a quarter's cells, with noise of variance `fill`.
inline void fill_quarter(hal::BlockGrid& grid, int quarter, std::span<const std::complex<float>> taps,
                         float fill, float measured, float peak_share) {
  float peak = 0;
  for (const std::complex<float>& tap : taps) peak = std::max(peak, std::norm(tap));
  const float scale = std::sqrt(fill / noise_without_peak(measured, peak, peak_share));
  grid.fill[quarter] = fill;
  std::ranges::transform(taps, &grid.cells[quarter][hal::kPromptTap - taps.size() / 2],
                         [&](std::complex<float> tap) { return scale * tap; });
}

}  // namespace canopy::dsp
