// Where `carry` events take their devices.
#pragma once

#include "world/trajectory.h"

namespace canopy::world {

// The horizontal unit vector of an event's heading, which is east by default.
Vec3 heading_of(const Event& carry);
// How long it takes to reach its speed, and as long to stop again after its end.
double ramp_s(const Event& carry);
// How far it has taken its devices, and how fast they go.
Motion carried(const Event& carry, double time_s);

}  // namespace canopy::world
