#include "world/rides.h"

#include <algorithm>

namespace canopy::world {
namespace {

double rise_s(const Event& carry) {
  return carry.accel_m_s2 ? std::abs(carry.speed_m_s) / *carry.accel_m_s2 : 0;
}

}  // namespace

// The angle counts from east, so that the default heading has no rounding.
Vec3 heading_of(const Event& carry) {
  if (carry.vertical) return Vec3::UnitZ();
  const double angle = (kEastDeg - carry.heading_deg.value_or(kEastDeg)) * kRadPerDeg;
  return {std::cos(angle), std::sin(angle), 0};
}

double ramp_s(const Event& carry) { return std::min(rise_s(carry), carry.for_s); }

// The speed is a ramp up from the start, less the same ramp from the end.
Motion carried(const Event& carry, double time_s) {
  const double up_s = ramp_s(carry);
  const double top_m_s = rise_s(carry) > up_s ? carry.speed_m_s * up_s / rise_s(carry) : carry.speed_m_s;
  const auto ramp = [&](double since_s) -> Vec2 {
    if (since_s < 0) return Vec2::Zero();
    if (since_s >= up_s) return {since_s - up_s / 2, 1};
    return {square(since_s) / (2 * up_s), since_s / up_s};
  };
  const Vec2 ride = top_m_s * (ramp(time_s - carry.at_s) - ramp(time_s - carry.end_s()));
  const Vec3 heading = heading_of(carry);
  return {ride[0] * heading, ride[1] * heading};
}

}  // namespace canopy::world
