#include "neighbourhood/layout.h"

#include <numeric>

namespace canopy::neighbourhood {

double Layout::loss(std::span<const Range> ranges) const {
  double sum = (square(excess_m / kExcessM) + square((1 - height_share) / kHeightShareSigma)) / 2;
  for (const Place& place : places) {
    sum += kFaultLoss * ((place.biased ? 1 : 0) + (place.drifting ? 1 : 0));
    sum += (square(place.bias_m / place.bias_sigma_m()) +
            place.drift_m_s.squaredNorm() / square(kSuspectDriftMS)) /
           2;
  }
  for (const Range& range : ranges) {
    if (places[range.from].placed && places[range.to].placed) sum += loss(range);
  }
  return sum;
}

RangeGraph::RangeGraph(std::vector<Range> ranges) : ranges_(std::move(ranges)), index_(2 * ranges_.size()) {
  constexpr int kMostRepeats = 255;
  BySlot<BySlot<std::uint8_t>> repeats{};
  const auto repeats_of = [&](const Range& range) -> std::uint8_t& {
    return repeats[std::min(range.from, range.to)][std::max(range.from, range.to)];
  };
  for (const Range& range : ranges_) {
    std::uint8_t& count = repeats_of(range);
    for (const int slot : {range.from, range.to}) {
      ++starts_[slot + 1];
      degrees_[slot] += count == 0 ? 1 : 0;
    }
    count = std::min(count + 1, kMostRepeats);
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  std::array<int, kSlots + 1> next = starts_;
  for (std::size_t i = 0; i < ranges_.size(); ++i) {
    Range& range = ranges_[i];
    range.repeats = repeats_of(range);
    for (const int slot : {range.from, range.to}) index_[next[slot]++] = static_cast<std::uint16_t>(i);
  }

  BySlot<int> queue{kSelf};
  connected_.set(kSelf);
  for (int head = 0, tail = 1; head < tail; ++head) {
    for (const int i : at(queue[head])) {
      const int other = ranges_[i].other(queue[head]);
      if (connected_[other]) continue;
      connected_.set(other);
      queue[tail++] = other;
    }
  }
}

}  // namespace canopy::neighbourhood
