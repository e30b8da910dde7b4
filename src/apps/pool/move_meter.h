// How far a receiver's own sensors say that it has left the place where they began.
#pragma once

#include <deque>

#include "relative_nav/measurements/motion_gate.h"

namespace canopy::pool {

class MoveMeter {
 public:
  // It begins at rest, so that a first reading can fail too.
  MoveMeter() { gate_.admits({}); }

  void add(const hal::MotionSample& motion);
  void add(const hal::BarometerSample& height);

  // Beyond what the sensors' noise and drift explain.
  double farthest_m() const { return farthest_m_; }

 private:
  void move(Vec3& away_m, const Vec3& step_m, double span_s);

  Vec3 walked_m_ = Vec3::Zero();
  Vec3 climbed_m_ = Vec3::Zero();
  relative_nav::MotionGate gate_;
  std::deque<hal::BarometerSample> heights_;
  std::optional<hal::BarometerSample> last_height_;  // the median of those
  double farthest_m_ = 0;
};

}  // namespace canopy::pool
