// One pilot against many stretches of its code, with the vector width chosen at run time. The prompt is
// interpolated and its carrier taken off once, so each stretch costs only a masked sum.
#pragma once

#include "dsp/kernels/chip_kernels.h"

namespace canopy::dsp {

// One millisecond of a carrier, with phase zero at the middle of its values.
struct ShiftCarrier {
  explicit ShiftCarrier(double frequency_hz);

  // The lower eight of every sixteen chips, and then the upper. Every instruction set widens bytes in that
  // order.
  std::array<Planes<std::int16_t, kFirLength / 2>, 2> halves;
};

// sums[k] = the sum over n of codes[k][n] * conj(carrier[n]) * the frame's value between quarter chip
// first + 4 n and the next, which have these `weights`, from 0 to 1.2. Codes and `first` are as
// correlate_chips() takes them. Rounding loses 0.01 dB.
void correlate_stretches(const ChipFrame& frame, int first, std::array<float, 2> weights,
                         const ShiftCarrier& carrier, std::span<const std::int8_t* const> codes,
                         std::span<std::complex<float>> sums);

}  // namespace canopy::dsp
