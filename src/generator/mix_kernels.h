// The inner loops of the IQ generator, on 16-bit integers, with the vector width chosen at run time.
// Every processor gets the same result, to the bit.
#pragma once

#include <array>
#include <span>

#include "generator/channel.h"
#include "hal/samples.h"

namespace canopy::generator {

// Frames are made this many at a time, from one copy of each satellite's waveform.
inline constexpr int kBurstFrames = 5;
inline constexpr int kChunkSamples = 32;
// The analogue signal is held in this fraction of a step of the quantiser.
inline constexpr int kFineBits = 7;

using Lanes = std::array<std::int16_t, kChunkSamples>;

// The same stretch of each of a burst's frames: I of the first, Q of the first, I of the second, and so on.
struct alignas(64) Chunk {
  std::array<Lanes, 2 * kBurstFrames> planes;
};

// 32768 stands for 1.
struct Fixed {
  std::int16_t re = 0;
  std::int16_t im = 0;
};

// Sample k of frame f is frame_gains[f] * carrier(k) * the sum over rays of gain * code[(first + k) %
// period].
struct Waveform {
  struct CodeRay {
    const std::int16_t* code = nullptr;  // a period, and a chunk of the next
    int first = 0;
    Fixed gain;
  };
  std::array<CodeRay, kRays> rays;
  int period = 0;
  Lanes carrier_re{};  // over the first chunk
  Lanes carrier_im{};
  Fixed carrier_step;  // from one chunk to the next
  std::array<Fixed, kBurstFrames> frame_gains;
};

// Rounding in the carrier's recurrence stays under 0.2% for this many chunks.
inline constexpr int kMaxChunksInRun = 64;

void add_waveform(const Waveform& waveform, std::span<Chunk> chunks);

// Each value takes 32 random bits.
inline constexpr std::size_t kRandomWordsPerChunk = 2 * sizeof(Chunk) / sizeof(std::uint64_t);

// Each value becomes value * signal_gain / 32768 + noise of standard deviation `sigma`, at most 4096.
void add_noise(std::span<const std::uint64_t> random, std::int16_t signal_gain, float sigma,
               std::span<Chunk> chunks);

// Rounds and clips to 8 bits. Frame f goes to `out + f * frame_stride`.
void quantise(std::span<const Chunk> chunks, hal::Sample* out, std::size_t frame_stride);

}  // namespace canopy::generator
