// The promise of sound_bound_h_m and sound_bound_v_m.
#pragma once

#include "check/rules/fix_error.h"

namespace canopy::check {

// Whether the fix is outside a sound bound that it owes if it is covered. It owes none if a liar, repeater,
// bad_ranging or forge is in force, in any part of its window, for its device or for the sender of one of its
// grids. A line does not say whose ranges it used, so no other peer excuses it.
bool breaks_sound_bounds(const OutputLine& fix, const FixError& error, const RunInfo& run);

}  // namespace canopy::check
