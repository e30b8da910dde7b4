// Reads one satellite's peak precisely, from a guess that is near it.
#pragma once

#include "device/joint.h"
#include "snapshot/snapshot.h"

namespace canopy::snapshot {

struct Measurement {
  Signal signal;
  std::int64_t edge_sample = 0;  // where a data bit starts, at or before the first sample
  double cn0_dbhz = 0;
  double false_alarm = 1;    // the probability that noise alone gives this much power in one cell
  device::JointImage image;  // centred on `signal`
};

// How far the guess may be off.
struct Doubt {
  double code_m = 0;
  double doppler_hz = 0;
};
// A bit edge inside a block of the search moves its peak in Doppler.
inline constexpr Doubt kAfterSearch{150, 75};

// Finds the edges of the data bits, and integrates each bit coherently.
Measurement measure(Snapshot& snapshot, Signal guess, Doubt doubt);

// The probability that the power of `looks` blocks of noise adds up to `excess` above its mean.
double noise_tail(double excess, int looks);

}  // namespace canopy::snapshot
