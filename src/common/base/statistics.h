// Order statistics on short lists.
#pragma once

#include <algorithm>
#include <vector>

namespace canopy {

// The value with `rank` smaller ones before it. Reorders the list, which must be longer than that.
template <typename List>
double ranked(List&& values, std::size_t rank) {
  std::ranges::nth_element(values, std::ranges::begin(values) + static_cast<std::ptrdiff_t>(rank));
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
