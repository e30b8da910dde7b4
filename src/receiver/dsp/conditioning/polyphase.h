// Band-limited interpolation from any sample rate to one of the core's.
#pragma once

#include <hwy/aligned_allocator.h>

#include <complex>
#include <span>

#include "hal/correlator.h"

namespace canopy::dsp {

// A low-pass filter to the narrower of the two bands, with unit gain and no delay, read at any position.
// It keeps no signal between calls.
class Polyphase {
 public:
  // The output rate is the band's width. Throws InputError unless the input rate is 1 to 100 MHz.
  explicit Polyphase(double input_rate_hz, hal::Band band = hal::Band::kNarrow);

  // Input samples from one output sample to the next.
  double step() const { return step_; }
  // The output at position p reads input samples floor(p) - reach() + 1 to floor(p) + reach().
  int reach() const { return reach_; }

  // out[k] is the signal at position first + k * step(), where in[j] is at position j. Throws
  // std::out_of_range if `in` lacks a sample that this needs.
  void resample(std::span<const std::complex<float>> in, double first,
                std::span<std::complex<float>> out) const;

 private:
  double step_;
  int reach_;
  int phases_;
  hwy::AlignedFreeUniquePtr<std::int16_t[]> taps_;  // for each phase
};

}  // namespace canopy::dsp
