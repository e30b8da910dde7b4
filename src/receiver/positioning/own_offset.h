// Where the own signal lies from a pool's solution. It sums the own power beside the pool's peaks over all
// satellites and over epochs, so it needs no own peak and no search. Whatever excludes a place does so
// without the satellites that speak most against it, as many as may be wrong.
#pragma once

#include "positioning/sum.h"

namespace canopy::device {

struct OwnOffset {
  // Horizontal distances from the pool's position.
  double least_m = 0;  // by all satellites, so it may only object to the pool
  double likeliest_m = 0;
  double most_m = 0;  // infinite if the slices do not reach far enough to limit it
  // Above the ellipsoid, and infinite likewise.
  double lowest_m = 0;
  double highest_m = 0;
  double level_hz = 0;          // the signal's C/N0 at the likeliest place
  Vec3 place_m = Vec3::Zero();  // that place
  double clock_m = 0;           // which advances all satellites there
};

class OwnPower {
 public:
  OwnPower() = default;
  // Of one epoch, in which the pool's position has this height.
  OwnPower(const Contribution& own, const Sum& pool, const Sky& sky, double height_m);

  // Keeps this share of the sums, and adds a later epoch's.
  void add(const OwnPower& later, double kept);
  // Nothing unless the own signal shows near the pool's position.
  std::optional<OwnOffset> offset() const;
  // Whether a signal of this C/N0 has clearly gone from the places within this distance of the pool's.
  bool lacks(double level_hz, double within_m) const;

  // Each satellite's log-likelihood.
  using Fit = Eigen::Array<double, Eigen::Dynamic, 1, 0, kMaxSatellites>;
  class Fitter;
  // For one fit against another, if the satellites that speak most for the other are wrong.
  double log_odds(const Fit& fit, const Fit& other) const;

  static constexpr double kStepM = 8;
  static constexpr int kReachSteps = 36;
  // One satellite's power at each advance on the pool's solution, weighed by what each hertz of C/N0 adds to
  // it.
  struct Profile {
    gnss::SatelliteId id;
    Vec3 direction = Vec3::Zero();
    Eigen::Array<float, 2 * kReachSteps + 1, 1> sums = decltype(sums)::Zero();
    double per_hz = 0;           // the mean of a sum at the signal's peak
    double variance = 0;         // of a sum without signal
    double skew = 0;             // what coherent integration adds to its third moment
    double variance_per_hz = 0;  // what the signal adds to the variance, beside its peak

    void scale(double weight);
  };
  OwnPower(std::vector<Profile> profiles, int wrong_satellites, double height_m);

 private:
  std::vector<Profile> profiles_;
  int wrong_satellites_ = 0;
  double epochs_ = 0;     // each by its share in the sums
  double height_m_ = 0;   // the pool's mean over those
  double height_m2_ = 0;  // and its variance
};

// Fits the signal of `known` to one epoch's power, at other places and velocities.
class OwnPower::Fitter {
 public:
  Fitter(const OwnPower& power, const OwnOffset& known);
  // The velocity is against the window's reference. A call at the last one's velocity is quicker.
  Fit operator()(const Vec2& place_m, const Vec2& velocity_m_s);

 private:
  void move_at(const Vec2& velocity_m_s);

  std::span<const Profile> profiles_;
  OwnOffset known_;
  Fit by_sum_hz_;
  Fit most_hz_;
  Fit weights_;  // the inverse variances of the levels that are seen
  std::optional<Vec2> velocity_m_s_;
  Fit kept_;  // the shares of their power that the blocks keep at that velocity
};

}  // namespace canopy::device
