#include "relative_nav/rotation.h"

namespace canopy::relative_nav {
namespace {

// The covariance of the vector when it is turned by a von Mises angle.
Mat2 turned_m2(const Vec2& vector_m, double variance_rad2) {
  const double cosine = mean_cosine(variance_rad2);
  const double across = cosine * variance_rad2;
  const double along = std::max(0.0, 1 - across - square(cosine));
  const Vec2 across_m = perpendicular(vector_m);
  return along * vector_m * vector_m.transpose() + across * across_m * across_m.transpose();
}

}  // namespace

double mean_cosine(double variance_rad2) {
  return 1 / (variance_rad2 / 2 + std::sqrt(square(1.5 * variance_rad2) + 1));
}

Mat2 Rotation::covariance_m2(const Vec2& vector_m) const {
  const Vec2 apart_m = mean_cosine(variance_rad2) * (best - mirror) * vector_m;
  return (1 - mirror_probability) * turned_m2(best * vector_m, variance_rad2) +
         mirror_probability * turned_m2(mirror * vector_m, variance_rad2) +
         mirror_probability * (1 - mirror_probability) * apart_m * apart_m.transpose();
}

}  // namespace canopy::relative_nav
