// The error that the peers' relative heights add to a fix.
#pragma once

#include "relative_nav/bound/geometry_error.h"

namespace canopy::relative_nav {

// It holds however many barometers are wrong, and by whatever amounts.
class HeightBound {
 public:
  explicit HeightBound(const Estimates& estimates);

  Term bound(const Weights& weights, const Faults& faults) const;
  // The mean square of the error where no barometer is wrong, but each venue's have a bias of their own.
  // Where a barometer is missing, only the ranges limit the error.
  double expected_m2(const Weights& weights) const;
  // The share of the weight that is in peers whose difference in height no barometers give.
  double unmeasured_share(const Weights& weights) const;

 private:
  // Of each peer's height.
  BySlot<double> above_m_{};
  BySlot<double> unmeasured_m_{};  // what ranges allow for it, where either device has no barometer
  BySlot<double> offsets_m_{};
  BySlot<double> sigmas_m_{};
  BySlot<double> levels_m_{};
  double link_range_m_;
};

// What to add to the expected square of the error, where the ranges speak against the rise that the
// barometers show between this device and its pool. `climb_m` is as UnseenRide::climb_m.
double doubted_height_m2(const Estimates& estimates, const Weights& weights, double climb_m);

}  // namespace canopy::relative_nav
