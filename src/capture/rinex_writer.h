// Navigation data as a RINEX file.
#pragma once

#include <string>

#include "gnss/navigation.h"

namespace canopy::capture {

// The text of a RINEX 3.04 GPS navigation file.
std::string to_rinex(const gnss::NavigationData& navigation);

}  // namespace canopy::capture
