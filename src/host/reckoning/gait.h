// A walker's speed, from how hard the steps bounce the device.
#pragma once

#include "reckoning/raw_reading.h"

namespace canopy::reckoning {

class Gait {
 public:
  // `up_m_s2` is the vertical force, with gravity.
  void add(double up_m_s2, double step_s);

  // Zero for one who stands, or is shaken otherwise than by steps.
  double speed_m_s() const;

 private:
  std::optional<double> slow_;  // the force below the steps' frequencies
  double half_filtered_ = 0;
  double bounce_ = 0;
  double energy_ = 0;       // the mean square of the bounce
  double jerk_energy_ = 0;  // and of its rate
};

}  // namespace canopy::reckoning
