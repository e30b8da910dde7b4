// Short filters on one frame of 8-bit samples, with the vector width chosen at run time.
//
// A frame is filtered by itself, as if zeros lay around it. That spoils under 0.3% of its values, and in
// return a filter has no state and no delay.
#pragma once

#include <numeric>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

// The chip filter makes this many values of each phase from a frame: one for every 2 or 4 samples.
inline constexpr int kFirLength = 1024;
inline constexpr int kChipPhases = 4;

// In a wide band a chip's tails die within a sample or two. A narrow one cuts its spectrum off near the peak,
// so they are long, and leaving them out past this many pairs of taps loses 0.1 dB.
constexpr int tap_pairs(hal::Band band) { return band == hal::Band::kWide ? 6 : 8; }

// The taps for kChunk values of each phase. Value n reads the frame from sample n * stride + 2 * first_pair.
struct FirTaps {
  static constexpr int kMostPairs = tap_pairs(hal::Band::kNarrow);
  // Limits on the taps' magnitudes, under which no input can overflow a sum.
  static constexpr int kMostPairWeight = 128;
  static constexpr int kMostWeight = 255;

  void set(int phase, std::span<const int> taps) {
    for (std::size_t k = 0; k < taps.size(); k += 4)
      weights[k / 4][phase] = {taps[k], taps[k + 1], taps[k + 2], taps[k + 3]};
    sums[phase] = std::reduce(taps.begin(), taps.end());
  }

  int first_pair = 0;  // from -kChunk / 2 to kChunk / 2 - kMostPairs
  std::array<int, kChipPhases> sums{};
  std::array<std::array<FourWeights, kChipPhases>, kMostPairs / 2> weights{};
};

// A frame after a chip's matched filter, read once a chip, at each of kChipPhases phases.
struct ChipFrame {
  static constexpr int kMostValue = 32;
  static constexpr int kMargin = 64;
  // Chip 0 is at kMargin, and there are zeros before it and after chip 1022.
  using Plane = std::array<std::int8_t, kMargin + kFirLength>;

  struct Phase {
    alignas(64) Plane re{};
    alignas(64) Plane im{};
  };
  std::array<Phase, kChipPhases> phases;
  std::array<float, kChipPhases> sums{};  // of each phase's real and imaginary parts together
  float energy = 0;                       // of a phase's values
};

struct ChipTaps {
  std::array<FirTaps, kFirLength / kChunk> chunks;
  std::int16_t gain = 0;  // of 32768
};

// `frame` has kFrame or kWideFrame samples. A front end's come from far memory, so the `upcoming` ones are
// fetched meanwhile.
void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out,
                  std::span<const hal::Sample> upcoming = {});

// A half-band filter that keeps the level of white noise, and has no delay.
void halve_rate(std::span<const hal::Sample, kWideFrame> frame, std::span<hal::Sample, kFrame> out);

}  // namespace canopy::dsp
