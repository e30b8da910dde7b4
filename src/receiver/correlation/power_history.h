// The power that each satellite has had at this device lately, which sets the weight of its slices.
#pragma once

#include "correlation/grid.h"

namespace canopy::device {

class PowerHistory {
 public:
  void learn(const Grid& grid);
  // Sets each slice's level, from earlier grids where there are any.
  void apply(Grid& grid) const;

 private:
  struct History {
    double power = 0;
    double count = 0;
    double looks = 0;  // of its latest slice
  };
  std::array<History, gnss::kSatelliteIndices> history_{};
};

}  // namespace canopy::device
