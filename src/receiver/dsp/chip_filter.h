// The matched filter of one chip. All codes with that chip share it, and then need only one value a chip.
#pragma once

#include "dsp/kernels/fir_kernels.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {

// A chip's amplitude spectrum about its middle. A BOC(1,1) chip is odd, and so is this.
double chip_spectrum(gnss::Modulation modulation, double cycles_per_chip);

// Value n of phase p is then for a chip whose middle is n + (p + 0.5) / kChipPhases chips into the frame.
const ChipTaps& chip_taps(gnss::Modulation modulation, hal::Band band);

// The share of a signal's power at its peak that shows in the mean power of the filter's values.
double peak_share(gnss::Modulation modulation, hal::Band band);

// Gives taps this far apart from a lattice of quarter chips. Both are in order of time, which is against the
// code's advance.
TapGeometry quarter_chip_geometry(gnss::Modulation modulation, hal::Band band, double tap_chips);

}  // namespace canopy::dsp
