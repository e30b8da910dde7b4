// Random anchors, and their faults, for a scenario that has its venues and its other events.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

// Of all scenarios. It is small, because the anchors' level can hide a fault of the other bounds.
inline constexpr double kAnchorsShare = 0.12;

// Gives every venue anchors, and every device their lists.
void place_anchors(Dice& dice, world::Scenario& scenario);
// Misplaces and silences some near the starts of other events. Overlapping ones may pass their list's limit.
void add_anchor_faults(Dice& dice, world::Scenario& scenario);

}  // namespace canopy::sweep
