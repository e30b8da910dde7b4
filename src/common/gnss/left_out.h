// Tells a user which satellites of a navigation file are not used, and why.
#pragma once

#include <string>

#include "gnss/navigation.h"

namespace canopy::gnss {

// A sentence that names each satellite whose current record in `data` is not used at `time`, with the reason,
// the lines of its file that were passed over, and a count of leap seconds that is not the table's. It is
// empty if there is none. `data` is as it was read, and not vetted.
std::string describe_left_out(const NavigationData& data, GpsTime time);

}  // namespace canopy::gnss
