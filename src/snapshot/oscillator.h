// Finds how far a recording's oscillator is off, from the Doppler that all satellites have in common.
#pragma once

#include "snapshot/view.h"

namespace canopy::snapshot {

// How far a satellite's Doppler may be from what a rough place and time predict, for a receiver at 30 m/s.
inline constexpr double kDopplerDoubtHz = 220;

// 1e-6 if it is 1 ppm fast. Nothing unless two satellites agree. `view` must guess a rate of zero.
// Throws InputError if they agree far better with Doppler's sign reversed.
std::optional<double> find_clock_rate(Snapshot& snapshot, const View& view, double limit_ppm, bool mirrored);

}  // namespace canopy::snapshot
