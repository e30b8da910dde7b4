// Random faults for a scenario that already has its venues.
#pragma once

#include <span>

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

std::vector<world::Event> random_events(Dice& dice, const world::Scenario& scenario);

// A burst of faults every half minute, each with all of `kinds` and up to three other faults.
std::vector<world::Event> focused_events(Dice& dice, const world::Scenario& scenario,
                                         std::span<const world::EventKind> kinds);

world::EventKind random_kind(Dice& dice);
// One fault that starts within `spread_s` of `around_s`.
world::Event random_event(Dice& dice, const world::Scenario& scenario, world::EventKind kind, double around_s,
                          double spread_s);

inline constexpr double kSlowCpuShare = 0.15;  // of the scenarios that have events
inline constexpr double kStormShare = 0.1;
// Adds events of one kind near the start of a few of the others, of which the scenario must have one.
void add_near_others(Dice& dice, world::EventKind kind, world::Scenario& scenario);

}  // namespace canopy::sweep
