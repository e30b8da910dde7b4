// The surveyed receiver that measures a run's ionosphere.
#pragma once

#include "world/scenario.h"

namespace canopy::world {

// A scenario of one device, which stands under the open sky beside the first venue. It has the run's
// satellites, atmosphere and storms, and none of its faults.
Scenario roof_of(const Scenario& run);

}  // namespace canopy::world
