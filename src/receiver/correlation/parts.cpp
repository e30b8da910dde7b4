#include "correlation/parts.h"

namespace canopy::device {
namespace {

// An integrated part also holds its products with the earlier blocks, which give it up to twice its share of
// the blocks. A noisy part never gets less, or the sum would hide a loss of the signal in it.
float share_of(const Slice& part, const Slice& sum, float of_blocks) {
  if (part.gain == 1 || sum.gain == 1) return of_blocks;
  const auto weight = [&](const Slice& slice) { return slice.looks / (1 + slice.gain * sum.level); };
  return std::clamp(weight(part) / (weight(sum) + weight(part)), of_blocks, 2 * of_blocks);
}

// `turn_share` is the part's share of the blocks, which is what a Doppler turn's noise depends on.
void add_slice(Slice& sum, const Slice& part, float turn_share) {
  const float share = share_of(part, sum, turn_share);
  const float sums_noise = (1 - share) * (1 - share) / sum.looks;
  const float parts_noise = share * share / part.looks;
  sum.taps += share * (part.taps - sum.taps);
  sum.level += share * (part.level - sum.level);
  sum.step = std::hypot((1 - share) * sum.step, share * part.step);
  sum.looks = 1 / (sums_noise + parts_noise);
  sum.gain += parts_noise * sum.looks * (part.gain - sum.gain);
  sum.turn += turn_share * (part.turn - sum.turn);
  sum.turn_variance =
      (1 - turn_share) * (1 - turn_share) * sum.turn_variance + turn_share * turn_share * part.turn_variance;
  sum.holds_main_peak = part.holds_main_peak;  // which speaks for the window up to its end
}

}  // namespace

std::vector<hal::GridId> parts_up_to(const hal::GridId& last) {
  std::vector<hal::GridId> parts{last};
  while (parts.front().part > hal::kFirstPart)
    parts.insert(parts.begin(), {last.device, last.epoch, static_cast<char>(parts.front().part - 1)});
  return parts;
}

bool add_part(Grid& sum, const Grid& part) {
  if (part.to_s <= sum.to_s || !std::ranges::equal(sum.slices, part.slices, {}, &Slice::id, &Slice::id))
    return false;
  sum.looks += part.looks;
  for (std::size_t s = 0; s < sum.slices.size(); ++s)
    add_slice(sum.slices[s], part.slices[s], static_cast<float>(part.looks / sum.looks));
  sum.to_s = part.to_s;
  sum.lock_state = part.lock_state;
  sum.time = part.time;
  sum.trend = part.trend;
  return true;
}

}  // namespace canopy::device
