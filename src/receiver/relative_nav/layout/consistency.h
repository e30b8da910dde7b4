// Signs that a layout is wrong as a whole, which no single device's residuals give.
#pragma once

#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

// The peers whose ranges fit no place, worst first and as many as can be wrong. Their reports may be forged,
// and say nothing of the rest.
SlotSet excused_of(const BySlot<FaultTest>& tests, const Layout& layout);

// No sound radio makes a range too short, so a layout that has more than a few such lies folded, or lags a
// ride.
bool has_short_ranges(const RangeGraph& graph, const Layout& layout, const SlotSet& excused = {});

// Whether the last second's ranges fit much worse than the older ones, as when many devices are picked up.
bool has_new_misfit(const RangeGraph& graph, const Layout& layout, const SlotSet& excused);

// Whether the sky puts enough devices elsewhere, of all or of one device's partners, to look for a better
// layout.
bool is_contradicted(const RangeGraph& graph, const SkyPlaces& sky, const Layout& layout);

// What the bound reads from the residuals of all ranges.
struct Residuals {
  SlotSet too_short;         // the devices with such a range
  double longest_m = 0;      // of the distances that the ranges and the layout agree on
  double rare_excess_m = 0;  // few ranges are longer than the layout by more
  // The variance of the pairs' errors over the one that the fit gives them, and at least 1. A fit takes up
  // most of the excess where pairs are few, and its ranges then repeat so well that they seem better than
  // they are.
  double variance_factor = 1;
};
Residuals residuals_of(const RangeGraph& graph, const Layout& layout);

// The covariance of the places.
Mat2 extent_m2(const Layout& layout, bool with_drifting);

}  // namespace canopy::relative_nav
