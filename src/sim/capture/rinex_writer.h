// Navigation data as a RINEX file.
#pragma once

#include <string>

#include "gnss/navigation.h"

namespace canopy::capture {

// The text of a RINEX 3.04 navigation file, or of a RINEX 4.00 one if a record needs BeiDou's CNV1 message.
std::string to_rinex(const gnss::NavigationData& navigation);

}  // namespace canopy::capture
