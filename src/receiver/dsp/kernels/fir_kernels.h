// Short filters on one frame of 8-bit samples, with the vector width chosen at run time.
//
// A frame is filtered by itself, as if zeros lay around it. That spoils under 0.3% of its values, and in
// return a filter has no state and no delay.
#pragma once

#include <complex>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::dsp {

// A filter makes this many values of each of its outputs from a frame: one for every 2 or 4 samples.
inline constexpr int kFirLength = 1024;
inline constexpr int kChipPhases = 4;

// The taps for kChunk values of each output. Value n reads the frame from sample n * stride + 2 * first_pair.
template <int Outputs>
struct FirTaps {
  static constexpr int kMostPairs = 8;
  // Limits on the taps' magnitudes, under which no input can overflow a sum.
  static constexpr int kMostPairWeight = 128;
  static constexpr int kMostWeight = 255;

  // `taps` has an even number of elements, the same for every output.
  void set(int output, std::span<const int> taps) {
    pairs = static_cast<int>(taps.size() / 2);
    int sum = 0;
    for (int pair = 0; pair < pairs; ++pair) {
      weights[pair][output] = twice((taps[2 * pair] & 255) + 256 * taps[2 * pair + 1]);
      sum += taps[2 * pair] + taps[2 * pair + 1];
    }
    // The kernel makes the samples unsigned by adding 128.
    start[output] = twice(-128 * sum);
  }

  int first_pair = 0;  // from -kChunk / 2 to kChunk / 2 - kMostPairs
  int pairs = 0;
  // Each 16-bit value is stored twice, because a 32-bit one is broadcast by the load alone.
  std::array<std::int32_t, Outputs> start{};
  std::array<std::array<std::int32_t, Outputs>, kMostPairs> weights{};

 private:
  static std::int32_t twice(int value) { return static_cast<std::int32_t>((value & 0xFFFF) * 0x10001U); }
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
  std::array<std::complex<float>, kChipPhases> sums;  // of each phase's values
  float energy = 0;                                   // the same of their powers, as a mean over the phases
};

struct ChipTaps {
  std::array<FirTaps<kChipPhases>, kFirLength / kChunk> chunks;
  std::int16_t gain = 0;  // of 32768
};

// `frame` has kFrame or kWideFrame samples.
void filter_chips(std::span<const hal::Sample> frame, const ChipTaps& taps, ChipFrame& out);

// Output 0 gives the even samples of `out`, and output 1 the odd ones. `gain` is of 32768.
void halve_rate(std::span<const hal::Sample, kWideFrame> frame, const FirTaps<2>& taps, std::int16_t gain,
                std::span<hal::Sample, kFrame> out);

}  // namespace canopy::dsp
