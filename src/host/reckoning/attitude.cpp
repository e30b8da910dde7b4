#include "reckoning/attitude.h"

namespace canopy::reckoning {
namespace {

// Until then the tilt is that of the mean force, whatever that is.
constexpr double kSettlingS = 2;
constexpr double kMeanForceS = 1.5;
constexpr double kTiltS = 4;
// A vehicle's acceleration looks like a tilt. The bounds allow for 26 degrees, and at this rate a vehicle
// would have to gain 280 m/s to put that much in.
constexpr double kMostTiltRate = 0.4 * kRadPerDeg;
// A mean force this near to gravity's size holds at most 3 m/s^2 of level acceleration, even from a sensor
// whose scale is 2% off. Lying this near to the vertical adds 1.4.
constexpr double kPlainGravityShare = 0.025;
constexpr double kLevelRad = 8 * kRadPerDeg;
// A gyroscope that drifts by over a degree a second cannot stay level for this long. One that has may
// therefore carry the tilt for as long again.
constexpr double kProvingS = 10;
constexpr LocalNs kCarriedNs = 10 * kNsPerSecond;
// The least full scale of common gyroscopes is 250 degrees a second.
constexpr double kSaturatedRate = 245 * kRadPerDeg;
// Steel turns the field by about 12 degrees for 4 s of a walk. The gyroscope carries a walker across that,
// and with these two the compass corrects it in about 25 s.
constexpr double kCompassRad2S = square(12 * kRadPerDeg) * 2 * 4;
constexpr double kHeadingWanderRad2PerS = kCompassRad2S / square(25.0);
constexpr double kFirstDriftRate = 0.1 * kRadPerDeg;
// A phone's gyroscope is calibrated, and hardly drifts. One that the compass contradicts for long is not.
constexpr double kDriftWanderRate = 0.003 * kRadPerDeg;  // in a second
constexpr double kContradictedWanderRate = 0.3 * kRadPerDeg;
constexpr double kContradictionRad = 20 * kRadPerDeg;
constexpr double kContradictionS = 15;
constexpr double kMeanFieldS = 25;
constexpr LocalNs kLongestWithoutCompassNs = 2 * kNsPerSecond;
// The Earth's field is 22 to 67. A mean outside these is the device's own magnets.
constexpr double kLeastFieldUt = 15;
constexpr double kMostFieldUt = 80;

Eigen::Quaterniond rotation(const Vec3& rad) {
  return Eigen::Quaterniond(Eigen::AngleAxisd(rad.norm(), rad.isZero(0) ? Vec3::UnitZ() : rad.normalized()));
}

}  // namespace

void Attitude::add(const RawReading& reading) {
  switch (reading.sensor) {
    case RawReading::Sensor::kGyroscope:
      return turn(reading);
    case RawReading::Sensor::kAccelerometer:
      return level(reading);
    case RawReading::Sensor::kMagnetometer:
      return head(reading);
  }
}

bool Attitude::knows_heading(LocalNs at) const {
  return headed_s_ > 0 && fields_.is_within(at, kLongestWithoutCompassNs) && field_ut_ > kLeastFieldUt &&
         field_ut_ < kMostFieldUt;
}

bool Attitude::is_level(LocalNs at) const { return seen_level_ && at - *seen_level_ <= kCarriedNs; }

void Attitude::turn(const RawReading& gyroscope) {
  const std::optional<double> step_s = turns_.step_s(gyroscope.at, kLongestStepNs);
  const Vec3 rate = (std::exchange(last_rate_, gyroscope.value) + gyroscope.value) / 2;
  if (!step_s || gyroscope.value.lpNorm<Eigen::Infinity>() >= kSaturatedRate) {
    unbroken_s_ = step_s ? std::min(unbroken_s_, kSettlingS) : 0;
    seen_level_.reset();
  }
  if (!step_s) return;
  learn_bias(rate, *step_s);
  to_world_ = (to_world_ * rotation((rate - bias_) * *step_s)).normalized();
}

// No hand turns a device slowly and evenly for a whole second. A vehicle does in a curve, so the bias about
// the vertical is left to the compass.
void Attitude::learn_bias(const Vec3& rate, double step_s) {
  constexpr double kEvenRate = 0.6 * kRadPerDeg;
  constexpr double kMostBias = 5 * kRadPerDeg;
  constexpr double kStillS = 1;
  smooth(mean_rate_, rate, step_s, kStillS / 4);
  still_s_ = (rate - mean_rate_).norm() < kEvenRate && rate.norm() < kMostBias ? still_s_ + step_s : 0;
  const Vec3 up = to_world_.inverse() * Vec3::UnitZ();
  if (still_s_ > kStillS) smooth(bias_, Vec3(rate - up * up.dot(rate - bias_)), step_s, kStillS);
}

void Attitude::level(const RawReading& accelerometer) {
  const std::optional<double> step_s = forces_.step_s(accelerometer.at, kLongestStepNs);
  if (!step_s || !turns_.is_within(accelerometer.at, kLongestStepNs) || astray_s_ > kProvingS) {
    unbroken_s_ = astray_s_ = 0;
    seen_level_.reset();
  }
  if (unbroken_s_ == 0) headed_s_ = 0;
  if (!step_s || *step_s == 0) return;
  smooth(mean_force_, Vec3(to_world_ * accelerometer.value), *step_s, std::min(unbroken_s_, kMeanForceS));
  unbroken_s_ += *step_s;
  if (mean_force_.isZero(0)) return;
  const Eigen::AngleAxisd tilt(Eigen::Quaterniond::FromTwoVectors(mean_force_, Vec3::UnitZ()));
  const bool is_settling = unbroken_s_ < kSettlingS;
  correct(tilt.axis() *
          (is_settling ? tilt.angle() : std::min(tilt.angle() / kTiltS, kMostTiltRate) * *step_s));

  const bool is_plain = std::abs(mean_force_.norm() / kGravityMS2 - 1) < kPlainGravityShare;
  if (is_plain) astray_s_ = tilt.angle() > 2 * kLevelRad ? astray_s_ + *step_s : 0;
  if (is_plain && tilt.angle() < kLevelRad && unbroken_s_ > kSettlingS + kProvingS)
    seen_level_ = accelerometer.at;
}

void Attitude::head(const RawReading& magnetometer) {
  const std::optional<double> step_s = fields_.step_s(magnetometer.at, kLongestWithoutCompassNs);
  if (!step_s || *step_s == 0 || unbroken_s_ == 0) return;
  const Vec3 field = to_world_ * magnetometer.value;
  smooth(field_ut_, field.norm(), *step_s, std::min(headed_s_, kMeanFieldS));
  const double east_rad =
      std::remainder(std::atan2(field.x(), field.y()) - magnetometer.declination_deg * kRadPerDeg, 2 * kPi);
  // While the tilt settles, it mixes the field's dip into its heading, so earlier readings are soon
  // forgotten.
  if (headed_s_ == 0) heading_doubt_ = Vec2(square(100.0), square(kFirstDriftRate)).asDiagonal();
  smooth(contradiction_rad_, unbroken_s_ < kSettlingS ? 0 : east_rad, *step_s, kContradictionS);
  const Mat2 step = (Mat2() << 1, *step_s, 0, 1).finished();
  const Vec2 wander(
      unbroken_s_ < kSettlingS ? 4 * kCompassRad2S : kHeadingWanderRad2PerS,
      square(std::abs(contradiction_rad_) > kContradictionRad ? kContradictedWanderRate : kDriftWanderRate));
  heading_doubt_ = step * heading_doubt_ * step.transpose() + Mat2(wander.asDiagonal()) * *step_s;
  const Vec2 gain = heading_doubt_.col(0) / (heading_doubt_(0, 0) + kCompassRad2S / *step_s);
  heading_doubt_ -= Mat2(gain * heading_doubt_.row(0));
  correct(Vec3::UnitZ() * gain[0] * east_rad);
  bias_ -= to_world_.inverse() * Vec3::UnitZ() * gain[1] * east_rad;
  headed_s_ += *step_s;
}

void Attitude::correct(const Vec3& world_rad) {
  const Eigen::Quaterniond turn = rotation(world_rad);
  to_world_ = turn * to_world_;
  mean_force_ = turn * mean_force_;
}

}  // namespace canopy::reckoning
