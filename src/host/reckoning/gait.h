// A walker's velocity, from how hard the steps bounce the device and where it points.
#pragma once

#include "reckoning/raw_reading.h"

namespace canopy::reckoning {

class Gait {
 public:
  // `force` is in the world's axes. `pointing` is the level direction in which the device is held forward.
  void add(const Vec3& force, const Vec2& pointing, double step_s);

  // East and north. Zero for one who stands, or is shaken otherwise than by steps.
  Vec2 velocity_m_s() const;

 private:
  std::optional<Vec3> slow_;  // the force below the steps' frequencies
  Vec3 half_filtered_ = Vec3::Zero();
  Vec3 bounce_ = Vec3::Zero();
  double energy_ = 0;       // the mean square of the vertical bounce
  double jerk_energy_ = 0;  // and of its rate
  Vec2 pointing_ = Vec2::Zero();
  Vec2 surge_ = Vec2::Zero();  // the level bounce that goes with that rate: ahead, and to the left
};

}  // namespace canopy::reckoning
