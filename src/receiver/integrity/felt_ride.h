// What an accelerometer shows of a ride. It feels a change of velocity and never a velocity, so it excludes a
// ride that starts or stops in the window, and leaves a steady one to the satellites and the ranges.
#pragma once

#include <deque>
#include <span>

#include "hal/hardware.h"

namespace canopy::integrity {

// From the window's start until `until_s`, no two velocities of the device differ by more than `change_m_s`.
// The default says nothing.
struct FeltRide {
  double change_m_s = 0;
  double until_s = 0;
  // About how far an abrupt start or stop has taken the device, if the sensor shows one. No bound rests on
  // it.
  double jolt_m = 0;

  // How far the device can be, at the window's end, from where any steady velocity that it had in the window
  // would take it. It is believed to have `velocity_m_s`.
  double reach_m(const Vec2& velocity_m_s) const;
};

class Accelerometer {
 public:
  void add(std::span<const hal::AccelerationSample> samples);

  // For the window of one second from `start`. A reading may be dated up to `early_s` before its time on the
  // window's clock, as it is where the front end's samples are dated by their arrival.
  FeltRide felt(LocalNs start, double early_s) const;

 private:
  std::deque<hal::AccelerationSample> samples_;  // in order
};

}  // namespace canopy::integrity
