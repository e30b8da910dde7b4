// What a member that has altered its software might send in place of its true grids and reports.
#pragma once

#include "link/message.h"
#include "world/world.h"

namespace canopy::run {

// One `forge` event, as one of its devices tells it to one receiver.
struct Lie {
  const world::World& world;
  int event = 0;
  DeviceId forger = 0;
  double time_s = 0;
  double sign = 1;  // a two-faced forger tells half of its peers the opposite
};

// The result can be longer than `message`, since a grid's length depends on its content.
link::Message forge(const Lie& lie, link::Message message);

}  // namespace canopy::run
