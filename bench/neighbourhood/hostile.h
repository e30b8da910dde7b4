// Short random trials that hold only what ranges find hard: poor shapes, harsh ranging and overlapping
// faults.
#pragma once

#include "neighbourhood/trial.h"

namespace canopy::neighbourhood {

// If `biased`, some devices range badly. Otherwise none does.
Trial hostile_trial(std::uint64_t seed, bool biased);

}  // namespace canopy::neighbourhood
