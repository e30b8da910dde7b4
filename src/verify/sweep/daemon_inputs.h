// What a user's canopyd gets, and the simulator by default does not give.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

// The row of the totals for such scenarios.
inline constexpr std::string_view kDaemonKind = "with a daemon's inputs";

// Of the scenarios whose assistance follows, or whose crowd is faint, this share has canopyd's default
// limits.
inline constexpr double kOtherLimitsShare = 0.2;

// Those limits, with errors that fill them.
void use_daemon_limits(world::Scenario& scenario);

// A constant assistance, sparse ids and a sloping ionosphere. Mostly also canopyd's default limits, and
// sometimes discovery without a list.
void draw_daemon_inputs(Dice& dice, world::Scenario& scenario);
// Sometimes puts a pause or a kill of minutes among the events.
void draw_outage(Dice& dice, world::Scenario& scenario);

// Moves a scenario that has a daemon's inputs to a time and place at which the file has orbits for all its
// systems. If it has none, the scenario stays as it is. Throws InputError if the file is unreadable.
void use_navigation(const std::filesystem::path& file, std::uint64_t seed, world::Scenario& scenario);

}  // namespace canopy::sweep
