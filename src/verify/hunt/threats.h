// Scenarios that are aimed at one threat each.
#pragma once

#include <span>

#include "hunt/genome.h"
#include "world/scenario.h"

namespace canopy::hunt {

// The threat to the promise that no device is worse off than alone. Its scenarios also run with --solo.
inline constexpr std::string_view kAlone = "alone";

// One for each row of the bound's table of threats, and kAlone.
std::vector<std::string> threat_names();

// Throws InputError unless it is one of those.
void require_threat(std::string_view name);

// `size` is about the most device-seconds that it has, unless its fault lasts for minutes. One of the
// `others` may join the threat.
world::Scenario aimed_scenario(std::string_view threat, std::span<const std::string> others, Genome& genome,
                               gnss::SystemSet systems, int size);

}  // namespace canopy::hunt
