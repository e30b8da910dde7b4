// How wrong the position of a single grid can be within the envelope, by solution separation over its
// satellites. The error allows for these faults:
//
// - A slice without signal seems to confirm the place that it was aimed at, so a slice counts only as far as
//   its power bears out its level.
// - Reflections: the satellites whose absence gives the widest level are left out.
// - A harsh venue: the scatter is the larger of the grid's own and the median grid's, and tends to the
//   envelope's worst as the residuals become few.
// - A grid that is aimed at a wrong height: the height is a free state.
// - Pilots on side peaks: the level grows until the sender has confirmed its lock.
#pragma once

#include "integrity/threats.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// One slice, read at the position that was fitted to its grid.
struct SkyRange {
  gnss::SatelliteId id;
  Vec3 direction = Vec3::Zero();  // to the satellite: east, north, up
  double residual_m = 0;
  double noise_m2 = 0;      // of the residual, if the slice holds its level
  double level_sigmas = 0;  // the power that its sender expects, in deviations of the noise
  double power_sigmas = 0;  // the power that it holds
};

// One for each of an epoch's grids. A grid has none if too few of its slices hold power to place it without
// the satellites that can be reflections.
std::vector<std::optional<relative_nav::SkyError>> sky_errors(
    std::span<const std::span<const SkyRange>> grids, const integrity::VenueLimits& limits);

}  // namespace canopy::device
