// The built-in satellites: their orbits, clocks and codes.
#pragma once

#include "gnss/codes.h"
#include "gnss/navigation.h"

namespace canopy::world {

// 31 satellites of GPS, 24 of Galileo and 27 of BeiDou, with a record every two hours from before `from`
// until after `to`. Every value is a whole number of steps of its field in GPS's navigation message.
gnss::NavigationData built_in_constellation(gnss::GpsTime from, gnss::GpsTime to,
                                            gnss::SystemSet systems = {gnss::System::kGps});

// With balanced random codes for Galileo, the same in every run.
gnss::CodeBook built_in_codes();

// Without the records whose toe is more than six hours from the run.
gnss::NavigationData trimmed(gnss::NavigationData data, gnss::GpsTime from, gnss::GpsTime to);

}  // namespace canopy::world
