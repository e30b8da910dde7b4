#include "dsp/lane_code.h"

namespace canopy::dsp {

LaneCode::Table::Table(const gnss::Code& code, int first, int starts, bool flips)
    : lanes_(starts / kLaneChips + kLanes + 1), bytes_(lanes_ * kLaneChips) {
  constexpr int kAhead = kRunChips - 1;
  unsigned byte = 0;
  for (int chip = -kAhead; chip < std::ssize(bytes_); ++chip) {
    const int last = first + chip + kAhead;
    const bool is_negative = code.bit((last + code.size()) % code.size()) != (flips && last >= code.size());
    byte = byte >> 1 | (is_negative ? 1U << kAhead : 0);
    if (chip >= 0) bytes_[index(chip)] = static_cast<std::uint8_t>(byte);
  }
}

LaneCode::LaneCode(const gnss::Code& primary, gnss::Code secondary)
    : primary_chips_(primary.size()),
      secondary_(std::move(secondary)),
      plain_(primary, 0, primary_chips_ + kRunChips, false),
      flipped_(primary, primary_chips_ - kFrameChips, kFrameChips + kRunChips, true) {
  int sum = primary[primary_chips_ - 1] * primary[0];
  for (int chip = 1; chip < primary_chips_; ++chip) sum += primary[chip - 1] * primary[chip];
  likeness_ = static_cast<float>(sum) / static_cast<float>(primary_chips_);
}

}  // namespace canopy::dsp
