// Outputs as NMEA 0183 sentences.
#pragma once

#include <string>

#include "hal/output.h"

namespace canopy::formats {

// A fix is GGA, RMC, GSA, GSV, GST and GBS. Any other epoch is GGA, RMC, GSA and GBS, marked invalid.
// A fix from GPS alone has the talker GP. With other systems it has GN, and the ids of NMEA 4.11.
void append_nmea(std::string& out, const hal::Output& output);

}  // namespace canopy::formats
