// The inner loops of the IQ generator, on 16-bit integers, with the vector width chosen at run time.
// Every processor gets the same result, to the bit.
#pragma once

#include <array>
#include <cmath>
#include <complex>
#include <span>

#include "generator/channel.h"
#include "hal/samples.h"

namespace canopy::generator {

inline constexpr int kChunkSamples = 32;
// The analogue signal is held in this fraction of a step of the quantiser.
inline constexpr int kFineBits = 7;

// The amplitude that gain control turns into 1 in a Chunk, if all the power is this many times the thermal
// noise.
inline double unit_amplitude(double power, int sample_rate_hz) {
  return std::sqrt(power * sample_rate_hz / 2) / (hal::kSampleRms * (1 << kFineBits));
}

using Lanes = std::array<std::int16_t, kChunkSamples>;

struct alignas(64) Chunk {
  Lanes i;
  Lanes q;
};

struct Fixed {
  std::int16_t re = 0;
  std::int16_t im = 0;
};

inline Fixed to_fixed(std::complex<float> value) {
  return {static_cast<std::int16_t>(std::lrint(value.real())),
          static_cast<std::int16_t>(std::lrint(value.imag()))};
}

// Rounding in the carrier's recurrence stays under 0.2% for this many chunks.
inline constexpr int kMaxChunksInRun = 64;

// A tone, in which 32768 stands for 1.
struct FixedCarrier {
  Chunk first;
  Fixed step;  // from one chunk to the next
};

// Sample k is gain(k) / 32768 * carrier(k) * the sum over rays of ray_gains[ray] * codes[ray][k]. The sum
// must fit in 16 bits.
struct Waveform {
  std::array<const std::int8_t*, kRays> codes{};
  std::array<Fixed, kRays> ray_gains;
  std::size_t carrier = 0;  // the index of its satellite's
  // Symbols: gain(k) is the first before edges[0], the second before edges[1], and then the third.
  std::array<std::int16_t, 3> gains{};
  std::array<std::int16_t, 2> edges{};
};

// For at most kMaxChunksInRun chunks. Meanwhile it fetches the codes of `next`, which are too short a stretch
// for the processor to foresee.
void add_waveform(const Waveform& waveform, const FixedCarrier& carrier, const Waveform& next,
                  std::span<Chunk> chunks);

// Sets each value to +-magnitude * gain / 32768. `signs` has a bit for each value, and `magnitudes` a value.
struct NoiseDraw {
  const std::int16_t* i_magnitudes = nullptr;
  const std::int16_t* q_magnitudes = nullptr;
  const std::uint64_t* signs = nullptr;
  std::int16_t gain = 0;
};
void set_noise(const NoiseDraw& noise, std::span<Chunk> chunks);

// Rounds and clips to 8 bits.
void quantise(std::span<const Chunk> chunks, hal::Sample* out);

// Samples that are not read soon are best written past the cache: where the processor can, it then neither
// fetches nor keeps their place. Another thread may read them after finish_writes().
enum class Write : std::uint8_t { kToCache, kPastCache };
void copy_past_cache(std::span<const hal::Sample> samples, hal::Sample* out);
void finish_writes();

}  // namespace canopy::generator
