// Correlates a pilot at every code phase of many milliseconds, for a cold start with no GPS satellite.
#pragma once

#include "dsp/chip_replica.h"

namespace canopy::dsp {

// As hal::Correlator::scan_shifts, for one block. The source's frames are those of the band.
void scan_pilot(hal::SampleSource& source, hal::Band band, const ChipCode& code, const hal::Replica& replica,
                std::span<hal::LagProfile> sums);

}  // namespace canopy::dsp
