// Sums the parts of one device's epoch. The device and a replay both sum them as they were logged, so both
// get the same bits.
#pragma once

#include "correlation/grid.h"
#include "hal/grid_log.h"

namespace canopy::device {

// The ids of the parts inside the sum that ends with `last`.
std::vector<hal::GridId> parts_up_to(const hal::GridId& last);

// Adds the next part to a sum, which takes the part's lock state and vote. False, with the sum unchanged,
// unless the part has the same satellites and ends later.
bool add_part(Grid& sum, const Grid& part);

}  // namespace canopy::device
