// The floor that a device is likely to be on.
#pragma once

#include "bulletin/venues.h"

namespace canopy::bulletin {

// A hand or a pocket is about this far above the floor.
inline constexpr double kCarriedAtM = 1;

struct FloorClues {
  gnss::Geodetic position;
  Vec3 sigma_enu_m;
  // The height is a barometer's, beside a reference. Its error is then a small and steady bias.
  bool is_referenced = false;
};

// People stand on floors most of the time, so the heights of a device's fixes also show its barometer's own
// bias. Only that bias carries over between epochs, and it serves nothing but the floor's name.
class FloorFinder {
 public:
  // The name of the floor that has a chance of 95% or more. Empty if none has, or if the position is
  // clearly outside every venue, or far above or below their floors.
  std::string likely_floor(const Venues& venues, const FloorClues& fix) const;
  // Call with each fix.
  void learn(const Venues& venues, const FloorClues& fix);

 private:
  static constexpr int kBiasSteps = 81;
  using ByBias = Eigen::Array<double, kBiasSteps, 1>;

  static ByBias fit_by_bias(double above_m, double sigma_m);
  ByBias bias_weights() const;

  ByBias log_likelihoods_ = ByBias::Zero();
  double epochs_ = 0;  // that those sums hold
};

}  // namespace canopy::bulletin
