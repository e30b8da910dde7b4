// What a whole snapshot's spectrum tells: the shape of the front end's noise, and the lines that stand on it.
#pragma once

#include "hal/samples.h"

namespace canopy::snapshot {

// The noise's power in equal parts of the band, in the transform's order.
using NoiseShape = std::array<float, 64>;

struct Excision {
  NoiseShape noise{};
  bool found_lines = false;
};

// Cuts every line out of the samples, however many there are. A comb of spurs would otherwise meet a code's
// own lines, and pass for a satellite. Samples without a line are left as they are.
Excision excise_lines(std::span<hal::Sample> samples);

}  // namespace canopy::snapshot
