// Finds the places of single devices with no guess to start from, and the others that their ranges leave
// open.
#pragma once

#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/layout/place_search.h"

namespace canopy::relative_nav {

// Moves one device to the best of the minima of its loss. Leaves it unplaced if it has no range to a placed
// device.
Minima locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky = {},
              Move move = Move::kIfBetter);

// As locate(), trying only its image in the line that its neighbours lie closest to. Costs little where they
// surround it.
Minima try_flip(int slot, const RangeGraph& graph, const BySlot<FaultTest>& tests, Layout& layout,
                const std::optional<SkyPlace>& sky, Move move);

// Locates the connected devices that have no place, the best tied first. If `choosy`, only those that are
// sure.
void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy);

}  // namespace canopy::relative_nav
