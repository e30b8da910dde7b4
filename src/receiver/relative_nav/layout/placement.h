// Finds the places of single devices with no guess to start from, and the others that their ranges leave
// open.
#pragma once

#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

// One minimum, reached from two sides, does not come out at quite one point.
inline constexpr double kSamePlaceM = 4;

// The other minima of one device's loss, with the rest held still.
struct Minima {
  Ambiguity with_sky;  // if its own sky place is right
  Ambiguity by_ranges;
  // The same for those that need a bias where it has none.
  Ambiguity biased_with_sky;
  Ambiguity biased_by_ranges;

  void include(const Minima& other) {
    with_sky.include(other.with_sky);
    by_ranges.include(other.by_ranges);
    biased_with_sky.include(other.biased_with_sky);
    biased_by_ranges.include(other.biased_by_ranges);
  }
};

// Moves one device to the best of the minima of its loss. Leaves it unplaced if it has no range to a placed
// device.
Minima locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky = {});

// As locate(), trying only its image in the line that its neighbours lie closest to. Costs little where they
// surround it.
Minima try_flip(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky);

// Locates the connected devices that have no place, the best tied first. If `choosy`, only those that are
// sure.
void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy);

}  // namespace canopy::relative_nav
