// The inner loops of coherent integration: a series' autocorrelation, and the transform between its lags and
// frequencies.
#pragma once

#include "base/types.h"
#include "gnss/signal.h"

namespace canopy::device {

// A window holds at most a second.
inline constexpr int kMostBlocks = gnss::kBitsPerSecond;

// Element d is for a lag of d blocks, or for a frequency of d * kStepHz. Half a step costs a whole window 7%
// of its power, and past the last step a block itself loses 1.5 dB.
inline constexpr int kLags = 48;
inline constexpr float kStepHz = 1.0F / 3;
using Row = Eigen::Array<float, kLags, 1>;

struct ComplexRow {
  Row re;
  Row im;
};

// A value for each block of a window. They are stored last block first, with zeros behind, so that the blocks
// before any one lie in the order of their lags.
class Series {
 public:
  void set(int block, float re, float im) {
    re_[kMostBlocks - 1 - block] = re;
    im_[kMostBlocks - 1 - block] = im;
  }
  const float* re_back_from(int block) const { return &re_[kMostBlocks - 1 - block]; }
  const float* im_back_from(int block) const { return &im_[kMostBlocks - 1 - block]; }

 private:
  std::array<float, kMostBlocks + kLags> re_{};
  std::array<float, kMostBlocks + kLags> im_{};
};

// For each lag d, the sum of conj(series[b - d]) * series[b] over the blocks b from `first` up to `end`.
ComplexRow autocorrelate(const Series& series, int first, int end);

// The cosine transform of the real parts, and the sine transform of the imaginary ones. It takes lags to
// frequencies, and frequencies to lags.
ComplexRow transform(const ComplexRow& row);

// Replaces each value of some whole rows by exp(value - highest). None may be above `highest`.
void exponentiate(std::span<float> values, float highest);

}  // namespace canopy::device
