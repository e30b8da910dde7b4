// The keys of a rider's day: used devices, few ranging partners, headings, groups and transfers.
#pragma once

#include "sweep/dice.h"
#include "world/scenario.h"

namespace canopy::sweep {

// The share of scenarios that get them. The others are as they would be without these keys.
inline constexpr double kRidersDayShare = 0.3;
// The share whose devices have an accelerometer, whatever else they have.
inline constexpr double kAccelerometerShare = 0.25;

// Adds some of them to a finished scenario. Give it dice that nothing else uses.
void draw_riders_day(Dice& dice, world::Scenario& scenario);

// May add a series of hops that are shorter than an accelerometer's reading, to a scenario that has no ride.
void draw_short_hops(Dice& dice, world::Scenario& scenario);

// The rows of the totals for those that the scenario has.
std::vector<std::string> riders_day_kinds(const world::Scenario& scenario);

}  // namespace canopy::sweep
