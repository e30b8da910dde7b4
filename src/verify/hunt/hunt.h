// An aimed search for fixes outside their bounds. Each seed is one climb: a scenario for one threat, then
// mutations of it, of which those that raise the worst error over bound are kept.
#pragma once

#include "sweep/sweep.h"

namespace canopy::hunt {

inline constexpr int kDefaultSize = 1500;
inline constexpr int kDefaultSteps = 40;

// Runs a scenario, and with `solo` also holds it to the promise of never being worse than alone.
using Judge = std::function<check::Tally(const world::World&, bool solo)>;

// The threat that a seed aims at. Throws InputError for an unknown one.
std::string threat_of(const sweep::Setup& setup, std::uint64_t seed);

// The same setup and seed give the same climb. It ends at its first violation, when it stops rising, or when
// the time is up.
sweep::Totals climb(
    const sweep::Setup& setup, std::uint64_t seed, const Judge& judge,
    const std::function<bool()>& time_is_up = [] { return false; });

}  // namespace canopy::hunt
