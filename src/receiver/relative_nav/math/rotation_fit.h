// Finds the rotation between two views of the same devices, of which some may be wrong by any amount.
#pragma once

#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {

// Matches that share one unknown translation.
using MatchGroup = std::vector<Match>;

struct RotationFit {
  Mat2 matrix = Mat2::Identity();
  double concentration = 0;     // of the angle's von Mises distribution: nearly its inverse variance
  std::vector<Vec2> shifts_m;   // of each group: a target is matrix * source + shift
  std::vector<double> losses;   // of each match, group after group
  std::vector<double> weights;  // of each, over what its variance alone would give
  double loss = 0;
  double misfit = 0;  // the variance of the residuals over the stated one
};

// Starts from `guess` if that has the handedness asked for, and from least squares, and keeps the better.
RotationFit fit_rotation(std::span<const MatchGroup> groups, bool mirrored, const Mat2& guess);

// The better of the two handednesses.
RotationFit fit_either_hand(std::span<const MatchGroup> groups);

// The negative log-likelihood of a residual with this sum of squared standard deviations.
double match_loss(double chi2);
// Its weight in a least-squares step, over the one that its variance alone would give.
double match_weight(double chi2);

// The median on each axis of target - turn * source.
Vec2 median_shift_m(const MatchGroup& group, const Mat2& turn);

}  // namespace canopy::relative_nav
