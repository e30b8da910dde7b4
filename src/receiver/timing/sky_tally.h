// Counts the satellites whose signal lies where the reference puts it, though it is too faint for a solution.
// At a time that is a whole period of BeiDou's code off, their ranges are wrong by kilometres.
#pragma once

#include "correlation/grid.h"

namespace canopy::device {

class SkyTally {
 public:
  // The own grid of one epoch.
  void observe(const Grid& grid);
  // Whether more satellites show than such a time explains.
  bool rules_out_other_periods() const;

 private:
  // Of the power at the middle of a satellite's slices, in deviations of noise.
  struct Sum {
    gnss::SatelliteId id;
    double sigmas = 0;
    double variance = 0;
  };

  std::vector<Sum> sums_;  // for the satellites of the last grid
};

}  // namespace canopy::device
