// Random scenarios that fill the integrity envelope, with overlapping faults.
#pragma once

#include <span>

#include "world/scenario.h"

namespace canopy::sweep {

inline constexpr int kDefaultSize = 7000;

// `size` is about the mean number of device-seconds. The scenario's own seed is `seed` too.
// With a `focus`, every burst of faults has those kinds in it.
world::Scenario random_scenario(std::uint64_t seed, int size = kDefaultSize,
                                std::span<const world::EventKind> focus = {},
                                gnss::SystemSet systems = {gnss::System::kGps});

// The rows of a sweep's table that a random scenario counts in, such as "shape tower".
std::vector<std::string> kinds_of(const world::Scenario& scenario);
std::string systems_kind(gnss::SystemSet systems);

}  // namespace canopy::sweep
