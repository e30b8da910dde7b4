// Follows this device's velocity by its own carriers, while a vehicle carries it and not its whole pool.
//
// No motion sensor notices a vehicle. The pool's Doppler shows one that carries all devices, and the ranges
// show one that carries some, but only after several seconds. Pilots are lost at an error of 2 m/s, which a
// train reaches in two. After an abrupt start or stop, the quarters of the blocks still show the carriers.
// This only says where to look: no fix or bound takes its velocity from here.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

class OwnVelocity {
 public:
  // Once an epoch. `grid` has the levels of the tracks, and `sky` is that of its reference.
  void observe(const Grid& grid, std::span<const BlockSeries> tracks, const Sky& sky);
  // What to add, for the next window, to the velocity that the sensors, the ranges and the pool gave for the
  // last one. Zero unless the carriers clearly contradict that velocity.
  Vec2 next_correction_m_s(const Vec2& believed_m_s);

 private:
  struct Measurement {
    Vec2 velocity_m_s;
    Mat2 information;
  };

  std::optional<Measurement> measured_;  // in the last window, if that showed the carriers
  std::optional<Vec2> last_m_s_;         // in the window before it
  Vec2 acceleration_m_s2_ = Vec2::Zero();
};

}  // namespace canopy::device
