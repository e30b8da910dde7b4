// Fixes as a RINEX 3.04 observation file: pseudorange, Doppler and C/N0.
#pragma once

#include <string>

#include "hal/output.h"

namespace canopy::formats {

// Both take a fix. Other epochs have no place in the file.
void append_rinex_header(std::string& out, const hal::Output& first_fix);
void append_rinex_epoch(std::string& out, const hal::Output& fix);

}  // namespace canopy::formats
