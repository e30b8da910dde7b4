// Tests a settled layout device by device, and mends it.
#pragma once

#include "neighbourhood/layout/fault_tests.h"
#include "neighbourhood/layout/placement.h"
#include "neighbourhood/layout/solver.h"

namespace canopy::neighbourhood {

struct Findings {
  BySlot<FaultTest> tests;
  BySlot<Minima> minima;
};

// Moves devices out of wrong minima, gives and takes biases and drifts, and settles the layout again. Devices
// that are `untried` have too few ranges since their last change to lose a freedom.
Findings review(const RangeGraph& graph, const SkyPlaces& sky, const SlotSet& untried, Layout& layout,
                std::optional<Adjustment>& adjustment);

}  // namespace canopy::neighbourhood
