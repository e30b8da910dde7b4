// A fix may name only a floor that the operator has signed, in a bulletin that has not expired.
#pragma once

#include "check/tally.h"

namespace canopy::check {

// Also counts whether an eligible fix names the right floor.
void check_floor(const TruthLine& truth, const OutputLine& fix, bool is_eligible, Tally& tally);

}  // namespace canopy::check
