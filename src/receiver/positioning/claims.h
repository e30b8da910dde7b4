// States what one fix rests on, for an audit.
#pragma once

#include "positioning/fuse.h"

namespace canopy::device {

hal::Claims claims_of(const FusionInput& input, const Setting& setting, const Sums& sums,
                      const Verdict& verdict);

}  // namespace canopy::device
