// The bounds of an output, and the table of regions that they come from.
#pragma once

#include "hal/output.h"
#include "integrity/region_table.h"

namespace canopy::device {

// Gives the fix both bounds, and the names of the hypotheses that set them.
void state_bounds(const integrity::RegionTable& regions, hal::Fix& fix);

// A table that gives these bounds again, for evidence that comes after the fusion and holds in every case.
integrity::RegionTable regions_of(const hal::Fix& fix);

}  // namespace canopy::device
