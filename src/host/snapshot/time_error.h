// Tells from strong GPS satellites' Doppler shifts alone whether a clock is wrong by minutes or hours.
#pragma once

#include "gnss/geodesy.h"
#include "gnss/navigation.h"
#include "snapshot/measure.h"

namespace canopy::snapshot {

// How far `stamp` is ahead of the time at which the sky over `place` has the Doppler shifts of `found`, to
// about a minute. Nothing if no time within six hours fits, or the satellites are too few to tell.
std::optional<double> time_error_s(std::span<const Measurement> found, const gnss::NavigationData& navigation,
                                   const gnss::Geodetic& place, gnss::GpsTime stamp);

}  // namespace canopy::snapshot
