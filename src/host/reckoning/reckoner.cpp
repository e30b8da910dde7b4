#include "reckoning/reckoner.h"

namespace canopy::reckoning {
namespace {

// A span ends with the first reading at or after these, so it stays within what a device takes.
constexpr LocalNs kMotionNs = 95 * kNsPerMs;
constexpr LocalNs kAccelerationNs = hal::AccelerationSample::kLongestSpanNs - kLongestStepNs;
// The least full scale that an accelerometer may have is 2 g.
constexpr double kSaturatedMS2 = 19;

// A walker goes where the top edge points only if the device is held to be read: with its screen upwards, and
// not on its side. In a pocket, at an ear or in a swinging hand it may point anywhere.
bool is_held_forward(const Eigen::Quaterniond& to_world) {
  constexpr double kLeastScreenUp = 0.25;
  constexpr double kMostRolled = 0.6;
  return (to_world * Vec3::UnitZ()).z() > kLeastScreenUp &&
         std::abs((to_world * Vec3::UnitX()).z()) < kMostRolled;
}

}  // namespace

Derived Reckoner::add(const RawReading& reading) {
  constexpr LocalNs kLongestWaitNs = 300 * kNsPerMs;
  constexpr std::size_t kMostWaiting = 1024;
  using enum RawReading::Sensor;
  const auto newest = [&](RawReading::Sensor sensor) -> LocalNs& {
    return newest_.at(static_cast<std::size_t>(sensor));
  };
  if (reading.at < std::exchange(newest(reading.sensor), reading.at)) waiting_.clear();
  waiting_.insert(std::ranges::upper_bound(waiting_, reading.at, {}, &RawReading::at), reading);
  const LocalNs due =
      std::max(std::min(newest(kAccelerometer), newest(kGyroscope)), reading.at - kLongestWaitNs);
  Derived derived;
  for (; !waiting_.empty() && (waiting_.front().at <= due || waiting_.size() > kMostWaiting);
       waiting_.pop_front())
    take(waiting_.front(), derived);
  return derived;
}

void Reckoner::take(const RawReading& reading, Derived& derived) {
  attitude_.add(reading);
  if (reading.sensor != RawReading::Sensor::kAccelerometer) return;
  const LocalNs at = reading.at;
  const std::optional<double> step_s = pace_.step_s(at, kLongestStepNs);
  if (!step_s) {
    gait_ = {};
    walked_ = felt_ = {at};
    return;
  }
  const Vec3 force = attitude_.to_world() * reading.value;
  gait_.add(force.z(), *step_s);
  const Vec2 pointing = (attitude_.to_world() * Vec3::UnitY()).head<2>().normalized();
  walked_.integral += gait_.speed_m_s() * pointing * *step_s;
  if (at - walked_.from >= kMotionNs) {
    const Vec2 mean = std::exchange(walked_, {at}).mean(at);
    // One who stands needs no heading.
    if (mean.isZero(0) || (attitude_.knows_heading(at) && is_held_forward(attitude_.to_world())))
      derived.motion.push_back({at, mean.x(), mean.y()});
  }

  felt_.integral += force.head<2>() * *step_s;
  if (!attitude_.is_level(at) || reading.value.lpNorm<Eigen::Infinity>() >= kSaturatedMS2) felt_ = {at};
  if (const LocalNs span = at - felt_.from; span >= kAccelerationNs) {
    const Vec2 mean = std::exchange(felt_, {at}).mean(at);
    derived.acceleration.push_back({.at = at, .east_m_s2 = mean.x(), .north_m_s2 = mean.y(), .span = span});
  }
}

}  // namespace canopy::reckoning
