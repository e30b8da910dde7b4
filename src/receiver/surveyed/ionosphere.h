// Measures the ionosphere from one fix of a receiver whose place is known. With the place given, each range's
// excess is the ionosphere's delay plus the receiver's clock, and the obliquity tells the two apart.
#pragma once

#include "bulletin/all_clear.h"
#include "gnss/navigation.h"
#include "hal/output.h"

namespace canopy::surveyed {

// Nothing unless the output is a fix from the receiver's own signal, with enough strong satellites to fit a
// plane without any that may be wrong.
std::optional<bulletin::AllClear> measure_ionosphere(const hal::Output& output, const gnss::Geodetic& place,
                                                     const gnss::NavigationData& navigation);

}  // namespace canopy::surveyed
