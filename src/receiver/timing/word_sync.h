// Word synchronisation on a GPS signal that is strong enough to decode. A word's parity seldom holds but
// where it truly starts, which gives the time within 600 ms from one epoch, where a subframe takes six.
#pragma once

#include <optional>

#include "correlation/window.h"

namespace canopy::device {

inline constexpr int kWordMs = 600;

struct WordSync {
  std::optional<int> error_ms;  // within half a word, if the words leave no doubt of it
  bool refutes = false;         // a whole word lay where the reference's time puts one, and fails its parity
};

// `edge_ms` is the time error within a data bit.
WordSync find_words(std::span<const BlockSeries> tracks, Epoch epoch, double edge_ms);

}  // namespace canopy::device
