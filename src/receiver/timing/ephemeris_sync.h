// Time from the bits of the GPS satellites' own ephemerides, which fill half of the message. One window of
// about 15 dB-Hz shows them, where the start of a subframe comes only every six seconds.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

// The time error within kTimeReachMs, if the window leaves no doubt of it. It repeats with the frame, every
// 30 s. `grid` has the slices of `tracks`.
std::optional<int> find_ephemeris(const gnss::NavigationData& navigation, std::span<const BlockSeries> tracks,
                                  const Grid& grid);

}  // namespace canopy::device
