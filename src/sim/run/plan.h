// What a scenario does to one device's process and folder, as a list that a runner works through.
#pragma once

#include "world/world.h"

namespace canopy::run {

struct Action {
  enum class Kind {
    kEnter,
    kSnapshot,  // keep a copy of the folder for `event` to put back
    kKill,
    kDamage,  // archive the folder, then do to it what `event` says
    kSetDisk,
    kSetCpu,
    kStart,
    kPause,
    kResume,
    kLeave,
  };
  double at_s = 0;
  Kind kind = Kind::kEnter;
  int event = 0;
};

// In order of time, from kEnter to kLeave. The device is served from `from_s` on; nothing is planned if it is
// gone by then.
std::vector<Action> plan_actions(const world::World& world, DeviceId id, double from_s = 0);

// When the device leaves, or else when the run stops.
double departure_s(const world::World& world, DeviceId id);

// The shortest delay that any datagram of the scenario can have.
double least_delay_s(const world::Scenario& scenario);

}  // namespace canopy::run
