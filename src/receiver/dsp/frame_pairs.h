// A source's latest frames, two by two, in the form that a scan folds with the fewest operations.
#pragma once

#include "dsp/frame_ring.h"
#include "dsp/kernels/scan_kernels.h"

namespace canopy::dsp {

// It takes no memory for samples until it is asked for some.
class FramePairs {
 public:
  // A search reads all of a step's frames once for each guess and satellite. The step of a device that is
  // late covers all that its source holds, and a ring that held less would fetch them again each time.
  static constexpr int kHeldPairs = kHeldFrames / 2 + hal::kMsPerBlock;

  struct View {
    const FramePair* samples = nullptr;  // those of a frame that was not delivered mean nothing
    unsigned delivered = 0;              // bit 0 for the earlier frame, and bit 1 for the later
  };

  // The source's frames have kFrame samples.
  explicit FramePairs(hal::SampleSource& source) : source_(source) {}

  // Frames 2 * index and the next. A frame that `wanted` has a bit for is fetched unless it is held already.
  View at(std::int64_t index, unsigned wanted) {
    const std::size_t slot = static_cast<std::uint64_t>(index) % kHeldPairs;
    if (held_[slot].index != index || (wanted & ~held_[slot].delivered) != 0) fetch(index, slot);
    return {&pairs_[slot], held_[slot].index == index ? held_[slot].delivered : 0};
  }
  // Call this when the source has other samples under the same indices.
  void forget() { held_ = {}; }

 private:
  struct Held {
    std::int64_t index = std::numeric_limits<std::int64_t>::min();
    unsigned delivered = 0;
  };

  void fetch(std::int64_t index, std::size_t slot);

  hal::SampleSource& source_;
  std::array<Held, kHeldPairs> held_{};
  std::unique_ptr<FramePair[]> pairs_;
};

}  // namespace canopy::dsp
