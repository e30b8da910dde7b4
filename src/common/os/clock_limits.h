// How wrong a machine's own clocks may be.
#pragma once

#include <cstdint>

namespace canopy::os {

// In each second. A slew of up to this may only make up for a wrong hardware clock.
inline constexpr std::int64_t kMostLastingSlewNs = 12'000'000;
// Of each suspend, as CLOCK_BOOTTIME counts it. Some machines keep only whole seconds while they sleep.
inline constexpr std::int64_t kMostSleepErrorNs = 1'000'000'000;

}  // namespace canopy::os
