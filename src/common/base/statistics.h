// Order statistics on short lists.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

namespace canopy {

// As std::nth_element, for small values. It moves them without a branch on their order, which the processor
// could not predict.
template <typename Value, typename Key = std::identity>
void select_rank(std::span<Value> values, std::size_t rank, const Key& key = {}) {
  const auto move_to_front = [&](const auto& is_wanted) {
    std::size_t count = 0;
    for (Value& place : values) {
      const Value value = place;
      place = values[count];
      values[count] = value;
      count += is_wanted(std::invoke(key, value)) ? 1 : 0;
    }
    return count;
  };
  while (values.size() > 1 && rank < values.size()) {
    const auto first = std::invoke(key, values.front());
    const auto last = std::invoke(key, values.back());
    const auto middle = std::invoke(key, values[values.size() / 2]);
    const auto pivot = std::max(std::min(first, last), std::min(std::max(first, last), middle));
    std::size_t count = move_to_front([&](const auto& other) { return other < pivot; });
    if (rank < count) {
      values = values.first(count);
      continue;
    }
    if (count == 0) count = move_to_front([&](const auto& other) { return !(pivot < other); });
    if (rank < count) return;
    values = values.subspan(count);
    rank -= count;
  }
}

// The value with `rank` smaller ones before it. Reorders the list, which must be longer than that.
template <typename List>
double ranked(List&& values, std::size_t rank) {
  select_rank(std::span(std::data(values), std::size(values)), rank);
  return values[rank];
}

// The lower of the two middle values where there are two, and zero for an empty list.
template <typename List>
double median(List&& values) {
  return std::ranges::empty(values) ? 0 : ranked(values, (std::ranges::size(values) - 1) / 2);
}

// A typical satellite's value: the fifth highest. Walls may hide over half the satellites, and a window may
// lift a few, but a fix needs five.
template <typename List>
double typical_satellite(List&& values) {
  constexpr std::size_t kPlace = 5;
  const std::size_t count = std::ranges::size(values);
  return count == 0 ? 0 : ranked(values, count - std::min(count, kPlace));
}

}  // namespace canopy
