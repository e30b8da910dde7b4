// The actions of a plan that strike a daemon through its folder and the library preloaded into it.
#pragma once

#include "realtime/rig.h"
#include "run/plan.h"

namespace canopy::realtime {

// Carries out a kSnapshot, kDamage, kSetDisk or kSetCpu, and passes over any other action.
void disturb(const Stage& stage, DeviceId id, diskshim::Monitor& disk, const run::Action& action);

}  // namespace canopy::realtime
