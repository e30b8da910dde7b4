// The errors and losses of real Wi-Fi ranging, for `ranging.errors = "wifi"`.
//
// Walls and echoes cause most of both, so they belong to the places of the two ends. They stay as they are
// while both stand, and change as either walks some metres.
#pragma once

#include "world/random.h"

namespace canopy::world {

class World;

class WifiPath {
 public:
  // Between a device and another one or an anchor. The two ends may be given in either order.
  WifiPath(const World& world, DeviceId a, DeviceId b, double time_s);

  // Whether an exchange gets through.
  bool is_open() const;
  // All of a range's error but its noise. `exchange` must be a new key for each.
  double error_m(Key exchange) const;

 private:
  // A Gaussian of unit variance that is smooth in the places of both ends.
  double field(std::string_view label) const;

  Key pair_;
  double time_s_;
  double distance_m_ = 0;
  Eigen::Vector4d places_m_;  // east and north of each end, as far as it has walked there
};

}  // namespace canopy::world
