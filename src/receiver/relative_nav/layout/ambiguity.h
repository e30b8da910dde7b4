// Other minima of the loss, as terms of an error bound.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace canopy::relative_nav {

// A Gaussian lies this far out with the risk that the geometry is allowed, 2e-8.
inline constexpr double kSigmas = 5.6;
// A minimum whose loss is higher by this is less likely than that risk.
inline constexpr double kDecisiveLoss = kSigmas * kSigmas / 2;
// The variance that covers the tail of a sum of ranges, over the variance that fits them. An exponential
// excess needs less than this from about ten pairs on, and the pairs that weigh most are left out.
inline constexpr double kRangeOverbound = 2;
// The variance that covers the tail of a sky position, over the one that it states. A standing device's
// echoes give its satellites' errors exponential tails, and a position is the sum of ten to thirty.
inline constexpr double kSkyOverbound = 1.4;

// The factor on a variance that has been measured with so many degrees of freedom, under which kSigmas keeps
// its risk.
inline double student_factor(double freedom) {
  return freedom * std::expm1(square(kSigmas) / freedom) / square(kSigmas);
}

// A minimum at a distance d, less likely by exp(-loss), needs only sqrt(kSigmas^2 - 2 loss) deviations of the
// other errors beside it. By Cauchy's inequality, a variance of d^2 / (2 loss) then covers it. For a small
// loss the distance itself is the smaller term.
struct Ambiguity {
  double distance_m = 0;
  double variance_m2 = 0;

  void include(double apart_m, double loss) {
    // The variance then costs twice the distance if it stands alone, and about the same in a fix's bound.
    constexpr double kLeastLoss = kDecisiveLoss / 4;
    if (loss >= kDecisiveLoss) return;
    if (loss >= kLeastLoss) {
      variance_m2 = std::max(variance_m2, square(apart_m) / (2 * loss));
    } else {
      distance_m = std::max(distance_m, apart_m);
    }
  }
  // At most one of the two is the truth.
  void include(const Ambiguity& other) {
    distance_m = std::max(distance_m, other.distance_m);
    variance_m2 = std::max(variance_m2, other.variance_m2);
  }
  // Both can be.
  void add(const Ambiguity& other, double weight) {
    distance_m += weight * other.distance_m;
    variance_m2 += square(weight) * other.variance_m2;
  }
};

}  // namespace canopy::relative_nav
