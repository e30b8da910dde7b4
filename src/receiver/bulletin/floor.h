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
  // clearly outside every venue, or may be on a level that it does not list.
  std::string likely_floor(const Venues& venues, const FloorClues& fix) const;
  // Call with each fix.
  void learn(const Venues& venues, const FloorClues& fix);

 private:
  static constexpr int kBiasSteps = 81;
  using ByBias = Eigen::Array<double, kBiasSteps, 1>;

  // A height at which the device has been. A stay there shows nothing new, however long it lasts.
  struct Level {
    double height_m = 0;
    double epochs = 0;  // the older ones count less
    ByBias likelihoods = ByBias::Ones();
  };

  static ByBias fit_by_bias(double above_m, double sigma_m);
  // The index of the level at that height, or the number of levels.
  std::size_t level_at(double height_m) const;

  std::vector<Level> levels_;
};

}  // namespace canopy::bulletin
