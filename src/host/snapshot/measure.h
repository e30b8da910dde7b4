// Reads one satellite's peak precisely, from a guess that is near it.
#pragma once

#include "snapshot/pieces.h"

namespace canopy::snapshot {

struct Measurement {
  Signal signal;
  std::int64_t edge_sample = 0;  // where a symbol starts, at or before the first sample
  int first_period = 0;          // of the code, with which a symbol starts. Period 0 holds the first sample
  double cn0_dbhz = 0;           // of all its channels, within the band
  double excess = 0;             // its power over the noise's, summed over the symbols
  double deflection = 0;         // that over the noise's deviation
  double false_alarm = 1;        // the probability that noise alone gives this much power in one cell
  double chance = 0;             // the same anywhere in the look that found it. 0 if a scan vouches for it
  double code_m2 = 0;            // variances, from noise
  double doppler_hz2 = 0;
  double grid_m2 = 0;  // what samples that are locked to the chips add to the first
};

// How far the guess may be off.
struct Reach {
  double code_m = 0;
  double doppler_hz = 0;
};

// Finds where the symbols start, integrates each coherently, and climbs to the highest power within reach.
Measurement measure(const Snapshot& snapshot, const Channels& channels, Signal guess, Reach reach);

// The longest time that a signal is integrated coherently for.
double coherent_s(const Snapshot& snapshot, gnss::SatelliteId satellite);
// How many starts of a symbol are tried.
int symbol_starts(const Snapshot& snapshot, gnss::SatelliteId satellite);
// About how many chances noise has in a search this wide, for each of those.
double cells_within(const Snapshot& snapshot, gnss::SatelliteId satellite, Reach reach);

// The probability that the power of `looks` blocks of noise adds up to `excess` above its mean.
double noise_tail(double excess, int looks);

}  // namespace canopy::snapshot
