// Sharpens a code phase with the signal's first sidelobes, which lie outside the core's band. They hold a
// twentieth of the power, but tell as much about delay as the main lobe does.
#pragma once

#include "snapshot/snapshot.h"

namespace canopy::snapshot {

// What the core's band gave.
struct MainLobe {
  Signal signal;
  std::int64_t edge_sample = 0;  // where a data bit starts, at or before the first sample
  double power = 0;              // of the whole snapshot, over the noise
  double sigma_m = 0;
};

// The metres to add to the code phase. Zero if the recording is too narrow, or its wider band is jammed or
// disagrees with the main lobe.
double sidelobe_advance_m(const recording::Wideband& wideband, const MainLobe& main);

}  // namespace canopy::snapshot
