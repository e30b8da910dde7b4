// Short random trials that hold only what ranges find hard: poor shapes, harsh ranging and overlapping
// faults.
#pragma once

#include "receiver/relative_nav/trial.h"

namespace canopy::relative_nav {

// If `biased`, some devices range badly. Otherwise none does.
Trial hostile_trial(std::uint64_t seed, bool biased);

// Some devices of a crowd with short ranging ride 15 to 120 m, and stay there.
// A late one ends when the oldest ranges are in use, and may be slow.
Trial hop_trial(std::uint64_t seed, bool is_late);
// The riders are under a repeater whose antenna stays at their old place.
Trial hidden_hop_trial(std::uint64_t seed);
// A crowd proves the shape of a few rooms and goes silent. In a tunnel, rooms or parts of them then ride to
// other places, and some devices come out of it lying.
Trial reshaped_trial(std::uint64_t seed);

}  // namespace canopy::relative_nav
