// Presents a wide front end as a narrow one, for GPS.
#pragma once

#include "dsp/frame_ring.h"

namespace canopy::dsp {

// Frame m covers the same millisecond as the source's, with no delay. An old frame is filtered again.
class Decimator final : public hal::SampleSource {
 public:
  // The source's frames have kWideFrame samples. A view lasts for only `frames` more.
  explicit Decimator(hal::SampleSource& source, int frames) : source_(source), ring_(frames, kFrame) {}

  int samples_per_frame() const override { return kFrame; }
  std::int64_t end_frame() override { return source_.end_frame(); }
  std::span<const hal::Sample> frame(std::int64_t index) override;

 private:
  hal::SampleSource& source_;
  FrameRing ring_;
};

}  // namespace canopy::dsp
