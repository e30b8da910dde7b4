#include "relative_nav/clocks/clock_filter.h"

namespace canopy::relative_nav {

void ClockFilter::predict(double dt_s, double ramp_m_s2) {
  // What a second adds to each variance: an Allan deviation of 5e-10, flat in time, and a ramp that
  // is drawn anew about once a minute.
  const Vec3 wander(square(0.1), square(0.12), 2 * square(ramp_m_s2) / 60);
  Mat3 step;
  step << 1, dt_s, square(dt_s) / 2, 0, 1, dt_s, 0, 0, 1;
  state_ = step * state_;
  const Mat3 half = (wander * std::abs(dt_s) / 2).asDiagonal();
  covariance_ = step * (covariance_ + half) * step.transpose() + half;
}

void ClockFilter::update(ClockFilter& from, ClockFilter& to, double dt_s, double offset_m,
                         double variance_m2) {
  const Vec3 gradient(1, dt_s, square(dt_s) / 2);
  const Vec3 from_link = from.covariance_ * gradient;
  const Vec3 to_link = to.covariance_ * gradient;
  const double weight = 1 / (variance_m2 + gradient.dot(from_link + to_link));
  const double surprise_m = offset_m - gradient.dot(to.state_ - from.state_);
  from.state_ -= weight * surprise_m * from_link;
  to.state_ += weight * surprise_m * to_link;
  from.covariance_ -= weight * from_link * from_link.transpose();
  to.covariance_ -= weight * to_link * to_link.transpose();
}

}  // namespace canopy::relative_nav
