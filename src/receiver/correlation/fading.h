// The ways in which one satellite's carrier can fade about the oscillator's path, and the best filter for
// each.
#pragma once

#include "correlation/lag_kernels.h"

namespace canopy::device {

// A stander's carrier, a walker's, and that of an unsteady oscillator or of a walker with only echoes.
enum Fading : std::uint8_t { kSteady, kWalking, kUnsteady, kFadings };

// The carrier's correlation R at each lag.
const Row& correlation_of(Fading fading);

// For blocks z of a signal of some level, the log-likelihood ratio against noise is z' W z - log det(I +
// level R), where W = I - (I + level R)^-1 is also the Wiener filter.
struct Filter {
  Filter() = default;
  Filter(Fading fading, float level, int blocks);

  Row lags = Row::Zero();  // the mean of W at each lag
  float log_volume = 0;    // the log of the determinant, for each block
};

}  // namespace canopy::device
