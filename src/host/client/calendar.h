// The instant of an epoch's fix, as a date.
#pragma once

#include <ctime>

#include "gnss/navigation.h"
#include "hal/output.h"

namespace canopy::client {

// Gives an output what `navigation` says of leap seconds at its instant, beyond the table of this release.
void set_leap_seconds(hal::Output& output, const gnss::NavigationData& navigation);

// A leap second is second 60.
std::tm utc_of_fix(const hal::Output& output);
// The same as "2024-03-01T08:00:00Z".
std::string utc_text_of_fix(const hal::Output& output);
// On the GPS time scale, which has no leap seconds.
std::tm gps_date_of_fix(Epoch epoch);

}  // namespace canopy::client
