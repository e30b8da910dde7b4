// What the GPS satellites show of the changes between neighbouring data bits. A change needs neither the
// carrier's phase nor the bit edge.
#pragma once

#include <map>

#include "correlation/window.h"

namespace canopy::device {

// What all satellites show of the change at one bit, summed over them as log-likelihoods.
struct Change {
  double if_same = 0;    // and the negative of this if the bit changes
  double if_random = 0;  // each satellite's by itself
};
// By the reference's number of the bit, for the sums that start in each quarter.
using Changes = std::map<int, std::array<Change, hal::kQuarters>>;

// A satellite this strong shows its own frequency to 2 Hz, so its bits are read at any offset.
inline constexpr double kLeastTurnedLevel = 8;
// From 12.5 Hz on, a bit that stays looks like one that changes, and the true time would be ruled out.
inline constexpr double kMostBitOffsetHz = 12.5;

// The first of a window's tracks.
std::span<const BlockSeries> gps_tracks(std::span<const BlockSeries> tracks);
// A satellite's power in a block, if the grid has a slice of it.
std::optional<double> level_in(const Grid& grid, gnss::SatelliteId id);
// The evidence of each change that a satellite of this level is expected to give.
double change_information(double level);
// `grid` gives the levels. No satellite's evidence of a change exceeds `most`, which keeps a burst or a
// dropout in one strong satellite from deciding.
Changes read_changes(std::span<const BlockSeries> tracks, const Grid& grid, double most);

// The 20 ms sums that start in each quarter of the block before `next`.
std::array<std::complex<float>, hal::kQuarters> staggered_sums(const Block& block, const Block& next);
// How far the carrier turns in a bit, as far as a satellite with this power in a block shows it.
std::complex<float> bit_turn(const BlockSeries& track, double level);
double log_cosh(double x);

}  // namespace canopy::device
