// Clause (b) of the envelope: a device that can know that its signal has jumped needs no witnesses.
#pragma once

#include "world/device.h"

namespace canopy::world {

// Whether the event moved the device's signal by 400 m or more after 10 s of running at 15 dB-Hz or more, and
// every restart up to `time_s` has left the device a copy of its disk that can show this.
bool can_know_of_jump(const World& world, const Device& device, int event, double time_s);

}  // namespace canopy::world
