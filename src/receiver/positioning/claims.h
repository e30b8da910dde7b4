// States what one fix rests on, for an audit.
#pragma once

#include "positioning/fuse.h"

namespace canopy::device {

hal::Claims claims_of(const FusionInput& input, const Setting& setting, const Sums& sums,
                      const Verdict& verdict);

// Adds what the fix's sound bounds rest on, once a second pool has narrowed them, as in set_aside.h.
void claim_second_pool(const FusionInput& input, const Setting& setting, const Sums& sums, hal::Fix& fix);

}  // namespace canopy::device
