// The inner loops of SparseMixer, with the vector width chosen at run time. Every processor gets the same
// result, to the bit.
#pragma once

#include <vector>

#include "generator/mix_kernels.h"
#include "world/random.h"

namespace canopy::generator {

inline constexpr int kSparseCombs = 16;
// A row is one sample of each comb.
inline constexpr int kCombRows = 256;

// Each 64 rows of a comb take two chunks: the first has the lower eight of every sixteen, and the second the
// rest. That is the order in which every instruction set widens bytes to 16 bits.
constexpr int place_of_row(int row) { return (row & ~0x38) | (row & 8) << 2 | (row & 0x30) >> 1; }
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

// A byte of a table has one code's value, or a data channel's in its low half and a pilot's in its high half.
// A value stands for its distance from the middle of its range, so flipping its bits negates it.
inline constexpr int kMostOfOneCode = 127;
inline constexpr int kBitsOfTwoCodes = 4;
inline constexpr int kMostOfTwoCodes = (1 << kBitsOfTwoCodes) - 1;
// The sum of two codes is shifted up by this, which gives it the range of one.
inline constexpr int kShiftOfTwoCodes = 3;
// The most for the size of one complex weight, and for the sum of all their sizes.
inline constexpr float kMostWeight = 127;
inline constexpr float kMostSummedWeights = 500;

// Row k is carrier[k] / 32768 times the sum, over the rays and codes, of each weight times its code's value.
struct PackedWaveform {
  std::array<const std::uint8_t*, kRays> codes{};
  // For each ray, a signed byte for the data channel and one for the pilot, and then both again.
  std::array<std::uint32_t, kRays> re_weights{};
  std::array<std::uint32_t, kRays> im_weights{};
  const Comb* carrier = nullptr;
  bool has_pilot = false;
  // Symbols: the bits that are flipped before edges[0], before edges[1], and after that.
  std::array<std::uint8_t, 3> flips{};
  std::array<std::int16_t, 2> edges{};
};

// Adds each waveform to its comb.
void add_waveforms(std::span<const PackedWaveform> waveforms, CombSums& sums);

// Each half of a row is in one piece, in the order that transposing squares of samples leaves them in.
struct CombRows {
  static constexpr int kSide = 8;

  static constexpr int place(int row) { return row % kSide * kCombRows + place_of_row(row - row % kSide); }

  alignas(64) hal::Sample halves[kSparseCombs / kSide][kSide * kCombRows];
};

// Rounds the sums to bytes, which they must fit, and leaves them at zero. A dither keeps each one's mean.
void take_rows(world::Key key, CombSums& sums, CombRows& rows);

// Each of these runs of bytes takes a vector of signs, one bit for each byte.
inline constexpr std::size_t kSignedBytes = 512;

// A frame that is zero but for the rows that are set.
class SparseFrame {
 public:
  void reserve(std::size_t samples);
  // Puts row r at the samples from first + r * stride on, as far as those are among the first `size`.
  void set_rows(const CombRows& rows, int first, int stride, int size);
  void clear_rows(int first, int stride, int size);
  const hal::Sample* samples() const { return lines_[1].samples.data(); }

 private:
  struct alignas(64) Line {
    std::array<hal::Sample, kChunkSamples> samples;
  };

  template <typename Visit>
  void for_each_row(int first, int stride, int size, const Visit& visit);

  std::vector<Line> lines_;  // with room at each end for a row that reaches out of the frame
};

// Sets each byte of `out` to that of the signal, plus or minus its magnitude.
void add_byte_noise(const std::int8_t* magnitudes, const std::uint64_t* signs, const hal::Sample* signal,
                    std::span<hal::Sample> out, Write write);

}  // namespace canopy::generator
