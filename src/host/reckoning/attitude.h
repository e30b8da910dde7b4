// Which way a device is turned. The gyroscope carries it, and gravity and the compass correct it slowly.
#pragma once

#include <Eigen/Geometry>

#include "reckoning/raw_reading.h"

namespace canopy::reckoning {

// A gyroscope or an accelerometer with longer gaps has missed too much.
inline constexpr LocalNs kLongestStepNs = 80 * kNsPerMs;

class Attitude {
 public:
  void add(const RawReading& reading);

  // From the device's axes to east, north and up.
  const Eigen::Quaterniond& to_world() const { return to_world_; }
  bool knows_heading(LocalNs at) const;
  // Whether so little gravity can leak into the level axes that a bound may rest on them.
  bool is_level(LocalNs at) const;

 private:
  void turn(const RawReading& gyroscope);
  void learn_bias(const Vec3& rate, double step_s);
  void level(const RawReading& accelerometer);
  void head(const RawReading& magnetometer);
  void correct(const Vec3& world_rad);

  Eigen::Quaterniond to_world_ = Eigen::Quaterniond::Identity();
  Pace turns_;
  Pace forces_;
  Pace fields_;
  Vec3 last_rate_ = Vec3::Zero();
  Vec3 bias_ = Vec3::Zero();  // of the gyroscope
  Vec3 mean_rate_ = Vec3::Zero();
  double still_s_ = 0;
  Vec3 mean_force_ = Vec3::Zero();  // in the world's axes
  double unbroken_s_ = 0;           // since either inertial sensor last had a gap or was saturated
  double astray_s_ = 0;             // for which plain gravity has lain far from the vertical
  std::optional<LocalNs> seen_level_;
  double headed_s_ = 0;
  Mat2 heading_doubt_ = Mat2::Zero();  // the covariance of the heading and of its drift
  double contradiction_rad_ = 0;       // the compass's mean difference from the heading
  double field_ut_ = 0;
};

}  // namespace canopy::reckoning
