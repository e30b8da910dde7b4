#include "reckoning/gait.h"

namespace canopy::reckoning {
namespace {

// These pass the steps' 1.5 to 2.5 Hz.
constexpr double kSlowS = 0.3;
constexpr double kFastS = 0.04;
constexpr double kEnergyS = 0.4;
// Fitted to walks with a phone in the hand: journal/system/dead-reckoning.md.
constexpr double kSpeedAtUnitBounceMS = 0.89;
constexpr double kSpeedExponent = 0.45;
constexpr double kLeastBounceMS2 = 0.45;
constexpr double kLeastStepHz = 1.1;
constexpr double kMostStepHz = 3.6;

}  // namespace

void Gait::add(double up_m_s2, double step_s) {
  if (!slow_) slow_ = up_m_s2;
  smooth(*slow_, up_m_s2, step_s, kSlowS);
  smooth(half_filtered_, up_m_s2 - *slow_, step_s, kFastS);
  smooth(bounce_, half_filtered_, step_s, kFastS);
  smooth(energy_, square(bounce_), step_s, kEnergyS);
  smooth(jerk_energy_, square((half_filtered_ - bounce_) / kFastS), step_s, kEnergyS);
}

double Gait::speed_m_s() const {
  const double bounce_m_s2 = std::sqrt(energy_);
  if (bounce_m_s2 < kLeastBounceMS2) return 0;
  const double step_hz = std::sqrt(jerk_energy_) / bounce_m_s2 / (2 * kPi);
  if (step_hz < kLeastStepHz || step_hz > kMostStepHz) return 0;
  return kSpeedAtUnitBounceMS * std::pow(bounce_m_s2, kSpeedExponent);
}

}  // namespace canopy::reckoning
