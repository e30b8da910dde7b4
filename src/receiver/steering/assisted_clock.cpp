#include "steering/assisted_clock.h"

#include <algorithm>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// A change in the assistance by this share of its limit is more than wander. So is a faster change of its
// time than this, unless it is small enough to be jitter.
constexpr double kStepShare = 0.15;
constexpr double kWanderSharePerS = 0.04;
constexpr double kJitterS = 0.01;
constexpr double kLeastTimeStepS = 2e-3;
// After a longer step back, peers' old clocks are forgotten anyway.
constexpr double kMostStepBackS = 2;
// The assistance's frequency gives the ramp while the signal does not.
constexpr double kRampGain = 0.5;

double most_wander_s(double limit_s, double elapsed_s) {
  const double wander_s = std::max(kWanderSharePerS * limit_s * std::max(elapsed_s, 1.0), kJitterS);
  return std::max(std::min(wander_s, kStepShare * limit_s), kLeastTimeStepS);
}

// The wander of a vaguer frequency would take the carrier out of the 50 Hz that a block covers.
bool shows_drift(const hal::Assistance& assistance) {
  return kStepShare * assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz < 1 / gnss::kBitS;
}

}  // namespace

double seconds_ahead(const hal::Assistance& assistance, const Reference& reference) {
  return (assistance.time - reference.middle_time()) - reference.since_middle_s(assistance.at);
}

std::optional<Renewal> AssistedClock::renew(const hal::Assistance& assistance) {
  const double clock_rate = assistance.frequency_ppm * 1e-6;
  Reference there = reference_;
  there.ecef = gnss::to_ecef(assistance.position);
  std::optional<Renewal> renewal;
  if (is_valid(reference_)) {
    renewal = follow_oscillator(assistance);
    velocities_m_s_ = {reference_.offset_to(there).head<2>() / std::max(renewal->elapsed_s, 0.5),
                       velocities_m_s_[0]};
    if (assistance.position_jumps) velocities_m_s_[0].setZero();
  } else {
    reference_.epoch = assistance.time.seconds;
    reference_.middle =
        assistance.at + std::llround((kMiddleS - assistance.time.fraction) * (1 + clock_rate) * 1e9);
  }
  reference_.clock_rate = clock_rate;
  reference_.ecef = there.ecef;
  assistance_ = assistance;
  return renewal;
}

Renewal AssistedClock::follow_oscillator(const hal::Assistance& assistance) {
  Renewal renewal;
  renewal.elapsed_s = static_cast<double>(assistance.at - assistance_.at) * 1e-9;
  reference_ =
      reference_.for_epoch(reference_.epoch + std::llround(reference_.since_middle_s(assistance.at)));
  const double least_step_s = most_wander_s(assistance.time_limit_s, renewal.elapsed_s);
  const double ahead_s = seconds_ahead(assistance, reference_);
  const double step_s = ahead_s - seconds_ahead(assistance_, reference_);
  if (std::abs(ahead_s) > least_step_s) {
    const double whole_s = std::round(ahead_s);
    renewal.jump_s = std::round(ahead_s * 1e3) * 1e-3;
    reference_.epoch += static_cast<Epoch>(whole_s);
    reference_.advance_clock(renewal.jump_s - whole_s);
  }
  if (std::abs(step_s) > least_step_s) {
    renewal.step_s = step_s;
    stepped_at_ = assistance.at + std::llround(std::clamp(step_s, 0.0, kMostStepBackS) * 1e9);
    renewal.after_step = std::max(stepped_at_, assistance_.at + kNsPerSecond);
  }

  renewal.rate_change = (assistance.frequency_ppm - assistance_.frequency_ppm) * 1e-6;
  const double surprise = renewal.rate_change - reference_.clock_ramp * renewal.elapsed_s;
  renewal.has_rate_stepped = std::abs(surprise) * 1e6 > kStepShare * assistance.frequency_limit_ppm;
  if (!shows_drift(assistance)) {
    if (!renewal.has_rate_stepped) renewal.rate_change = 0;
    reference_.clock_ramp = 0;
    return renewal;
  }
  // The first few changes cannot be told from a ramp.
  if (renewal.elapsed_s > 0.5 && std::abs(renewal.rate_change) < kMostClockRamp * renewal.elapsed_s)
    reference_.clock_ramp += kRampGain * surprise / renewal.elapsed_s;
  return renewal;
}

double AssistedClock::hidden_step_s() const { return most_wander_s(assistance_.time_limit_s, 1); }

std::array<Vec2, 2> AssistedClock::rides_m_s() const {
  return {velocities_m_s_[0] - reference_.velocity_m_s, velocities_m_s_[1] - reference_.velocity_m_s};
}

}  // namespace canopy::device
