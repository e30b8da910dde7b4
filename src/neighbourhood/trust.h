// Whether a layout as a whole can be believed. Linear errors say nothing of one that lies folded.
#pragma once

#include "neighbourhood/hints.h"

namespace canopy::neighbourhood {

inline constexpr double kNewS = -0.4;  // ranges after this, from the instant, are the newest

// A range cannot be much too short, so a layout with many such is wrong.
bool is_strained(const RangeGraph& graph, const Layout& layout);

// Whether the newest ranges fit much worse than the older, as when many devices have been picked up. Their
// mean loss shows that a second before a count of outliers does.
bool is_upset(const RangeGraph& graph, const Layout& layout);

// Whether the sky puts more than one device and `share` of the rest elsewhere.
bool is_contradicted(const Hints& hints, const Layout& layout, double share);

// Whether too few of the pairs are measured for a fold to be sure to show.
bool is_sparse(const RangeGraph& graph, const Layout& layout);

// Pairs of devices measured, beyond the number that the layout needs.
double redundancy(const RangeGraph& graph, const Layout& layout);

// The direction across a layout so long and narrow that one end could be mirrored without the other, or zero.
Vec2 fold_direction(const RangeGraph& graph, const Layout& layout);

// The scatter of the placed devices about their middle, as a covariance.
Mat2 extent_m2(const Layout& layout, bool with_drifting);

}  // namespace canopy::neighbourhood
