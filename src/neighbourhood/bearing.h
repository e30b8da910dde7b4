// How the layout's frame lies on the ground, and how well that is known.
#pragma once

#include "neighbourhood/planar.h"

namespace canopy::neighbourhood {

// The mean cosine of a von Mises angle, to within 0.03.
double mean_cosine(double variance_rad2);

// The farthest that `lever_m` can be from `estimate_m` when it is turned by up to `angle_rad` either way.
double farthest_m(const Vec2& lever_m, double angle_rad, const Vec2& estimate_m);

// Matrices take a vector of the frame to east and north.
struct Bearing {
  Mat2 best = Mat2::Identity();
  Mat2 mirror = Mat2::Identity();  // the best of the other handedness
  Mat2 mean = Mat2::Zero();        // over all turns, by their probability: it shrinks towards zero in doubt
  double mirror_probability = 0.5;
  bool mirror_ruled_out = false;
  bool rests_on_outposts = false;  // on a few far devices, of which this is one, in a layout with witnesses
  // How far a turn that those few have faked could move this device.
  double false_swing_m = 0;
  // Of the angle of `best`, and of `mirror`.
  double variance_rad2 = 1e4;
  double overbound_rad2 = 1e4;
  double mirror_overbound_rad2 = 1e4;

  // Of the true turn times `vector_m`, about the mean.
  Mat2 covariance_m2(const Vec2& vector_m) const;
};

}  // namespace canopy::neighbourhood
