// The variance of a joint image's peak, from its slices' noise and scatter and from the shape of the image.
#pragma once

#include "fusion/joint.h"

namespace canopy::device {

// The variance of a joint image's slope at its peak, in its parts.
struct SlopeVariance {
  double noise = 0;
  double scatter_gain = 0;
  double alignment = 0;
};

// The variance that a step of the oscillators adds to every peak, if the images together show one.
double common_second_peak_m2(std::span<const JointImage> images);

// Sets the variances of a readable image. `twins_m2` is from common_second_peak_m2().
void set_variances(JointImage& image, const SlopeVariance& slope, const Variance& scatter_m2,
                   double twins_m2);

}  // namespace canopy::device
