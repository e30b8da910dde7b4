// Presents a front end of any rate as one at the core's rate.
#pragma once

#include <complex>
#include <vector>

#include "dsp/polyphase.h"
#include "hal/samples.h"

namespace canopy::dsp {

// Frame m covers the same millisecond as the source's, and is ready one frame after it. A frame that the
// source lost is lost here. The output has its own gain control.
class Resampler final : public hal::SampleSource {
 public:
  explicit Resampler(hal::SampleSource& source);

  int samples_per_frame() const override;
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;

 private:
  bool convert(std::int64_t index, std::span<hal::Sample> out);

  hal::SampleSource& source_;
  Polyphase filter_;
  std::int64_t end_ = 0;
  double power_ = 0;                // smoothed, of the filter's output
  std::vector<std::int64_t> held_;  // the frame in each slot of the ring
  std::vector<hal::Sample> ring_;
  std::vector<std::complex<float>> in_;
  std::vector<std::complex<float>> out_;
};

}  // namespace canopy::dsp
