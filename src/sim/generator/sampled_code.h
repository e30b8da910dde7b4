// A code with its subcarrier, as a band-limited front end samples it.
#pragma once

#include <vector>

#include "generator/mix_kernels.h"
#include "gnss/codes.h"

namespace canopy::generator {

// One period, cut off at half the sample rate, and held at several fractions of a sample. Tables are shared
// by all devices and threads.
class SampledCode {
 public:
  static constexpr float kUnit = 63.5;  // what a chip's level is held as

  // Built on first use, and kept. `stride` must have no factor in common with the period's samples.
  static const SampledCode& of(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms,
                               int stride);

  SampledCode(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms, int stride);

  // Positions are counted in steps, of which there are about 32 in a chip.
  std::int64_t steps_per_period() const { return std::int64_t{period_} * phases_; }
  int steps_per_sample() const { return phases_; }
  // The code at `step`, then every `stride` samples on, for kMaxChunksInRun chunks.
  const std::int8_t* from(std::int64_t step) const {
    const std::int64_t sample = step / phases_;
    return &values_[(step - sample * phases_) * row_size() + sample * inverse_stride_ % period_];
  }
  // The share of the code's power that lies in the band.
  double power() const { return power_; }

 private:
  std::int64_t row_size() const { return period_ + kMaxChunksInRun * kChunkSamples; }

  int period_;  // in samples
  int phases_;
  int inverse_stride_ = 1;  // modulo the period
  double power_ = 0;
  std::vector<std::int8_t> values_;
};

}  // namespace canopy::generator
