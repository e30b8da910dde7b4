// What a height that wrong barometers hide or feign does to the places in the plane.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// Frees the difference in height across the gap in the ranges that most of the lever spans.
void allow_other_level(const Problem& problem, Hypothesis& hypothesis);

// How far the lever moves if the height that barometers show across that gap is false.
double move_if_level_m(const Problem& problem, const Hypothesis& hypothesis);

// How much further than the linear solution says the lever moves, if that gap hides as much height as `level`
// allows.
double move_beyond_tangent_m(const Hypothesis& hypothesis, const Adjustment::Unknown& level);

// How far the lever moves if the few peers beyond a much wider gap are on a level of their own.
double move_beyond_wider_gaps_m(const Problem& problem, const Hypothesis& hypothesis);

// How far the lever moves if the layout is the solid one that the ranges show. Zero if they show none.
double move_if_solid_m(const Problem& problem);

// Where this device lies if it is above or below the peers that carry the lever's weight. It is zero unless
// that is another place.
Term own_move_if_raised(const Problem& problem);

// How far from its place a device with a bias lies, if it is in truth above or below its peers.
Ambiguity place_if_raised(const RangeGraph& graph, const Layout& layout, int slot);

}  // namespace canopy::relative_nav
