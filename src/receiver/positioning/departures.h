// A sum over epochs shows where the own signal has been, and peers that are all wrong show no ride. This
// keeps the ways in which the device may have left their pool since, each until the own signal has excluded
// it.
#pragma once

#include "positioning/own_offset.h"

namespace canopy::device {

class Departures {
 public:
  // What one epoch adds. Velocities and places are relative to the pool's.
  struct Epoch {
    const OwnPower& own;
    Vec2 window_m_s = Vec2::Zero();  // at which the own window looked
    Vec2 step_m = Vec2::Zero();      // of the pool's place, beyond what its Doppler shifts explain
    double unseen_m = 0;             // how far a ride within the window before can have gone
  };

  // The device may be anywhere.
  void scatter();
  // `stay` is where earlier epochs put the own signal.
  void add(const Epoch& epoch, const OwnOffset& stay);
  // The last window alone puts the own signal this near to the pool.
  void keep_within(double distance_m);
  // From the pool, at the instant of the last fix.
  double furthest_m() const;

 private:
  struct Way {
    Vec2 place_m;  // at the middle of the last window
    Vec2 velocity_m_s = Vec2::Zero();
    double log_odds = 0;  // against having stayed
  };

  void begin_rides(const Vec2& from_m);
  void stop_rides(const Vec2& hop_from_m, double hop_m);

  std::vector<Way> ways_;
  int epochs_ = 0;
};

}  // namespace canopy::device
