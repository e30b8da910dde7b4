#include "dsp/frame_pairs.h"

namespace canopy::dsp {

void FramePairs::fetch(std::int64_t index, std::size_t slot) {
  static constexpr std::array<hal::Sample, kFrame> kSilence{};
  if (!pairs_) pairs_ = std::make_unique_for_overwrite<FramePair[]>(kHeldPairs);
  const unsigned held = held_[slot].index == index ? held_[slot].delivered : 0;
  // Every scan that covers a lost frame asks for it again, and a late search asks for frames that the source
  // no longer holds. Neither may cost a copy, or evict newer frames.
  const auto is_new = [&](int which) {
    return (held >> which & 1) == 0 && source_.frame(2 * index + which).size() == kFrame;
  };
  if (!is_new(0) && !is_new(1)) return;
  Held found{index};
  const auto frame = [&](int which) {
    const std::span<const hal::Sample> samples = source_.frame(2 * index + which);
    if (samples.size() != kFrame) return std::span(kSilence);
    found.delivered |= 1U << which;
    return samples.first<kFrame>();
  };
  const auto earlier = frame(0);
  const auto later = frame(1);
  pair_frames(earlier, later, pairs_[slot]);
  held_[slot] = found;
}

}  // namespace canopy::dsp
