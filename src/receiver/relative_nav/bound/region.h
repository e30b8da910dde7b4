// Where the true lever can lie about the one that a fix uses, direction by direction.
//
// The region is no ellipse. A range is never much too short and a bias is never negative, so each of those
// faults opens one side only.
#pragma once

#include "relative_nav/bound/worst_turn.h"

namespace canopy::relative_nav {

class Region {
 public:
  static constexpr int kDirections = 24;
  using ByDirection = Eigen::Array<double, kDirections, 1>;

  // In the frame. In each direction it has the larger variance of the two.
  Region(const Vec2& centre_m, const Mat2& covariance_m2, const Mat2& least_m2);

  // `response` is that of the solution at the region's centre.
  void shorten_light_tails(const Adjustment& adjustment, std::span<const Vec2> gains,
                           const Adjustment::Response& response);
  // That solution has given this device's ranges a bias with this estimate and variance. `covariance_m2` is
  // that of the bias with the lever.
  void exclude_negative_bias(double bias_m, double variance_m2, const Vec2& covariance_m2,
                             const Adjustment::Response& response);
  void widen(double variance_m2) { variances_m2_ += variance_m2; }

  // One term that covers each of the regions in every direction, beside any of the swings.
  static Term cover(std::span<const Region* const> regions, std::span<const Swing> swings);

 private:
  ByDirection along(const Vec2& way) const { return way.x() * cosines_ + way.y() * sines_; }
  ByDirection variances_of(const Mat2& covariance_m2) const;

  ByDirection cosines_;
  ByDirection sines_;
  ByDirection offsets_m_;
  ByDirection variances_m2_;
};

}  // namespace canopy::relative_nav
