// Random faults for a scenario that already has its venues.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

std::vector<world::Event> random_events(Dice& dice, const world::Scenario& scenario);

}  // namespace canopy::sweep
