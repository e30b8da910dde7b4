// A code as the lanes' kernel reads it.
#pragma once

#include "dsp/kernels/lane_kernels.h"
#include "gnss/codes.h"

namespace canopy::dsp {

class LaneCode {
 public:
  explicit LaneCode(const gnss::Code& primary, gnss::Code secondary = {});

  int primary_chips() const { return primary_chips_; }
  // Those of the secondary code, or 1 without one.
  int periods() const { return std::max(secondary_.size(), 1); }
  bool is_negated(int period) const { return secondary_.size() > 0 && secondary_.bit(period); }
  // The mean product of a chip and the next.
  float likeness() const { return likeness_; }

  // A frame's chips from this one of the primary code. `flips` negates those of the next period.
  std::array<const std::uint8_t*, kRuns> from(int chip, bool flips) const {
    const int into_end = chip + kFrameChips - primary_chips_;
    return flips && into_end > 0 ? flipped_.from(into_end) : plain_.from(chip);
  }

 private:
  static constexpr int kFrameChips = kLanes * kLaneChips;

  // For each chip, a byte of it and the seven after it. Chips that are a lane apart are neighbours.
  class Table {
   public:
    // Frames may start at `starts` chips, from chip `first` of the code on.
    Table(const gnss::Code& code, int first, int starts, bool flips);

    std::array<const std::uint8_t*, kRuns> from(unsigned chip) const {
      return {&bytes_[index(chip)], &bytes_[index(chip + kRunChips)]};
    }

   private:
    std::size_t index(unsigned chip) const { return chip % kLaneChips * lanes_ + chip / kLaneChips; }

    std::size_t lanes_;
    std::vector<std::uint8_t> bytes_;
  };

  int primary_chips_;
  gnss::Code secondary_;
  Table plain_;
  Table flipped_;  // from a frame before the period's end
  float likeness_ = 0;
};

}  // namespace canopy::dsp
