// Sums one satellite's blocks along the paths that its carrier may have taken, and states the noise of that
// sum.
#pragma once

#include "correlation/carrier_paths.h"
#include "correlation/window.h"

namespace canopy::device {

// One satellite's blocks so far.
struct Carrier {
  explicit Carrier(const BlockSeries& track);
  Phasors tap(int k) const;

  std::span<const Block> blocks;
  int count;
  int first;  // of the present part
  ByBlock fills = ByBlock::Zero();
  // Each block's data bit: 1 or -1, or 0 if it is not known.
  ByBlock signs = ByBlock::Zero();
};

// Sets the slice's taps, looks and gain. A part has the products whose later block it holds, so the sum of a
// window's parts integrates across their edges. `middle` is that of the belief's ramp.
void integrate_slice(const Carrier& carrier, const PathBelief& belief, float middle,
                     const Expectation& expected, Slice& slice);

}  // namespace canopy::device
