// Tests whether the peaks that a solution rests on are the signals' main peaks.
#pragma once

#include "fusion/joint.h"

namespace canopy::device {

// The ranges that are in the fit, and where each is in the sky.
struct RangeRows {
  std::vector<integrity::Pseudorange> ranges;
  std::vector<std::size_t> satellites;

  void erase(std::size_t i) {
    ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(i));
    satellites.erase(satellites.begin() + static_cast<std::ptrdiff_t>(i));
  }
};

// The share of a side peak's variance that every pilot must be given: 0 if the residuals prove the lock, and
// 1 if they say little. `fit` is that of the rows under their expected variances.
double side_peak_doubt(const Sky& sky, std::span<const JointImage> images, const RangeRows& rows,
                       const integrity::BestFit& fit);

}  // namespace canopy::device
