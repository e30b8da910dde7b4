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

  // A transform in two steps, for callers that need no order. After spread(), finish() gives each frame's
  // part. Both use `values` as working space.
  void spread(std::span<dsp::FloatFrame> values) const;
  void finish(std::span<dsp::FloatFrame> values, std::size_t frame, dsp::FloatFrame& out) const;
  // The bin that element `k` of that part is.
  std::size_t bin(std::size_t frame, std::size_t k) const { return k * frames() + order_[frame]; }

  // In place and in order, on size() values.
  void transform(std::span<std::complex<float>> values) const;

 private:
  std::vector<std::size_t> order_;  // bit-reversed
  std::vector<std::complex<float>> roots_;
  std::vector<dsp::FloatFrame> twiddles_;
};

}  // namespace canopy::snapshot
