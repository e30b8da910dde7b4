// The inner loops of SparseMixer, with the vector width chosen at run time. Every processor gets the same
// result, to the bit.
#pragma once

#include "generator/mix_kernels.h"
#include "world/random.h"

namespace canopy::generator {

inline constexpr int kSparseCombs = 16;
// A row is one sample of each comb.
inline constexpr int kCombRows = 256;

using Comb = std::array<Chunk, kCombRows / kChunkSamples>;
using CombSums = std::array<Comb, kSparseCombs>;

// A source's combs lie four samples apart. On neighbouring ones its aliases would crowd into its own band,
// and do more harm than the white noise that they stand in for.
constexpr int comb_of(std::size_t waveform) {
  constexpr std::size_t kApart = 4;
  return static_cast<int>(waveform % kApart * kApart + waveform / kApart % kApart);
}

// A tone from a phase of zero, good to 0.006 rad.
void fill_tone(double cycles_per_sample, float amplitude, Comb& tone);

// Adds each waveform to its comb. Only the signs of its gains count: their size is in the carriers.
void add_waveforms(std::span<const Waveform> waveforms, std::span<const Comb> carriers, CombSums& sums);

// Each half of a row is in one piece, in the order that transposing squares of samples leaves them in.
struct CombRows {
  static constexpr int kSide = 8;

  const hal::Sample* half(int row, int which) const {
    return &samples[which][row % kSide][row - row % kSide];
  }

  alignas(64) hal::Sample samples[kSparseCombs / kSide][kSide][kCombRows];
};

// Rounds the sums to bytes, which they must fit, and leaves them at zero. A dither keeps each one's mean.
void take_rows(world::Key key, CombSums& sums, CombRows& rows);

// Adds row r to the samples from first + r * stride on, as far as those are in the frame.
void add_rows(const CombRows& rows, int first, int stride, std::span<hal::Sample> frame);

// Each of these runs of bytes takes a vector of signs, one bit for each byte.
inline constexpr std::size_t kSignedBytes = 512;

// Sets each byte of `out` to plus or minus its magnitude.
void set_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, std::span<hal::Sample> out);

}  // namespace canopy::generator
