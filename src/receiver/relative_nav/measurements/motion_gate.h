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

  // As `admits`, but a leap of speed, as at a start or after a gap, waits for a reading that differs from it.
  // Until then the sensor may be stuck, and a true speed passes for that of a ride.
  bool trusts(const hal::MotionSample& sample) {
    if (!admits(sample)) return false;
    if (speed_m_s_ != admitted_m_s_) has_leapt_ = speed_m_s_ > admitted_m_s_ + kLeapMS;
    admitted_m_s_ = speed_m_s_;
    return !has_leapt_;
  }

 private:
  static constexpr double kFastestMS = 120;  // the envelope's fastest ride, and the sensor's error of scale
  static constexpr double kJoltMS = 8;       // a step counter takes up a sprint at once
  static constexpr double kHardestMS2 = 20;
  static constexpr double kLeapMS = kJoltMS + kHardestMS2 / 10;  // from one reading to the next, at 10 Hz

  double refused_m_s_ = NAN;  // the last reading, if it failed
  LocalNs at_ = 0;
  double speed_m_s_ = kFastestMS;
  double admitted_m_s_ = 0;
  bool has_leapt_ = false;
};

}  // namespace canopy::relative_nav
