// This device's clock, when ranging gives its peers' distances and not their clocks.
//
// Each such peer centres its slices on its own estimate of GPS time, so a sum of them gives the position, and
// the mean of their errors where the clock would be. A device then reads its own clock from the grids that
// share its time scale, at the position that the whole sum gives.
#pragma once

#include "fusion/position.h"

namespace canopy::device {

// Replaces the solution's clock, clock rate and time, unless all of `grids` have known clocks. `joint` is the
// sum that it was solved from.
void solve_own_clock(Contributions grids, const Joint& joint, const Sky& sky, bool peers_are_steered,
                     Solution& solution);

}  // namespace canopy::device
