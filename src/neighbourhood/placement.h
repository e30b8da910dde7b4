// Finds positions with no guess to start from, and the rival positions that ranges leave open.
#pragma once

#include "neighbourhood/hints.h"

namespace canopy::neighbourhood {

// Positions closer than this count as one.
inline constexpr double kSamePlaceM = 4;

// A device with ranges to fewer others than this may well have another place that fits.
inline constexpr int kLeastTies = 5;

// The circle about the median that holds a share of the points.
struct Core {
  Vec2 middle_m;
  double radius_m;
};
Core core_of(std::vector<Vec2> points_m, double share);

// Places every connected device roughly, by classical scaling of the shortest paths between them.
void embed(const RangeGraph& graph, Layout& layout);

// Moves one device to the best of the minima of its own ranges, the others held still, and returns the
// distance to the farthest other one that those ranges cannot rule out. Leaves it unplaced if it has no range
// to a placed device.
double locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<Hint>& hint = {});

// Locates the connected devices that have no place, the best tied first. If `choosy`, only those that are
// sure.
void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy);

// As locate(), trying only its image in the line that its neighbours lie closest to. Costs little where they
// surround it.
double try_flip(int slot, const RangeGraph& graph, Layout& layout, const std::optional<Hint>& hint);

// A device that seems to range badly may be sound, and that much farther away. Peers that huddle within a few
// errors of a range cannot tell, however well the bias fits: their own places bend to suit either. Returns
// that distance, or zero.
double sound_rival_m(int slot, const RangeGraph& graph, const Layout& layout,
                     const std::optional<Hint>& hint);

// How much nearer to most of its peers a device could be before the curve of its ranges to them would show
// it.
double unseen_approach_m(int slot, const RangeGraph& graph, const Layout& layout);

// Gives a device a bias, and fits it and its place from a start in the middle of its placed peers. It stays
// where it is if that fits far better.
void place_inside(int slot, const RangeGraph& graph, Layout& layout);

// For each device, a distance from this one that it cannot be beyond. Infinite if it is not connected.
// No two devices part faster than `speed_m_s`, beyond their drifts.
BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout, double speed_m_s);

}  // namespace canopy::neighbourhood
