// What a surveyed receiver's statement leaves open of the ionosphere over a device, in one epoch.
#pragma once

#include "integrity/range.h"

namespace canopy::integrity {

// The error of the device's model is `plane`, as gnss::plane_gradient() has it, give or take a bias of at
// most `bias`, a Gaussian of `sigma`, and a bend.
struct MeasuredIonosphere {
  Vec3 plane = Vec3::Zero();
  Vec3 sigma = Vec3::Ones();
  Vec3 bias = Vec3::Zero();
  double bend_m_deg = 0;
  bool is_clear =
      false;  // it stands in for the model's errors and the storm's hypothesis, and not beside them

  Vec3 bias_sigmas() const { return bias.cwiseQuotient(sigma); }
  // So much later, and so far from where it was measured.
  MeasuredIonosphere after(double age_s, double distance_m) const;
  // How much it leaves open, as a share of what the storm's hypothesis does.
  double vagueness() const;
  // The most by which the difference of two signals' delays can be off the plane's, at the risk of a fix.
  double most_error_m(const Vec3& direction, const Vec3& other) const;
  // The ranges without the plane's delay, and with its errors in place of the model's.
  std::vector<Pseudorange> correct(std::span<const Pseudorange> ranges) const;
};

// No delay is negative, so a steep storm bends where it meets the calm part of the sky. It then lies off its
// plane by this share of its slope, for each degree to a pierce point.
inline constexpr double kBendShare = 0.2;

// Adds the error of such a bend to the ranges. Small residuals scale their variances down, to `least_share`
// at least, and must leave this error whole.
void add_bend(std::span<Pseudorange> ranges, double bend_m_deg, double least_share);

}  // namespace canopy::integrity
