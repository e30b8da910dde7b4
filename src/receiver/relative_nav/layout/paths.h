// What the lengths of paths through the ranges say, with no layout to start from.
#pragma once

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

// Places every connected device roughly, by classical scaling of the shortest paths between them.
void embed(const RangeGraph& graph, Layout& layout);
// The same in three dimensions, without the barometers.
BySlot<Vec3> embed_in_space(const RangeGraph& graph);

// The shortest chain of ranges between each two of these slots. It is far longer than any range for two that
// are not both connected.
Eigen::MatrixXf chains_m(const RangeGraph& graph, std::span<const int> slots);

// How far apart its ends can be at the instant, whatever the layout says.
double most_distance_m(const Range& range, const Layout& layout, double ride_m_s = 0);

// For each device, a distance from this one that it cannot be beyond, since faults only lengthen ranges.
// Infinite if it is not connected. Each device may have ridden at up to its `ride_m_s` since a range was
// made.
BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout, const BySlot<double>& ride_m_s = {});

// Gives the same number to devices that the last second's ranges show to have stayed together. A device has a
// number of its own if it has no such range, or many of them miss its place, or it may have ridden off by
// what the layout takes for a bias.
BySlot<int> parties_of(const RangeGraph& graph, const Layout& layout);

// For each device, the longest range on the path from this one that keeps that shortest.
BySlot<double> bottlenecks_m(const RangeGraph& graph);
// The same for any other length, of which `lengths_m` has one for each range.
BySlot<double> bottlenecks_m(const RangeGraph& graph, std::span<const double> lengths_m);

// This device, and all that a chain of fitting ranges from the last `age_s` joins to it.
SlotSet lately_joined(const RangeGraph& graph, const Layout& layout, double age_s);

}  // namespace canopy::relative_nav
