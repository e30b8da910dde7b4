// The error that the relative geometry adds to a fix. docs/derivations.md derives it.
#pragma once

#include "relative_nav/bound/weights.h"
#include "relative_nav/clocks/own_delay.h"
#include "relative_nav/layout/steadiness.h"

namespace canopy::relative_nav {

// What the estimators have found in this epoch.
struct Estimates {
  const LayoutTracker& tracker;
  const Orientation& orientation;
  const BySlot<std::optional<double>>& heights_m;
  const Survey& survey;
  double link_range_m;  // no device that is heard is further off
  bool wants_proof;     // of the shape, as GeometryLesson::proven_angle
  IfRepeated if_repeated;
  const Steadiness& steadiness;
  double height_doubt_m = 0;  // as RelativeHeights::own_doubt_m()
};

// One error for each of `ladder`, whose members differ only in their rising counts of peers.
GeometryErrors bound_geometry(const Weights& weights, std::span<const Faults> ladder,
                              const Estimates& estimates, const Effort& effort);

}  // namespace canopy::relative_nav
