// A device's motion, height and ranging over a recording, as the lines that `canopyd --sensors` reads.
#pragma once

#include <functional>
#include <string>

#include "world/world.h"

namespace canopy::capture {

// The first frame of a device's recording that starts `from_s` into the run, or when it enters if that is
// later.
std::int64_t first_frame_of(const world::Device& device, double from_s);

// Times count from the first sample. A peer's count from that of its own recording with the same start.
void write_sensors(const world::World& world, DeviceId id, world::Interval span_s,
                   const std::function<void(const std::string&)>& write);

}  // namespace canopy::capture
