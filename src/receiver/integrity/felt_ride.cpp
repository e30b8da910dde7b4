#include "integrity/felt_ride.h"

#include "integrity/protection_level.h"
#include "integrity/ride.h"

namespace canopy::integrity {
namespace {

using Sample = hal::AccelerationSample;

// A tilt of 4 degrees lets 0.68 m/s^2 of gravity into each axis, and the bias and the noise bring that
// deviation to 0.7. The error's length passes 6.3 deviations with a chance of 2.4e-9.
constexpr double kMostErrorMS2 = 6.3 * 0.7;
constexpr double kLeastScale = 1 - 6.3 * 0.01;
// The least full scale that a sensor may have is 2 g. A reading near it may stand for any acceleration.
constexpr double kSaturatedMS2 = 19;
// Readings that end sooner leave a ride more of the window than the ranges do.
constexpr LocalNs kLeastFeltNs = kNsPerSecond / 2;
// An epoch is fused or given up well within this time of its start.
constexpr LocalNs kKeptNs = 3 * kNsPerSecond;

double length_m_s2(const Sample& sample) { return std::hypot(sample.east_m_s2, sample.north_m_s2); }

bool is_usable(const Sample& sample) {
  return length_m_s2(sample) < kSaturatedMS2 && sample.span >= Sample::kShortestSpanNs &&
         sample.span <= Sample::kLongestSpanNs;
}

}  // namespace

double FeltRide::reach_m(const Vec2& velocity_m_s) const {
  constexpr double kWindowS = 1;
  if (until_s == 0) return kUnbounded;
  return change_m_s * kWindowS + most_change_m_s(velocity_m_s) * (kWindowS - until_s);
}

void Accelerometer::add(std::span<const Sample> samples) {
  for (const Sample& sample : samples) {
    // When the oscillator steps back, the earlier readings' times no longer say when they were taken.
    const LocalNs span = std::clamp(sample.span, Sample::kShortestSpanNs, Sample::kLongestSpanNs);
    if (!samples_.empty() && sample.at - span < samples_.back().at - hal::kReadingErrorNs) samples_.clear();
    samples_.push_back(sample);
    while (samples_.front().at < sample.at - kKeptNs) samples_.pop_front();
  }
}

// The lengths are added up, so the heading's error does not matter. A gap of a reading's error is shorter
// than any span, and so hides no lost reading.
FeltRide Accelerometer::felt(LocalNs start, double early_s) const {
  static_assert(2 * hal::kReadingErrorNs < Sample::kShortestSpanNs);
  const LocalNs end = start + kNsPerSecond;
  LocalNs until = start - std::llround(early_s * 1e9);
  double change_m_s = 0;
  double jolt_m = 0;
  for (const Sample& sample : samples_) {
    if (sample.at <= until) continue;
    const double left_s = static_cast<double>(std::max<LocalNs>(end - sample.at + sample.span / 2, 0)) * 1e-9;
    if (length_m_s2(sample) >= kSaturatedMS2) {
      jolt_m += kEnvelope.ride_m_s * left_s;
    } else if (is_usable(sample) && length_m_s2(sample) > kMostErrorMS2) {
      jolt_m += length_m_s2(sample) * static_cast<double>(sample.span) * 1e-9 * left_s;
    }
    if (until >= end || !is_usable(sample) || sample.at - sample.span > until + hal::kReadingErrorNs) break;
    change_m_s +=
        (length_m_s2(sample) + kMostErrorMS2) / kLeastScale * static_cast<double>(sample.span) * 1e-9;
    until = sample.at;
  }
  if (until - start < kLeastFeltNs) return {.jolt_m = jolt_m};
  return {change_m_s, static_cast<double>(std::min(until, end) - start) / kNsPerSecond, jolt_m};
}

}  // namespace canopy::integrity
