// Random numbers in bulk, with vector instructions chosen at run time.
#pragma once

#include <span>

#include "world/random.h"

namespace canopy::generator {

// Both functions fill a multiple of this many bytes.
inline constexpr std::size_t kNoiseChunkBytes = 64;

// Eight interleaved xorshift128+ streams, seeded by the key: the same bits on every processor.
void fill_random_bits(world::Key key, std::span<std::uint64_t> out);

// Independent standard normal values. The size must be a multiple of 32.
void fill_normal(world::Key key, std::span<float> out);

}  // namespace canopy::generator
