// Short random trials that hold only what ranges find hard: poor shapes, harsh ranging and overlapping
// faults.
#pragma once

#include "receiver/relative_nav/trial.h"

namespace canopy::relative_nav {

// If `biased`, some devices range badly. Otherwise none does.
Trial hostile_trial(std::uint64_t seed, bool biased);

}  // namespace canopy::relative_nav
