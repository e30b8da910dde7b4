// Wipes pooled data bits off a device's own blocks, and integrates them past 20 ms.
//
// A satellite's power is a quadratic form in its blocks. The form's weights come from peers' sheets, earlier
// epochs and the device's other satellites, never from the blocks that they weigh. So noise alone gives a
// mean of exactly zero and a known variance, whether the bits are right or wrong.
#pragma once

#include "coherent/pool.h"
#include "hal/correlator.h"

namespace canopy::coherent {

// One data bit, integrated coherently. Noise has variance `fill` at each tap.
struct Block {
  int bit = 0;
  float fill = 0;
  std::array<std::complex<float>, hal::kTaps> taps{};
};

struct Series {
  int prn = 0;
  float level = 0;  // the power expected in one block, from earlier epochs
  std::vector<Block> blocks;
};

// Takes a frequency offset off the blocks.
void unturn(double offset_hz, std::span<Series> own);

// `sigma_hz` is the doubt in the frequency at which the blocks turn.
Sheet make_sheet(std::span<const Series> own, double sigma_hz);

// In the units of the mean power of plain 20 ms blocks, above their noise floor.
struct Power {
  Eigen::Matrix<float, hal::kTaps, 1> taps;
  // Noise alone has a variance of 1 / looks at each tap. Beside a peak of power p, the variance of the slope
  // is 1 + gain * p times what it is without. Plain blocks have a look each, and a gain of 1.
  float looks = 0;
  float gain = 1;
};

struct Integrated {
  std::vector<Power> powers;  // one for each series
  Offset offset;
};
Integrated integrate(std::span<const Series> own, double sigma_hz, const PooledBits& pooled);

}  // namespace canopy::coherent
