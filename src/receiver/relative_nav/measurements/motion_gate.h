// Tells a motion sensor's failed readings from those that a walker or a vehicle could give.
#pragma once

#include <algorithm>
#include <cmath>

#include "hal/hardware.h"
#include "relative_nav/measurements/dead_reckoning.h"

namespace canopy::relative_nav {

class MotionGate {
 public:
  // Only a gain of speed is doubted, so that a false reading which has passed keeps no true one out.
  bool admits(const hal::MotionSample& sample) {
    const double speed_m_s = std::hypot(sample.east_m_s, sample.north_m_s);
    const double reached_m_s = speed_m_s_ + kJoltMS + kHardestMS2 * std::abs(seconds(sample.at - at_));
    // Time does not make a reading true that is stuck.
    if (!(speed_m_s <= std::min(reached_m_s, kFastestMS)) || speed_m_s == refused_m_s_) {
      refused_m_s_ = speed_m_s;
      return false;
    }
    refused_m_s_ = NAN;
    at_ = sample.at;
    speed_m_s_ = speed_m_s;
    return true;
  }

 private:
  static constexpr double kFastestMS = 120;  // the envelope's fastest ride, and the sensor's error of scale
  static constexpr double kJoltMS = 8;       // a step counter takes up a sprint at once
  static constexpr double kHardestMS2 = 20;

  double refused_m_s_ = NAN;  // the last reading, if it failed
  LocalNs at_ = 0;
  double speed_m_s_ = kFastestMS;
};

}  // namespace canopy::relative_nav
