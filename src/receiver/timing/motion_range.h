// Where the satellites' motion puts the time, whichever of them are reflections.
#pragma once

#include "integrity/best_fit.h"
#include "timing/time_belief.h"

namespace canopy::device {

// Noise passes this many deviations of the motion's estimate too seldom to count.
inline constexpr double kMotionDoubtSigmas = 5;

// A reflection's excess passes for motion, so the range holds the estimate of every subset that leaves out
// `wrong` of the ranges. Nothing if such a subset has too few to show the time. No barometer enters it, since
// one may be wrong by any amount.
std::optional<TimeRange> motion_range(std::span<const integrity::Pseudorange> ranges,
                                      const integrity::VarianceFactors& factors, int wrong);

}  // namespace canopy::device
