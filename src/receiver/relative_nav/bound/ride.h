// How far a vehicle can have parted the devices before their ranges show it. docs/derivations.md derives
// it.
#pragma once

#include "relative_nav/bound/calm_ride.h"
#include "relative_nav/clocks/own_delay.h"

namespace canopy::relative_nav {

// The most that a ride which the layout has not followed adds to the lever, whichever devices ride.
struct UnseenRide {
  double by_fix_m = 0;
  double by_signal_m = 0;  // if it does not go on after the devices took their signal
  double repeated_m = 0;   // as GeometryError::repeated_ride_m
  double climb_m = 0;      // as `by_signal_m`, in a lift
  CalmRide calm{};
};

// No peer that is heard is further off than `link_range_m`.
UnseenRide unseen_ride(const Problem& problem, const IfRepeated& if_repeated, const Steadiness& steadiness,
                       double link_range_m, const Effort& effort);

}  // namespace canopy::relative_nav
