// The velocity of the vehicle that carries the device, which no motion sensor notices. The signal's Doppler
// shifts give it, and the assistance's place stands in while they do not.
#pragma once

#include "steering/assisted_clock.h"

namespace canopy::device {

// A search at rest still finds a slower ride.
inline constexpr double kLeastRideMS = 6;
// No walker's carriers show a higher speed than this.
inline constexpr double kLeastVehicleMS = 3.5;

// The velocity of the assistance's place, if that has lately moved steadily and faster than a walk.
Vec2 steady_ride_m_s(const AssistedClock& assisted);

// Of a device that a search has just found at this velocity.
Vec2 likely_braking_m_s2(const Vec2& found_m_s);

class RideModel {
 public:
  const Vec2& velocity_m_s() const { return velocity_m_s_; }
  const Vec2& acceleration_m_s2() const { return acceleration_m_s2_; }
  // For a new reference.
  void restart(const Vec2& velocity_m_s);
  // For one that a search has just found at `found_m_s` over the ground.
  void restart_at_find(const Vec2& found_m_s, const Vec2& walking_m_s);
  // Moves on by an epoch. `is_proven` if the reference has given a fix.
  void roll(const AssistedClock& assisted, bool is_proven);

  // A solution has shown this error of the velocity. `follows` if the last epoch had one too.
  void correct(const Vec2& error_m_s, bool is_proven, bool follows);
  void coast() { acceleration_m_s2_.setZero(); }

  // The reference holds the signal, so it shows how the assistance stands to the device.
  void anchor(const Reference& reference, const AssistedClock& assisted);
  // The reference has lost the signal. If the assistance shows a change of the ride, this moves the reference
  // as far as the assistance has gone since the anchor.
  void follow_assistance(const AssistedClock& assisted, Reference& reference);

 private:
  Vec2 velocity_m_s_ = Vec2::Zero();
  Vec2 acceleration_m_s2_ = Vec2::Zero();
  // The reference's place less the assistance's, in the last two epochs with signal. The later one may hold
  // the start of a ride. Nothing if the assistance did not follow the device then.
  std::array<std::optional<Vec2>, 2> offsets_m_;
};

}  // namespace canopy::device
