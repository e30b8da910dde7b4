#include "integrity/assisted_track.h"

#include "integrity/stride.h"

namespace canopy::integrity {
namespace {

// In one second the assistance's error covers less than this share of its whole wander.
constexpr double kWanderPerS = 0.2;
// A walker's way in a second, which the velocity may miss, or the climb to another floor.
constexpr double kWalkMS = 3;

}  // namespace

void AssistedTrack::add(const Vec3& ecef, double limit_m, double at_s, const Vec2& velocity_m_s) {
  if (at_s_ == at_s) return;
  const Vec3 step_m = ecef - latest_.ecef;
  latest_ = {ecef, limit_m, limit_m};
  if (at_s_) {
    // A step of the oscillator can make any interval.
    const double elapsed_s = std::max(at_s - *at_s_, 1.0);
    const double jitter_m = (kWalkMS + kWanderPerS * wander_m()) * elapsed_s;
    velocity_m_s_ = from_east_north(ecef, velocity_m_s);
    const bool shows_ride = (step_m - velocity_m_s_ * elapsed_s).norm() > jitter_m &&
                            step_m.norm() <= fastest_ride_m(elapsed_s) + jitter_m;
    if (shows_ride) velocity_m_s_ = step_m / elapsed_s;
  }
  at_s_ = at_s;
}

}  // namespace canopy::integrity
