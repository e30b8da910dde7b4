// The latest frames that a stage has made. It takes no memory for samples until it has one.
#pragma once

#include <vector>

#include "dsp/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

class FrameRing {
 public:
  // What hal::SampleSource promises to hold.
  static constexpr int kFrames = 400;

  // Empty unless the frame is held.
  std::span<const hal::Sample> find(std::int64_t index) const {
    if (index < 0 || slots_.empty() || slots_[index % kFrames].index != index) return {};
    return slots_[index % kFrames].samples;
  }

  // Space for the frame, in place of an older one.
  std::span<hal::Sample, kFrame> claim(std::int64_t index) {
    slots_.resize(kFrames);
    slots_[index % kFrames].index = index;
    return slots_[index % kFrames].samples;
  }

 private:
  struct Slot {
    alignas(64) std::array<hal::Sample, kFrame> samples{};
    std::int64_t index = -1;
  };
  std::vector<Slot> slots_;
};

// The gain that brings a complex signal of this mean power to hal::kSampleRms.
inline float gain_for(double power) { return static_cast<float>(hal::kSampleRms * std::sqrt(2 / power)); }

}  // namespace canopy::dsp
