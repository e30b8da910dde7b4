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
  // The same values, for another stride.
  SampledCode(const SampledCode& other, int stride);

  // Positions are counted in steps, of which there are about 32 in a chip.
  std::int64_t steps_per_period() const { return std::int64_t{period_} * phases_; }
  int steps_per_sample() const { return phases_; }
  // The code at `step`, which is under 2^27, then every `stride` samples on, for kMaxChunksInRun chunks.
  const std::int8_t* from(std::uint32_t step) const {
    // Binary fractions divide, and take a product modulo the period, without a division.
    const std::uint64_t sample = step * per_phase_ >> kPerPhaseBits;
    const std::uint64_t place = ((sample * inverse_stride_ >> 32) + 1) * period_ >> 32;
    return &values_[(step - sample * phases_) * row_size() + place];
  }
  // The share of the code's power that lies in the band.
  double power() const { return power_; }

 private:
  static constexpr int kPerPhaseBits = 32;

  void invert(int stride);
  std::int64_t row_size() const { return period_ + kMaxChunksInRun * kChunkSamples; }

  int period_;  // in samples
  int phases_;
  std::uint64_t per_phase_;
  std::uint64_t inverse_stride_ = 0;  // modulo the period, as a share of it
  double power_ = 0;
  std::vector<std::int8_t> values_;
};

}  // namespace canopy::generator
