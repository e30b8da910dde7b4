// A few far devices hold most of the leverage on the turn. Under a repeater that a fade hides, they can fake
// it.
#pragma once

#include "neighbourhood/bearing.h"
#include "neighbourhood/shape.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {

// With this many peers, the bound must hold even if this device is under a repeater.
inline constexpr std::ptrdiff_t kWitnesses = 10;

// Sets `rests_on_outposts` and `false_swing_m`, so that the bound reaches the turn that the other evidence
// gives. Liars that have left are no longer among the fifth, but their part of `sky` still holds the turn. So
// the rest are taken from those who are `present`.
void guard_against_outposts(const MatchGroup& sky, const MatchGroup& present, const MatchGroup& steps,
                            const Shape& shape, const Witnesses& witnesses, Bearing& bearing);

}  // namespace canopy::neighbourhood
