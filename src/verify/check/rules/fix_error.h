// How far a fix is from the truth.
#pragma once

#include "check/records.h"

namespace canopy::check {

// East, north and up of `place` from `origin`, in metres.
Vec3 offset_enu_m(const Place& origin, const Place& place);

struct FixError {
  double horizontal_m = 0;
  double vertical_m = 0;
  bool inside_bounds = false;
  bool good = false;  // as the figures define these three
  bool sound_good = false;
  bool available = false;
};

// Nothing unless the line is a fix with a position.
std::optional<FixError> fix_error(const Place& truth, const OutputLine& line);

// The shorter way round the code.
double code_phase_error_m(const SatelliteLine& real, const SatelliteLine& read);

}  // namespace canopy::check
