// Navigation data for a run: the built-in constellation, or a RINEX file.
#pragma once

#include "gnss/navigation.h"

namespace canopy::world {

// 31 satellites in six planes, with a record every two hours from before `from` until after `to`. Every
// value is a whole number of steps of its field in the navigation message.
gnss::NavigationData built_in_constellation(gnss::GpsTime from, gnss::GpsTime to);

// Without the records whose toe is more than six hours from the run.
gnss::NavigationData trimmed(gnss::NavigationData data, gnss::GpsTime from, gnss::GpsTime to);

}  // namespace canopy::world
