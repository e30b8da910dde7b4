// Outputs as NMEA 0183 sentences.
#pragma once

#include <string>

#include "hal/output.h"

namespace canopy::formats {

// A fix is ZDA, GGA, RMC, GSA, GSV, GST, PGRME and GBS. Any other epoch is ZDA, GGA, RMC, GSA and GBS, marked
// invalid, and so is a fix whose bounds are wider than a dilution can say. A fix from GPS alone has the
// talker GP. With other systems it has GN, and the ids of NMEA 4.11.
void append_nmea(std::string& out, const hal::Output& output);
// Takes back a reader's fix without telling it the time. The sentences are invalid, and count seconds from
// the start of GPS time.
void append_undated_nmea(std::string& out, Epoch count);
// A TXT sentence. `text` has at most 61 letters, digits, spaces and hyphens.
void append_nmea_error(std::string& out, std::string_view text);

}  // namespace canopy::formats
