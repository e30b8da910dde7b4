// Moves complex taps from the half-sample lattice to the exact code phase.
#pragma once

#include "dsp/integer_kernels.h"

namespace canopy::dsp {

inline constexpr int kLatticeTaps = 2 * kTapsPerPass;
// The lattice tap at or just before the prompt.
inline constexpr int kLatticePrompt = kLatticeTaps / 2 - 1;

using LatticeTaps = std::array<std::complex<float>, kLatticeTaps>;
using Taps = std::array<std::complex<float>, hal::kTaps>;

// The prompt lies `fraction` (0 to 1) of a tap past lattice[kLatticePrompt].
Taps interpolate_taps(const LatticeTaps& lattice, double fraction);

}  // namespace canopy::dsp
