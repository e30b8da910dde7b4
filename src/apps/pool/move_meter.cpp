#include "pool/move_meter.h"

#include <utility>

#include "base/statistics.h"

namespace canopy::pool {
namespace {

constexpr double kMotionSpanS = 0.1;
constexpr double kNoiseM = 3;
// Of dead reckoning at rest. The weather moves a barometer by under half of it.
constexpr double kDriftMS = 0.02;
// A door, a passing train or a bad read moves the pressure for under half of this.
constexpr LocalNs kLastingNs = 6 * kNsPerSecond;
constexpr std::size_t kLeastReadings = 5;

}  // namespace

void MoveMeter::add(const hal::MotionSample& motion) {
  if (!gate_.admits(motion)) return;
  move(walked_m_, Vec3(motion.east_m_s, motion.north_m_s, 0) * kMotionSpanS, kMotionSpanS);
}

void MoveMeter::add(const hal::BarometerSample& reading) {
  heights_.push_back(reading);
  if (heights_.size() < kLeastReadings || reading.at - heights_.front().at < kLastingNs) return;
  std::vector<double> heights_m(heights_.size());
  std::ranges::transform(heights_, heights_m.begin(), &hal::BarometerSample::height_m);
  heights_.pop_front();
  const hal::BarometerSample height{reading.at, median(heights_m)};
  if (const auto last = std::exchange(last_height_, height)) {
    move(climbed_m_, {0, 0, height.height_m - last->height_m},
         std::abs(static_cast<double>(height.at - last->at)) * 1e-9);
  }
}

void MoveMeter::move(Vec3& away_m, const Vec3& step_m, double span_s) {
  away_m += step_m;
  away_m = away_m.normalized() * std::max(away_m.norm() - kDriftMS * span_s, 0.0);
  farthest_m_ = std::max(farthest_m_, away_m.norm() - kNoiseM);
}

}  // namespace canopy::pool
