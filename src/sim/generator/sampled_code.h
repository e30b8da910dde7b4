// A code with its subcarrier, as a band-limited front end samples it.
#pragma once

#include <vector>

#include "generator/mix_kernels.h"
#include "gnss/codes.h"

namespace canopy::generator {

// The order of a table of one period of a code, which is held at several fractions of a sample. Neighbours in
// the table are `stride` samples apart.
class CodeLayout {
 public:
  // `stride` must have no factor in common with the period's samples. A reader takes up to `run` neighbours.
  CodeLayout(int period_samples, int steps_per_sample, int stride, int run);
  CodeLayout with(int stride, int run) const { return {period_, phases_, stride, run}; }

  std::size_t size() const { return phases_ * row_size_; }
  int stride() const { return stride_; }
  // Positions are counted in steps, of which there are about 32 in a chip.
  std::int64_t steps_per_period() const { return std::int64_t{period_} * phases_; }
  int steps_per_sample() const { return phases_; }

  // For a step under 2^27.
  std::size_t place(std::uint32_t step) const {
    // Binary fractions divide, and take a product modulo the period, without a division.
    const std::uint64_t sample = step * per_phase_ >> kPerPhaseBits;
    const std::uint64_t in_row = ((sample * inverse_stride_ >> 32) + 1) * period_ >> 32;
    return (step - sample * phases_) * row_size_ + in_row;
  }

  // Calls visit(place, step) for the whole table.
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (std::size_t k = 0; k < row_size_; ++k) {
      const auto first = static_cast<std::uint32_t>(k * stride_ % period_ * phases_);
      for (int phase = 0; phase < phases_; ++phase) visit(phase * row_size_ + k, first + phase);
    }
  }

 private:
  static constexpr int kPerPhaseBits = 32;

  int period_;  // in samples
  int phases_;
  int stride_;
  std::size_t row_size_;
  std::uint64_t per_phase_;
  std::uint64_t inverse_stride_ = 0;  // modulo the period, as a share of it
};

// One period, cut off at half the sample rate. Tables are shared by all devices and threads.
class SampledCode {
 public:
  static constexpr float kUnit = 63.5;  // what a chip's level is held as

  // Built on first use, and kept.
  static const SampledCode& of(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms,
                               int stride);

  SampledCode(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms, int stride);

  const CodeLayout& layout() const { return layout_; }
  // It may be read on for kMaxChunksInRun chunks.
  const std::int8_t* at(std::size_t place) const { return &values_[place]; }
  // The share of the code's power that lies in the band.
  double power() const { return power_; }
  // The largest size of a value.
  int peak() const { return peak_; }

 private:
  CodeLayout layout_;
  double power_ = 0;
  int peak_ = 0;
  std::vector<std::int8_t> values_;
};

}  // namespace canopy::generator
