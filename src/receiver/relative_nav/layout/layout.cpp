#include "relative_nav/layout/layout.h"

#include <numeric>

#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {

double Layout::loss(std::span<const Range> ranges) const {
  double sum = (square(excess_m / kExcessM) + square((1 - height_share) / kHeightShareSigma) +
                square(stretch / kStretchSigma)) /
               2;
  for (const Place& place : places) {
    sum += kFaultLoss * ((place.biased ? 1 : 0) + (place.drifting ? 1 : 0));
    sum += (square(place.bias_m / place.bias_sigma_m()) +
            place.drift_m_s.squaredNorm() / square(kSuspectDriftMS)) /
           2;
  }
  for (int slot = 0; slot < kSlots; ++slot) {
    if (const SkyPlace* seen = guide(slot)) sum += match_loss(seen->chi2(places[slot].position_m));
    if (const std::optional<Vec2>& seen_m_s = sky_drifts_m_s[slot]; seen_m_s && places[slot].placed)
      sum += match_loss((places[slot].drift_m_s - *seen_m_s).squaredNorm() / square(kSkyDriftSigmaMS));
  }
  for (const Range& range : ranges) {
    if (places[range.from].placed && places[range.to].placed) sum += loss(range);
  }
  return sum;
}

void Layout::start_from_sky_drifts() {
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<Vec2>& seen_m_s = sky_drifts_m_s[slot];
    if (!seen_m_s || !places[slot].placed) continue;
    places[slot].drifting = true;
    places[slot].drift_m_s = *seen_m_s;
  }
}

Vec2 middle_of(const Layout& layout) {
  Vec2 sum_m = Vec2::Zero();
  for (const Place& place : layout.places) {
    if (place.placed) sum_m += place.position_m;
  }
  return sum_m / std::max(1.0, static_cast<double>(layout.count()));
}

RangeGraph::RangeGraph(std::vector<Range> ranges) : ranges_(std::move(ranges)), index_(2 * ranges_.size()) {
  constexpr int kMostRepeats = 255;
  // Each pair's number, from 1.
  std::vector<std::uint16_t> numbers(kSlots * (kSlots + 1) / 2);
  std::vector<std::uint8_t> repeats(ranges_.size());
  for (Range& range : ranges_) {
    const int low = std::min<int>(range.from, range.to);
    const int high = range.from + range.to - low;
    std::uint16_t& number = numbers[high * (high + 1) / 2 + low];
    const int is_new = number == 0 ? 1 : 0;
    for (const int slot : {range.from, range.to}) {
      ++starts_[slot + 1];
      degrees_[slot] += is_new;
    }
    pairs_ += is_new;
    number += is_new * pairs_;
    range.pair = number - 1;
    repeats[range.pair] = std::min(repeats[range.pair] + 1, kMostRepeats);
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  std::array<int, kSlots + 1> next = starts_;
  for (std::size_t i = 0; i < ranges_.size(); ++i) {
    Range& range = ranges_[i];
    range.repeats = repeats[range.pair];
    for (const int slot : {range.from, range.to}) index_[next[slot]++] = static_cast<std::uint16_t>(i);
  }

  const auto ranged = std::ranges::count_if(degrees_, [](int degree) { return degree > 0; });
  BySlot<int> queue{kSelf};
  connected_.set(kSelf);
  for (int head = 0, tail = 1; head < tail && tail < ranged; ++head) {
    for (const int i : at(queue[head])) {
      const int other = ranges_[i].other(queue[head]);
      if (connected_[other]) continue;
      connected_.set(other);
      queue[tail++] = other;
    }
  }
}

}  // namespace canopy::relative_nav
