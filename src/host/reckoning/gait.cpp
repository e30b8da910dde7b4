#include "reckoning/gait.h"

namespace canopy::reckoning {
namespace {

// These pass the steps' 1.5 to 2.5 Hz.
constexpr double kSlowS = 0.3;
constexpr double kFastS = 0.04;
constexpr double kEnergyS = 0.4;
constexpr double kSurgeS = 5;
// Fitted to walks with a phone in the hand: journal/system/dead-reckoning.md.
constexpr double kSpeedAtUnitBounceMS = 0.86;
constexpr double kSpeedExponent = 0.45;
constexpr double kLeastBounceMS2 = 0.45;
constexpr double kLeastStepHz = 1.1;
constexpr double kMostStepHz = 3.6;
// A body surges forward as it rises. That gives a far rougher heading than the device's own, so it counts
// only where the device is plainly not held forward.
constexpr double kLeastTurnedRad = 80 * kRadPerDeg;

}  // namespace

void Gait::add(const Vec3& force, const Vec2& pointing, double step_s) {
  if (!slow_) slow_ = force;
  smooth(*slow_, force, step_s, kSlowS);
  smooth(half_filtered_, Vec3(force - *slow_), step_s, kFastS);
  smooth(bounce_, half_filtered_, step_s, kFastS);
  const double jerk = (half_filtered_.z() - bounce_.z()) / kFastS;
  smooth(energy_, square(bounce_.z()), step_s, kEnergyS);
  smooth(jerk_energy_, square(jerk), step_s, kEnergyS);
  pointing_ = pointing;
  const Vec2 left(-pointing.y(), pointing.x());
  const Vec2 held(pointing.dot(bounce_.head<2>()), left.dot(bounce_.head<2>()));
  smooth(surge_, Vec2(held * jerk), step_s, kSurgeS);
}

Vec2 Gait::velocity_m_s() const {
  const double bounce_m_s2 = std::sqrt(energy_);
  if (bounce_m_s2 < kLeastBounceMS2) return Vec2::Zero();
  const double step_hz = std::sqrt(jerk_energy_) / bounce_m_s2 / (2 * kPi);
  if (step_hz < kLeastStepHz || step_hz > kMostStepHz) return Vec2::Zero();
  const double speed_m_s = kSpeedAtUnitBounceMS * std::pow(bounce_m_s2, kSpeedExponent);
  if (std::abs(std::atan2(surge_.y(), surge_.x())) < kLeastTurnedRad) return speed_m_s * pointing_;
  const Vec2 left(-pointing_.y(), pointing_.x());
  return speed_m_s * (surge_.x() * pointing_ + surge_.y() * left).normalized();
}

}  // namespace canopy::reckoning
