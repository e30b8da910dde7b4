// Finds carriers in the spectrum of the frames that it is shown.
#pragma once

#include <optional>

#include "dsp/kernels/buffers.h"

namespace canopy::dsp {

class ToneDetector {
 public:
  // The bin, from -kFrame / 2 to kFrame / 2, of the strongest line in this frame alone or in the last few
  // dozen.
  std::optional<double> probe(const FloatFrame& frame);

 private:
  using Spectrum = std::array<float, kFrame>;

  Spectrum sum_{};
  int summed_ = 0;
};

}  // namespace canopy::dsp
