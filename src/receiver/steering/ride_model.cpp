#include "steering/ride_model.h"

namespace canopy::device {
namespace {

// A slower ride is within the Doppler of a walker's echoes. The faster is past the envelope's 100 m/s.
constexpr double kLeastCarriedMS = 1.2;
constexpr double kMostCarriedMS = 130;
// Pilots need the velocity to within 1 m/s, so a train's acceleration is followed.
constexpr double kAccelerationGain = 0.5;
constexpr double kMostAccelerationMS2 = 3;
// A grid reads Doppler shifts within 50 Hz, so a larger error of the velocity comes from shifts that have
// wrapped.
constexpr double kMostReadableMS = 8;
// The assistance's wander and the errors of the motion sensors stay below this.
constexpr double kAssistedErrorMS = 3;

// The assistance's error may drift steadily, by this share of its limit in a second.
constexpr double kWanderSharePerS = 0.02;

// That the assistance can tell from its own wander.
double least_ride_m_s(const AssistedClock& assisted) {
  return std::max(kLeastRideMS, kWanderSharePerS * assisted.assistance().position_limit_m);
}

// The reference's place less the assistance's, both at the reference's instant.
Vec2 offset_m(const Reference& reference, const AssistedClock& assisted, const Vec2& ride_m_s) {
  const Vec2 velocity_m_s = assisted.reference().velocity_m_s + ride_m_s;
  return assisted.reference().offset_to(reference).head<2>() +
         velocity_m_s * reference.since_middle_s(assisted.assistance().at);
}

}  // namespace

Vec2 steady_ride_m_s(const AssistedClock& assisted) {
  const auto [latest_m_s, before_m_s] = assisted.rides_m_s();
  const Vec2 ride_m_s = (latest_m_s + before_m_s) / 2;
  const bool is_steady = (latest_m_s - before_m_s).norm() < kLeastRideMS;
  return is_steady && ride_m_s.norm() > kLeastRideMS && ride_m_s.norm() < kMostCarriedMS ? ride_m_s
                                                                                         : Vec2::Zero();
}

void RideModel::restart(const Vec2& velocity_m_s) {
  *this = {};
  velocity_m_s_ = velocity_m_s;
}

// A vehicle that comes slowly into a signal is most likely pulling into a station. The next window shows
// whether it brakes, but pilots that were a second behind in that one would give no time.
Vec2 likely_braking_m_s2(const Vec2& found_m_s) {
  constexpr double kMostPullingInMS = 17;
  constexpr double kUsualBrakingMS2 = 0.9;
  const bool is_pulling_in = found_m_s.norm() > kLeastVehicleMS && found_m_s.norm() < kMostPullingInMS;
  return is_pulling_in ? Vec2(-kUsualBrakingMS2 * found_m_s.normalized()) : Vec2::Zero();
}

void RideModel::restart_at_find(const Vec2& found_m_s, const Vec2& walking_m_s) {
  restart(found_m_s - walking_m_s);
  acceleration_m_s2_ = likely_braking_m_s2(found_m_s);
}

void RideModel::roll(const AssistedClock& assisted, bool is_proven) {
  velocity_m_s_ += acceleration_m_s2_;
  // A few satellites can line up at a wrong velocity, so the assistance's ride prevails until there is a fix.
  const Vec2 ride_m_s = steady_ride_m_s(assisted);
  if (!is_proven && !ride_m_s.isZero() && (ride_m_s - velocity_m_s_).norm() > least_ride_m_s(assisted))
    velocity_m_s_ = ride_m_s;
}

void RideModel::correct(const Vec2& error_m_s, bool is_proven, bool follows) {
  if (!is_proven && error_m_s.norm() > kMostReadableMS) return;
  velocity_m_s_ += error_m_s;
  if (is_proven && follows && error_m_s.norm() < 2 * kMostAccelerationMS2)
    acceleration_m_s2_ += kAccelerationGain * error_m_s;
  if (acceleration_m_s2_.norm() > kMostAccelerationMS2)
    acceleration_m_s2_ *= kMostAccelerationMS2 / acceleration_m_s2_.norm();
  if (velocity_m_s_.norm() < kLeastCarriedMS || velocity_m_s_.norm() > kMostCarriedMS) {
    velocity_m_s_.setZero();
    acceleration_m_s2_.setZero();
  }
}

void RideModel::anchor(const Reference& reference, const AssistedClock& assisted) {
  const bool follows = (assisted.rides_m_s()[0] - velocity_m_s_).norm() < kLeastRideMS;
  offsets_m_ = {follows ? std::optional(offset_m(reference, assisted, velocity_m_s_)) : std::nullopt,
                offsets_m_[0]};
}

void RideModel::follow_assistance(const AssistedClock& assisted, Reference& reference) {
  const Vec2 ride_m_s = assisted.rides_m_s()[0];
  // No vehicle is that fast, so the assistance has stepped.
  if (ride_m_s.norm() > kMostCarriedMS) offsets_m_ = {};
  const std::optional<Vec2>& anchor_m = offsets_m_[1] ? offsets_m_[1] : offsets_m_[0];
  if (!anchor_m || (ride_m_s - velocity_m_s_).norm() < kAssistedErrorMS) return;
  velocity_m_s_ = ride_m_s.norm() < kAssistedErrorMS ? Vec2::Zero() : ride_m_s;
  acceleration_m_s2_.setZero();
  const Vec2 step_m = *anchor_m - offset_m(reference, assisted, velocity_m_s_);
  reference = reference.moved({step_m.x(), step_m.y(), 0});
}

}  // namespace canopy::device
