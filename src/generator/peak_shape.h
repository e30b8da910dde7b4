// The shape of the correlation peak, and the likeness of the noise in nearby taps.
#pragma once

#include <Eigen/Core>

#include "hal/correlator.h"

namespace canopy::generator {

using Taps = Eigen::Array<float, hal::kTaps, 1>;

// Beyond this the peak is below 1e-3, and counts as zero.
inline constexpr double kPeakReachChips = 4;
// Beyond this its tails are under 1% of a leak.
inline constexpr int kLeakReachChips = 2;

// The correlator's output for a unit signal, with the replica `lag_chips` ahead of it. The replica is
// band-limited too, and has unit power.
float peak_at(double lag_chips);

// peak_at for each tap, with the prompt tap at `lag_chips`.
Taps peak_taps(double lag_chips);

// The correlation of the noise at two lags this far apart.
double noise_correlation(double lag_chips);

}  // namespace canopy::generator
