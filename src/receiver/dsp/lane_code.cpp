#include "dsp/lane_code.h"

namespace canopy::dsp {

LaneCode::LaneCode(const gnss::Code& primary, const gnss::Code& secondary)
    : negations_(std::max(secondary.size(), 1)) {
  const int chips = view_.primary_chips_ = primary.size();
  view_.lanes_ = (chips + (secondary.size() > 0 ? kFlippedAhead : 0) + kFrameChips) / kLaneChips + 1;
  bytes_.resize(std::size_t{view_.lanes_} * kLaneChips);
  view_.bytes_ = bytes_.data();
  fill(primary, 0, chips + kFrameChips, false);
  if (secondary.size() > 0) {
    fill(primary, chips - kFrameChips, chips + kFrameChips, true);
    unsigned bits = 0;
    for (int period = periods() + std::numeric_limits<std::uint16_t>::digits; period >= 0; --period) {
      bits = bits << 1 | (secondary.bit(period % periods()) ? 1 : 0);
      if (period < periods()) negations_[period] = static_cast<std::uint16_t>(bits);
    }
  }
  int sum = primary[chips - 1] * primary[0];
  for (int chip = 1; chip < chips; ++chip) sum += primary[chip - 1] * primary[chip];
  view_.likeness_ = static_cast<float>(sum) / static_cast<float>(chips);
}

void LaneCode::fill(const gnss::Code& code, int first, int end, bool flips) {
  constexpr int kAhead = kRunChips - 1;
  unsigned byte = 0;
  for (int last = first, in_code = first; last < end + kAhead; ++last) {
    const bool is_negative = code.bit(in_code) != (flips && last >= code.size());
    if (++in_code == code.size()) in_code = 0;
    byte = byte >> 1 | (is_negative ? 1U << kAhead : 0);
    if (last >= first + kAhead)
      bytes_[view_.index(last - kAhead + (flips ? kFlippedAhead : 0))] = static_cast<std::uint8_t>(byte);
  }
}

}  // namespace canopy::dsp
