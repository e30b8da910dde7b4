// Where the own signal lies from a pool's solution. It sums the own power beside the pool's peaks over all
// satellites and over epochs, so it needs no own peak and no search.
#pragma once

#include "positioning/sum.h"

namespace canopy::device {

// Horizontal distances from the pool's position.
struct OwnOffset {
  double least_m = 0;
  double likeliest_m = 0;
  double most_m = 0;            // infinite if the slices do not reach far enough to limit it
  double level_hz = 0;          // the signal's C/N0 there
  Vec2 place_m = Vec2::Zero();  // the likeliest
  double clock_m = 0;           // which advances all satellites there
};

class OwnPower {
 public:
  OwnPower() = default;
  // Of one epoch.
  OwnPower(const Contribution& own, const Sum& pool, const Sky& sky);

  // Keeps this share of the sums, and adds a later epoch's.
  void add(const OwnPower& later, double kept);
  // Nothing unless the own signal shows near the pool's position.
  std::optional<OwnOffset> offset() const;
  // Whether a signal of this C/N0 has clearly gone from the places within this distance of the pool's.
  bool lacks(double level_hz, double within_m) const;

  // Of one epoch: the log-likelihood that the signal of `known` is at this place, and moves so against the
  // window's reference.
  double fit(const OwnOffset& known, const Vec2& place_m, const Vec2& velocity_m_s) const;

  static constexpr double kStepM = 8;
  static constexpr int kReachSteps = 36;
  // One satellite's power at each advance on the pool's peak, weighed by what each hertz of C/N0 adds to it.
  struct Profile {
    gnss::SatelliteId id;
    Vec2 direction = Vec2::Zero();
    Eigen::Array<float, 2 * kReachSteps + 1, 1> sums = decltype(sums)::Zero();
    double per_hz = 0;           // the mean of a sum at the signal's peak
    double variance = 0;         // of a sum without signal
    double skew = 0;             // what coherent integration adds to its third moment
    double variance_per_hz = 0;  // what the signal adds to the variance, beside its peak
  };

 private:
  std::vector<Profile> profiles_;
};

}  // namespace canopy::device
