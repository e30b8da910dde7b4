// The latest frames that a stage has made. It takes no memory for samples until it has one.
#pragma once

#include <hwy/aligned_allocator.h>

#include <vector>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

// What hal::SampleSource promises to hold.
inline constexpr int kHeldFrames = 400;

class FrameRing {
 public:
  FrameRing(int frames, std::size_t frame_size) : indices_(frames, -1), frame_size_(frame_size) {}

  // Empty unless the frame is held.
  std::span<const hal::Sample> find(std::int64_t index) const {
    if (index < 0 || indices_[slot(index)] != index) return {};
    return {&samples_[slot(index) * frame_size_], frame_size_};
  }

  // Space for the frame, in place of an older one.
  std::span<hal::Sample> claim(std::int64_t index) {
    if (!samples_) samples_ = hwy::AllocateAligned<hal::Sample>(indices_.size() * frame_size_);
    if (!samples_) throw std::bad_alloc();
    indices_[slot(index)] = index;
    return {&samples_[slot(index) * frame_size_], frame_size_};
  }

 private:
  std::size_t slot(std::int64_t index) const { return static_cast<std::size_t>(index) % indices_.size(); }

  std::vector<std::int64_t> indices_;
  std::size_t frame_size_;
  hwy::AlignedFreeUniquePtr<hal::Sample[]> samples_;
};

}  // namespace canopy::dsp
