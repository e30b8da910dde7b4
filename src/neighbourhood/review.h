// Looks at each device of a settled layout alone: is it in the right minimum, and is it sound?
#pragma once

#include "neighbourhood/solver.h"
#include "neighbourhood/suspicion.h"

namespace canopy::neighbourhood {

struct Findings {
  BySlot<Suspicion> suspicions;
  BySlot<double> rivals_m{};  // the distance to another position that its ranges allow
};

// Moves, accuses and clears devices, and settles the layout again after each round that changes it. Those in
// `untried` have too few ranges since their last change to be cleared by.
Findings review(const RangeGraph& graph, const Hints& hints, const SlotSet& untried, Layout& layout,
                std::optional<Adjustment>& adjustment);

}  // namespace canopy::neighbourhood
