// Lifts, and barometers that are absent, stuck or silent.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

inline constexpr double kLiftShare = 0.1;
inline constexpr double kFewBarometersShare = 0.08;

// Some devices of one venue ride a lift, which may take their signal or their barometers.
void add_lift(Dice& dice, world::Scenario& scenario);
// Some venues have few barometers, or none.
void remove_barometers(Dice& dice, world::Scenario& scenario);

}  // namespace canopy::sweep
