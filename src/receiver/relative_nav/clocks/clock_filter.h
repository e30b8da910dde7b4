// One oscillator's phase, rate and ramp, followed for longer than a window of measurements lasts.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

// In metres of light travel. Each measurement is of a pair, but the filters ignore what that makes their
// errors share: when pairs change all the time, it is little.
class ClockFilter {
 public:
  ClockFilter(const Vec3& state, const Vec3& variances)
      : state_(state), covariance_(variances.asDiagonal()) {}

  // `ramp_m_s2` is the standard deviation of the oscillators' ramps.
  void predict(double dt_s, double ramp_m_s2);
  // `offset_m` is the reading of `to` less that of `from`, `dt_s` after the instant of their states.
  static void update(ClockFilter& from, ClockFilter& to, double dt_s, double offset_m, double variance_m2);
  void shift(const Vec3& by) { state_ += by; }

  const Vec3& state() const { return state_; }
  Vec3 variances() const { return covariance_.diagonal(); }

 private:
  Vec3 state_;
  Mat3 covariance_;
};

}  // namespace canopy::relative_nav
