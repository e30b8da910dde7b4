// A code as the lanes' kernel reads it.
#pragma once

#include "dsp/kernels/lane_kernels.h"
#include "gnss/codes.h"

namespace canopy::dsp {

class LaneCode {
 public:
  // What is needed for each frame. A block keeps a copy, and so reads no other memory to find its chips.
  class View {
   public:
    int primary_chips() const { return primary_chips_; }
    // The mean product of a chip and the next.
    float likeness() const { return likeness_; }

    // A frame's chips from this one of the primary code. `flips` negates those of the next period.
    std::array<const std::uint8_t*, kRuns> from(int chip, bool flips) const {
      const unsigned at = chip + (flips & (chip > primary_chips_ - kFrameChips)) * kFlippedAhead;
      return {&bytes_[index(at)], &bytes_[index(at + kRunChips)]};
    }

   private:
    friend LaneCode;

    // Chips that are a lane apart are neighbours.
    unsigned index(unsigned place) const { return place % kLaneChips * lanes_ + place / kLaneChips; }

    const std::uint8_t* bytes_ = nullptr;
    int primary_chips_ = 0;
    unsigned lanes_ = 0;
    float likeness_ = 0;
  };

  explicit LaneCode(const gnss::Code& primary, const gnss::Code& secondary = {});
  LaneCode(const LaneCode&) = delete;
  LaneCode& operator=(const LaneCode&) = delete;

  const View& view() const { return view_; }
  // Those of the secondary code, or 1 without one.
  int periods() const { return static_cast<int>(negations_.size()); }
  // Bit k is set if the secondary code negates period `period + k`. There are enough for a pilot's block.
  unsigned negations_from(int period) const { return negations_[period]; }

 private:
  static constexpr int kFrameChips = kLanes * kLaneChips;
  // A pilot's last frame is held again so many places on, followed by the next period negated.
  static constexpr int kFlippedAhead = 2 * kFrameChips;

  void fill(const gnss::Code& code, int first, int end, bool flips);

  View view_;
  std::vector<std::uint8_t> bytes_;  // for each chip, a byte of it and the seven after it
  std::vector<std::uint16_t> negations_;
};

}  // namespace canopy::dsp
