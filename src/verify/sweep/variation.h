// Scenarios close to a given one. A fix that came near its bound often has a violation next to it.
#pragma once

#include "world/scenario.h"

namespace canopy::sweep {

// Changes the people, the sky, and the times and sizes of the faults; may drop a fault or add one. The
// settings that the envelope limits stay as they are.
world::Scenario variation_of(world::Scenario scenario, std::uint64_t seed);

}  // namespace canopy::sweep
