// The assistance's place at any instant. It is renewed about once a second, at other times than the epochs.
#pragma once

#include <optional>

#include "integrity/place.h"

namespace canopy::integrity {

class AssistedTrack {
 public:
  // `at_s` dates the assistance on any one clock. `velocity_m_s` is what the sensors and the last solutions
  // give.
  void add(const Vec3& ecef, double limit_m, double at_s, const Vec2& velocity_m_s);

  // The latest assistance, with the limit that it claims.
  const Place& latest() const { return latest_; }
  // How far its error can wander, over any time, if it follows the device.
  double wander_m() const { return kEnvelope.assistance_wander_share * latest_.level_m; }
  // East and north, in its last step.
  Vec2 velocity_m_s() const { return to_enu(latest_.ecef, velocity_m_s_).head<2>(); }
  // Where the assistance would be at `at_s`, if it went on as in its last step.
  Vec3 at(double at_s) const { return latest_.ecef + (at_s - at_s_.value_or(at_s)) * velocity_m_s_; }

 private:
  Place latest_;
  std::optional<double> at_s_;
  Vec3 velocity_m_s_ = Vec3::Zero();
};

}  // namespace canopy::integrity
