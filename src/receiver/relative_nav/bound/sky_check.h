// This epoch's sky positions, held against the layout.
#pragma once

#include "relative_nav/bound/term.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {

// The layout of the other handedness.
struct Mirror {
  double loss = 0;     // over the believed one's
  double apart_m = 0;  // of its lever
};

// `best` is the fit of the believed handedness to `groups`.
Mirror weigh_mirror(const Problem& problem, std::span<const MatchGroup> groups, const RotationFit& best);

struct SkyCheck {
  Mat2 matrix;  // from the frame to the ground, by this epoch's sky, in the handedness that is believed
  Mirror mirror;
  // In the frame, with variances that cover their tails. Those that contradict the layout are left out, and
  // so is this device's own if its signal is in question.
  SkyPlaces places;
  // If more contradict it than can be wrong, the layout is. This is how far they would then move the lever.
  double contradiction_m = 0;
};

SkyCheck check_sky(const Problem& problem);

// Its signal may be a repeater's, or its place may have moved with its ranges.
void drop_own_if_in_question(const Faults& faults, MatchGroup& group);

// The loss of `other` over that of `best`, without the peers that could have faked most of it.
double safe_lead(std::span<const MatchGroup> groups, const RotationFit& best, const RotationFit& other,
                 int wrong_peers);

}  // namespace canopy::relative_nav
