// Says which subframe one is. Subframes start alike but for their count: the time of week, and the number
// within the frame.
#pragma once

#include <deque>

#include "timing/bit_changes.h"
#include "timing/time_scores.h"

namespace canopy::device {

inline constexpr std::int64_t kSubframeMs = 6000;

// The lowest bits of the count arrive as one epoch ends and the next begins, so no epoch's window holds them.
// This one holds the whole count at every time error within reach. `reference` is of an epoch that starts a
// subframe.
Window count_window(const Reference& reference, const Sky& sky);

// What such a window showed.
class CountReading {
 public:
  CountReading() = default;
  // `grid` gives the satellites' levels. The clock is now `ahead_ms` ahead of the window's reference.
  CountReading(std::span<const BlockSeries> tracks, const Grid& grid, std::int64_t ahead_ms);

  bool empty() const { return changes_.empty(); }
  // If the clock has this error.
  CountEvidence at(int error_ms) const;

 private:
  Changes changes_;
  std::int64_t ahead_ms_ = 0;
};

// The evidence of the latest subframes, for and against every other subframe of the week.
class SubframeCount {
 public:
  struct Best {
    std::int64_t error = 0;  // in subframes
    // Log-likelihood ratios: against the next best, and against the clock's own subframe.
    double lead = 0;
    double over_clock = 0;
  };

  // Of the subframe that starts in `epoch`, by the clock.
  void add(Epoch epoch, const CountEvidence& evidence);
  Best best() const;

 private:
  std::deque<std::pair<std::int64_t, CountEvidence>> subframes_;
};

}  // namespace canopy::device
