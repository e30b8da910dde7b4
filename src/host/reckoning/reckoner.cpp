#include "reckoning/reckoner.h"

namespace canopy::reckoning {
namespace {

// A span ends with the first reading at or after these, so it stays within what a device takes.
constexpr LocalNs kMotionNs = 95 * kNsPerMs;
constexpr LocalNs kAccelerationNs = hal::AccelerationSample::kLongestSpanNs - kLongestStepNs;
// The least full scale that an accelerometer may have is 2 g.
constexpr double kSaturatedMS2 = 19;

// The top edge points ahead when the device lies flat, and its back does when it stands upright.
Vec2 pointing_of(const Eigen::Quaterniond& to_world) {
  const Vec3 top = to_world * Vec3::UnitY();
  const Vec3 back = to_world * -Vec3::UnitZ();
  return (std::abs(back.z()) * top + std::abs(top.z()) * back).head<2>().normalized();
}

}  // namespace

Derived Reckoner::add(const RawReading& reading) {
  attitude_.add(reading);
  Derived derived;
  if (reading.sensor != RawReading::Sensor::kAccelerometer) return derived;
  const LocalNs at = reading.at;
  const std::optional<double> step_s = pace_.step_s(at, kLongestStepNs);
  if (!step_s) {
    gait_ = {};
    walked_ = felt_ = {at};
    return derived;
  }
  const Vec3 force = attitude_.to_world() * reading.value;
  gait_.add(force, pointing_of(attitude_.to_world()), *step_s);
  walked_.integral += gait_.velocity_m_s() * *step_s;
  if (at - walked_.from >= kMotionNs) {
    const Vec2 mean = std::exchange(walked_, {at}).mean(at);
    // One who stands needs no heading.
    if (mean.isZero(0) || attitude_.knows_heading(at)) derived.motion = {at, mean.x(), mean.y()};
  }

  felt_.integral += force.head<2>() * *step_s;
  if (!attitude_.is_level(at) || reading.value.lpNorm<Eigen::Infinity>() >= kSaturatedMS2) felt_ = {at};
  if (const LocalNs span = at - felt_.from; span >= kAccelerationNs) {
    const Vec2 mean = std::exchange(felt_, {at}).mean(at);
    derived.acceleration = {.at = at, .east_m_s2 = mean.x(), .north_m_s2 = mean.y(), .span = span};
  }
  return derived;
}

}  // namespace canopy::reckoning
