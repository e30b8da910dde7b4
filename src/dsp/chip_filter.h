// The matched filter of one BOC(1,1) chip. All pilots share it, and then need only one value a chip.
#pragma once

#include "dsp/kernels/fir_kernels.h"

namespace canopy::dsp {

// Of the filtered noise. Rounding then loses 0.006 dB, and clipping starts at four times this.
inline constexpr double kFilteredRms = ChipFrame::kMostValue / 4.0;

// The amplitude spectrum of a BOC(1,1) chip, at a frequency in cycles a chip. The chip is odd about its
// middle.
double boc_spectrum(double cycles_per_chip);

// Value n of phase p is then for a chip whose middle is n + (p + 0.5) / kChipPhases chips into the frame.
const ChipTaps& chip_taps(hal::Band band);

}  // namespace canopy::dsp
