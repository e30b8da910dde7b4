// The floor that a device is likely to be on.
#pragma once

#include <array>

#include "bulletin/venues.h"

namespace canopy::bulletin {

// A hand or a pocket is about this far above the floor.
inline constexpr double kCarriedAtM = 1;

// People stand on floors most of the time, so the heights of a device's fixes also show its barometer's own
// bias. Only that bias carries over between epochs, and it serves nothing but the floor's name.
class FloorFinder {
 public:
  // The name of the floor that fits a position with these expected errors best. Empty if the position is
  // clearly outside every venue, or far above or below their floors.
  std::string likely_floor(const Venues& venues, const gnss::Geodetic& position,
                           const Vec3& sigma_enu_m) const;
  // Call with each fix.
  void learn(const Venues& venues, const gnss::Geodetic& position, const Vec3& sigma_enu_m);

 private:
  std::array<double, 41> log_likelihoods_{};  // of each step of the bias
  double epochs_ = 0;                         // that those sums hold
  double bias_m_ = 0;
};

}  // namespace canopy::bulletin
