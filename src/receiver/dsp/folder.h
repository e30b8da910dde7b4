// Takes the carrier off five milliseconds of samples and adds them up into one.
//
// The code repeats every millisecond, so one correlation with the sum equals five with its parts. The code
// slips 0.003 chips in a millisecond at 5 kHz of Doppler, which blurs the sum evenly about its centre.
#pragma once

#include <optional>

#include "dsp/kernels/integer_kernels.h"

namespace canopy::dsp {

class Folder {
 public:
  struct Coverage {
    int samples = 0;    // delivered, of the quarter's
    double centre = 0;  // their mean index in the block
  };

  explicit Folder(hal::SampleSource& source) : source_(source) {}

  void begin_block(const hal::Replica& replica);
  // If no sample was delivered, signal() is left as it was.
  Coverage fold_quarter(int quarter);
  const Folded& signal() const { return signal_; }

 private:
  static constexpr int kBlockMs = hal::kMsPerQuarter * hal::kQuarters;

  void tune(double doppler_hz);

  Planes<std::int16_t, 2 * kFrame> sum_;
  Folded signal_;
  Carrier carrier_;
  hal::SampleSource& source_;
  std::optional<double> carrier_hz_;
  int offset_ = 0;                                         // of the block's first sample in its frame
  std::array<const hal::Sample*, kBlockMs + 1> frames_{};  // null if lost
  std::array<FoldTerm, kBlockMs> terms_{};
};

}  // namespace canopy::dsp
