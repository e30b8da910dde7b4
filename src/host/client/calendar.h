// The instant of an epoch's fix, as a date.
#pragma once

#include <ctime>

#include "hal/output.h"

namespace canopy::client {

std::tm utc_of_fix(const hal::Output& output);
// The same as "2024-03-01T08:00:00Z".
std::string utc_text_of_fix(const hal::Output& output);
// On the GPS time scale, which has no leap seconds.
std::tm gps_date_of_fix(Epoch epoch);

}  // namespace canopy::client
