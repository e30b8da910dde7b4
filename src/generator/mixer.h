// The analogue signal of one burst of frames.
//
// The code repeats every millisecond, so each satellite's waveform is built once for a burst, as it is in the
// burst's middle, and added to each frame with that frame's carrier phase and data bit.
#pragma once

#include "generator/mix_kernels.h"

namespace canopy::generator {

struct Burst {
  const Slot& slot;
  double start_s = 0;  // from the slot's start
  int samples_per_frame = 0;
  double dither =
      0.5;  // in [0, 1): added to code positions, in steps of the code tables, before rounding down
};

// The sum of the largest amplitudes that the satellites can have.
double satellites_peak(const Slot& slot);

// Adds every satellite, with 32768 standing for an amplitude of `full_scale`.
void add_satellites(const Burst& burst, double full_scale, std::span<Chunk> chunks);

// Each value becomes value * gain + the jammers, for which 1 stands for an amplitude of `unit`.
void add_jammers(const Burst& burst, float gain, double unit, std::span<Chunk> chunks);

}  // namespace canopy::generator
