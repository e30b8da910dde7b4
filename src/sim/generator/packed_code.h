// All of a satellite's codes in one table of bytes, for SparseMixer, whose time goes into fetching them.
#pragma once

#include "generator/sampled_code.h"
#include "generator/sparse_kernels.h"

namespace canopy::generator {

// A byte has 7 bits of a lone code, or 4 bits each of a data channel's and a pilot's. Values are rounded up
// or down at random, so that their mean is kept and the rounding is white noise. Tables are shared by all
// devices and threads.
class PackedCode {
 public:
  // Built on first use, and kept. `pilot` may be null.
  static const PackedCode& of(const SampledCode& data, const SampledCode* pilot, int stride);

  PackedCode(const SampledCode& data, const SampledCode* pilot, int stride);

  const CodeLayout& layout() const { return layout_; }
  const std::uint8_t* at(std::size_t place) const { return &values_[place]; }

  // What one step of a code's value stands for, where a chip's level is 1.
  float step(gnss::Component component) const { return steps_[static_cast<int>(component)]; }
  // The power of its rounding, in the same unit.
  double rounding(gnss::Component component) const { return square(step(component)) / 6; }

 private:
  CodeLayout layout_;
  std::array<float, 2> steps_{};
  std::vector<std::uint8_t> values_;
};

}  // namespace canopy::generator
