// How much signal a place has: each satellite's C/N0, from a recording that is integrated for minutes.
#pragma once

#include "survey/meter.h"

namespace canopy::survey {

// A longer recording's rest is not read.
inline constexpr int kMostSeconds = 600;

struct Reading {
  gnss::SatelliteId id;
  double azimuth_deg = 0;
  double elevation_deg = 0;
  std::optional<Level> level{};  // nothing unless it was known where to look
};

struct Survey {
  double seconds = 0;  // of the recording, that were used
  std::vector<Reading> readings;
  // If no signal was found: the mean C/N0 of the high GPS satellites that would have been.
  std::optional<double> missed_under_dbhz;
  double carrier_hz = 0;  // the shift that all carriers shared, from the oscillator and the tuner
};

// Throws InputError. `warn` hears of faults in the recording.
Survey survey(Site site, const recording::Warn& warn);

}  // namespace canopy::survey
