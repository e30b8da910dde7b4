// Presents a front end of any rate as one at one of the core's rates.
#pragma once

#include "dsp/conditioning/polyphase.h"
#include "dsp/frame_ring.h"

namespace canopy::dsp {

// Frame m covers the same millisecond as the source's, and is ready one frame after it. A frame that the
// source lost is lost here. Each frame is brought to hal::kSampleRms.
class Resampler final : public hal::SampleSource {
 public:
  Resampler(hal::SampleSource& source, hal::Band band);

  int samples_per_frame() const override { return static_cast<int>(out_.size()); }
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;

 private:
  void read_input(std::int64_t index);

  hal::SampleSource& source_;
  Polyphase filter_;
  FrameRing ring_;
  std::int64_t end_ = 0;
  std::vector<std::complex<float>> in_;
  std::vector<std::complex<float>> out_;
};

}  // namespace canopy::dsp
