#include "dsp/frame_pairs.h"

namespace canopy::dsp {

void FramePairs::fetch(std::int64_t index, std::size_t slot) {
  static constexpr std::array<hal::Sample, kFrame> kSilence{};
  if (!pairs_) pairs_ = std::make_unique_for_overwrite<FramePair[]>(kHeldPairs);
  Held found{index};
  const auto frame = [&](int which) {
    const std::span<const hal::Sample> samples = source_.frame(2 * index + which);
    if (samples.size() != kFrame) return std::span(kSilence);
    found.delivered |= 1U << which;
    return samples.first<kFrame>();
  };
  const auto earlier = frame(0);
  const auto later = frame(1);
  // A lost frame is asked for again by every scan that covers it, and then nothing has changed.
  if (held_[slot].index == index && held_[slot].delivered == found.delivered) return;
  pair_frames(earlier, later, pairs_[slot]);
  held_[slot] = found;
}

}  // namespace canopy::dsp
