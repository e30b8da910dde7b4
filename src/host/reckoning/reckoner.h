// Turns raw sensors into the motion and the acceleration that a device takes.
#pragma once

#include <deque>

#include "hal/hardware.h"
#include "reckoning/attitude.h"
#include "reckoning/gait.h"

namespace canopy::reckoning {

struct Derived {
  std::vector<hal::MotionSample> motion;
  std::vector<hal::AccelerationSample> acceleration;
};

class Reckoner {
 public:
  // Each sensor's readings come in order, alone or in batches of up to a quarter of a second, and the
  // inertial ones at 25 Hz or more. A walker's motion needs all three sensors, and a device that is held
  // forward. Acceleration needs no compass, and is given only while the tilt is sure.
  Derived add(const RawReading& reading);

 private:
  // The mean of a value since `from`.
  struct Span {
    LocalNs from = 0;
    Vec2 integral = Vec2::Zero();

    Vec2 mean(LocalNs to) const { return integral * 1e9 / static_cast<double>(to - from); }
  };

  void take(const RawReading& reading, Derived& derived);

  std::deque<RawReading> waiting_;   // in order, for the other inertial sensor to catch up
  std::array<LocalNs, 3> newest_{};  // by sensor
  Attitude attitude_;
  Gait gait_;
  Pace pace_;
  Span walked_;
  Span felt_;
};

}  // namespace canopy::reckoning
