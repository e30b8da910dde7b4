// Tests a settled layout device by device, and mends it.
#pragma once

#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/layout/placement.h"
#include "relative_nav/layout/solver.h"

namespace canopy::relative_nav {

struct Findings {
  BySlot<FaultTest> tests;
  BySlot<Minima> minima;
};

// Moves devices out of wrong minima, gives and takes biases and drifts, and settles the layout again. Devices
// that are `untried` have too few ranges since their last change to lose a freedom.
Findings review(const RangeGraph& graph, const SkyPlaces& sky, const SlotSet& untried, Layout& layout,
                std::optional<Adjustment>& adjustment);

}  // namespace canopy::relative_nav
