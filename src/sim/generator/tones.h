// Carriers and jammers, a chunk of samples at a time.
#pragma once

#include "generator/mix_kernels.h"

namespace canopy::generator {

// A little under 1, which leaves room for the rounding in its recurrence.
inline constexpr float kCarrierLevel = 0.99F;

// Starts at a phase of zero.
FixedCarrier fixed_carrier(double cycles_per_sample);

// Each value becomes value * gain + the jammers, for which 1 stands for an amplitude of `unit`. The first
// sample is taken at `first_s` into the jammers' slot.
void add_jammers(std::span<const Wave> jammers, double first_s, double sample_s, float gain, double unit,
                 std::span<Chunk> chunks);

}  // namespace canopy::generator
