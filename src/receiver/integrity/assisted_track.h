// The device's way as its assistance shows it. No repeater moves the assistance, and it follows a ride that
// no sensor feels. Its error wanders only a little, but it also steps when wrong assistance begins or ends.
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
  // How far its error can wander, over any time.
  double wander_m() const { return kEnvelope.assistance_wander_share * latest_.level_m; }
  // The sum of all its steps that a vehicle could have made, up to `at_s`.
  Vec3 ridden_m(double at_s) const { return ridden_m_ + at(at_s) - latest_.ecef; }
  // The sum of all its steps that the velocity does not explain. Each is a ride or a fault of the assistance.
  const Vec3& unexplained_m() const { return unexplained_m_; }
  // East and north, in its last step.
  Vec2 velocity_m_s() const { return to_enu(latest_.ecef, velocity_m_s_).head<2>(); }
  // Where the assistance would be at `at_s`, if it went on as in its last step.
  Vec3 at(double at_s) const { return latest_.ecef + (at_s - at_s_.value_or(at_s)) * velocity_m_s_; }

  // Whether a vehicle could make this step of the assistance.
  bool could_ride(const Vec3& step_m, double elapsed_s) const;

 private:
  Place latest_;
  std::optional<double> at_s_;
  Vec3 velocity_m_s_ = Vec3::Zero();
  Vec3 ridden_m_ = Vec3::Zero();
  Vec3 unexplained_m_ = Vec3::Zero();
};

}  // namespace canopy::integrity
