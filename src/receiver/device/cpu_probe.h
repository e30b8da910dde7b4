// Tells whether the processor has become so slow that the device can only announce itself.
//
// A neighbour is a witness however slowly it computes, so its beacons must go on. On such a processor one
// answer would silence it for many seconds, and no fix could be in time anyway. The load shedder cannot
// decide this, since it learns only from work that has already been done.
#pragma once

#include "hal/hardware.h"

namespace canopy::device {

// Times a little work of a known size. A wait for a core, or a pause, does not pass for a slow processor.
bool is_cpu_too_slow(hal::Hardware& hardware);
// Whether its own work, and not a wait for a core, can make its answers late.
bool is_cpu_slow(hal::Hardware& hardware);

}  // namespace canopy::device
