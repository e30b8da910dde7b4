// The world's truth of one device and second, as the line that a run records.
#pragma once

#include "records/records.h"
#include "world/world.h"

namespace canopy::truth {

// With `twin_rule`, `covered` is by the wider envelope of version 0.1.
records::TruthLine line_at(const world::World& world, bool twin_rule, DeviceId id, std::int64_t second,
                           std::int64_t link_bytes);

}  // namespace canopy::truth
