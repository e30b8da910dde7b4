#include "integrity/assisted_track.h"

namespace canopy::integrity {
namespace {

// In one second the assistance's error covers less than this share of its whole wander.
constexpr double kWanderPerS = 0.2;
// A walker's way in a second, which the velocity may miss, or the climb to another floor.
constexpr double kWalkMS = 3;

}  // namespace

bool AssistedTrack::could_ride(const Vec3& step_m, double elapsed_s) const {
  return step_m.norm() <= (kEnvelope.ride_m_s + kWalkMS) * elapsed_s + wander_m();
}

void AssistedTrack::add(const Vec3& ecef, double limit_m, double at_s, const Vec2& velocity_m_s) {
  if (at_s_ == at_s) return;
  const Vec3 step_m = ecef - latest_.ecef;
  latest_ = {ecef, limit_m, limit_m};
  if (at_s_) {
    // A step of the oscillator can make any interval. Assistance is renewed about once a second.
    const double elapsed_s = std::max(at_s - *at_s_, 1.0);
    const bool is_ride = could_ride(step_m, elapsed_s);
    if (is_ride) ridden_m_ += step_m;
    velocity_m_s_ = from_east_north(ecef, velocity_m_s);
    const Vec3 surplus_m = step_m - velocity_m_s_ * elapsed_s;
    if (surplus_m.norm() > (kWalkMS + kWanderPerS * wander_m()) * elapsed_s) {
      unexplained_m_ += surplus_m;
      if (is_ride) velocity_m_s_ = step_m / elapsed_s;
    }
  }
  at_s_ = at_s;
}

}  // namespace canopy::integrity
