// Random storms of the ionosphere.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

// Both parts of the slope are at their limits.
inline constexpr double kSteepestMDeg = 7.07;

// The values of a storm with this level and this slope, which rises towards `bearing_rad`. Neither of the
// slope's parts passes what a scenario allows.
world::IonosphereChange storm_of(double extra_m, double slope_m_deg, double bearing_rad);
void draw_storm(Dice& dice, world::Event& event);

}  // namespace canopy::sweep
