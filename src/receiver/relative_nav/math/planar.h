// Rotations and reflections of the plane.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace canopy::relative_nav {

inline Vec2 perpendicular(const Vec2& v) { return {-v.y(), v.x()}; }

inline double major_variance(const Mat2& covariance) {
  return covariance.trace() / 2 +
         std::sqrt(square((covariance(0, 0) - covariance(1, 1)) / 2) + square(covariance(0, 1)));
}

inline double minor_variance(const Mat2& covariance) {
  return covariance.trace() - major_variance(covariance);
}

struct Procrustes {
  Mat2 matrix;
  double agreement;  // the sum of weight * target . (matrix * source)
};

// The rotation, or the reflection, that best takes sources to targets, given the sum of
// weight * target * source^T.
inline Procrustes best_rotation(const Mat2& moments, bool mirrored) {
  const double hand = mirrored ? -1 : 1;
  const Vec2 sum(moments(0, 0) + hand * moments(1, 1), moments(1, 0) - hand * moments(0, 1));
  const double length = sum.norm();
  const Vec2 first = length > 0 ? Vec2(sum / length) : Vec2(1, 0);
  Mat2 matrix;
  matrix << first, hand * perpendicular(first);
  return {matrix, length};
}

// Two views of one device's position.
struct Match {
  Vec2 source_m;
  Vec2 target_m;
  double variance_m2;  // on each axis
  int slot = 0;
};

// Weighted moments of matches about their means.
class MatchMoments {
 public:
  void add(const Match& match, double weight) {
    weight_ += weight;
    source_m_ += weight * match.source_m;
    target_m_ += weight * match.target_m;
    products_m2_ += weight * match.target_m * match.source_m.transpose();
    squares_m2_ += weight * match.source_m.squaredNorm();
  }
  Mat2 moments() const { return products_m2_ - target_m_ * source_m_.transpose() / weight_; }
  // The inverse variance of the angle.
  double leverage() const { return std::max(0.0, squares_m2_ - source_m_.squaredNorm() / weight_); }
  Vec2 source_middle_m() const { return source_m_ / weight_; }
  Vec2 shift_m(const Mat2& turn) const { return (target_m_ - turn * source_m_) / weight_; }

 private:
  double weight_ = 1e-30;
  Vec2 source_m_ = Vec2::Zero();
  Vec2 target_m_ = Vec2::Zero();
  Mat2 products_m2_ = Mat2::Zero();
  double squares_m2_ = 0;
};

}  // namespace canopy::relative_nav
