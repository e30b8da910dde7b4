// Outputs as NMEA 0183 sentences.
#pragma once

#include <string>

#include "hal/output.h"

namespace canopy::formats {

// A fix is RMC, GGA, GSA, GSV, GST and GBS. Any other epoch is RMC, GGA and GSA, marked invalid.
void append_nmea(std::string& out, const hal::Output& output);

}  // namespace canopy::formats
