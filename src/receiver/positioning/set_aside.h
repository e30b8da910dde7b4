// The test for a repeater sets aside peers that are usually sound, and the fix does without them. Its sound
// bounds assume no repeater, so a second pool that has those peers may narrow them.
#pragma once

#include "positioning/fix.h"

namespace canopy::device {

// `setting` and `sums` are those of the second pool. If they make `sound_bound_h_m` narrow, the fix takes
// their sound bounds and names their grids too. A smaller gain is not worth resting on more peers. Returns
// whether the fix has changed. Its position and its strict bounds stay.
bool narrow_sound_bounds(hal::Fix& fix, const Setting& setting, const Sums& sums);

// Joins the record of that pool to the fix's own, for an audit.
void record_second_pool(const Setting& setting, const Sums& sums, Bytes& alignment);

}  // namespace canopy::device
