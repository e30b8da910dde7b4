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
  // After that, in a vehicle. The others are the velocities at which peers' windows showed the signal, and
  // those near the own window's are fellow riders'. They count unless the own pilots have given the velocity.
  void join_riders(const Vec2& own_m_s, std::span<const Vec2> others_m_s);
  // What to add, for the next window, to the velocity that the sensors, the ranges and the pool gave for the
  // last one, and to the change that they expect. Zero unless the carriers contradict that velocity.
  Vec2 next_correction_m_s(const Vec2& believed_m_s, const Vec2& believed_m_s2 = Vec2::Zero());
  // For a window at a reference that has yet to give a fix.
  void restart(const Vec2& expected_m_s, const Vec2& expected_m_s2);

 private:
  struct Measurement {
    Vec2 velocity_m_s;
    Mat2 information;
  };

  bool has_pilots_ = false;
  std::optional<Measurement> measured_;  // in the last window, if that showed the carriers
  std::optional<Vec2> last_m_s_;         // in the window before it
  Vec2 acceleration_m_s2_ = Vec2::Zero();
};

}  // namespace canopy::device
