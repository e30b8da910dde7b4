// The pilots' inner loop, at one value a chip, with the vector width chosen at run time.
#pragma once

#include "dsp/kernels/fir_kernels.h"

namespace canopy::dsp {

// A carrier's value has 4 bits, about a middle of 7.5, which loses 0.01 dB. So an exclusive or with
// kNegativeChip negates it, and that is how a code's chips are stored. A positive chip is zero.
inline constexpr std::int8_t kNegativeChip = 15;
inline constexpr float kCarrierMiddle = kNegativeChip / 2.0F;
using ChipCarrier = Planes<std::int8_t, kFirLength>;

// Has room for whole vectors of taps.
using ChipSums = std::array<std::complex<float>, hal::kPilotTaps + 1>;

// Adds to element k `factor` times the sum over n of code[n] * conj(carrier[n]) * the frame's value at
// quarter chip first + k + 4 n. The first and the last of those quarter chips are from -4 to 3 at n = 0.
void correlate_chips(const ChipFrame& frame, int first, const std::int8_t* code, const ChipCarrier& carrier,
                     const std::complex<float>& factor, ChipSums& sums);

template <int Taps>
std::array<std::complex<float>, Taps> correlate_chips(const ChipFrame& frame, int first,
                                                      const std::int8_t* code, const ChipCarrier& carrier) {
  static_assert(Taps <= hal::kPilotTaps);
  ChipSums sums{};
  correlate_chips(frame, first, code, carrier, 1, sums);
  std::array<std::complex<float>, Taps> taps;
  std::copy_n(sums.begin(), Taps, taps.begin());
  return taps;
}

}  // namespace canopy::dsp
