// The Fourier transform of a power of two of frames, made of the transform of one.
#pragma once

#include <complex>

#include "dsp/kernels/buffers.h"

namespace canopy::snapshot {

class LongFft {
 public:
  explicit LongFft(std::size_t frames);

  std::size_t frames() const { return order_.size(); }
  std::size_t size() const { return frames() * dsp::kFrame; }

  // In place and in order, on size() values.
  void transform(std::span<std::complex<float>> values) const;

 private:
  void spread(std::span<dsp::FloatFrame> values) const;

  std::vector<std::size_t> order_;  // bit-reversed
  std::vector<std::complex<float>> roots_;
  std::vector<dsp::FloatFrame> twiddles_;
};

}  // namespace canopy::snapshot
