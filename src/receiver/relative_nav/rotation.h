// How the layout's frame lies on the ground, and how well that is known.
#pragma once

#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {

// The mean cosine of a von Mises angle, to within 0.03.
double mean_cosine(double variance_rad2);

// Matrices take a vector of the frame to east and north.
struct Rotation {
  Mat2 best = Mat2::Identity();
  Mat2 mirror = Mat2::Identity();  // the best of the other handedness
  Mat2 mean = Mat2::Zero();  // over all rotations, by their probability: it shrinks towards zero in doubt
  double mirror_probability = 0.5;
  double variance_rad2 = 1e4;  // of the angle of `best`

  // Of the true rotation times `vector_m`, about the mean.
  Mat2 covariance_m2(const Vec2& vector_m) const;
};

}  // namespace canopy::relative_nav
