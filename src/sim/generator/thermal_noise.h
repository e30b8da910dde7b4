// The front end's thermal noise.
#pragma once

#include "generator/mix_kernels.h"
#include "world/random.h"

namespace canopy::generator {

// Sets at most kMaxChunksInRun chunks to white normal noise of standard deviation `sigma`, which is under
// 4096. Magnitudes are a random stretch of a table, and every sign is drawn afresh, so no two values are
// correlated.
void set_thermal_noise(world::Key key, double sigma, std::span<Chunk> chunks);

// The same, rounded to bytes, with a standard deviation of hal::kSampleRms, and added to a signal. That may
// be read on to the next multiple of kSignedBytes.
void add_thermal_noise(world::Key key, const hal::Sample* signal, std::span<hal::Sample> out, Write write);

}  // namespace canopy::generator
