// Holds `radius95_m` and `confidence` to the truth in one scenario.
//
// A pool shares its errors, and they last, so a scenario is hardly more than one draw. It therefore breaks
// the promise only if most of its covered fixes err by over twice `radius95_m`, or most of those with a
// confidence of 0.99 or more err by over 15 m. Either takes 50 such errors.
#pragma once

#include "sweep/alone.h"

namespace canopy::sweep {

// Skips a scenario with false signals, false ranges or a storm, which only the bounds allow for.
void check_likely_errors(const world::Scenario& scenario, const SecondsByDevice& devices,
                         check::Tally& tally);

}  // namespace canopy::sweep
