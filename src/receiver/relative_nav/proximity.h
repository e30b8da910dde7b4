// Rough distances to neighbours, peers or not, for choosing whom to hear and range with. No bound rests on
// them.
#pragma once

#include "base/flat_map.h"
#include "relative_nav/layout/tracker.h"

namespace canopy::relative_nav {

class Proximity {
 public:
  // Once an epoch, after the layout has been solved.
  void update(const Survey& survey, const LayoutTracker& tracker);
  // None if neither this device nor any placed peer has ranged with the neighbour in the last half minute.
  std::optional<double> distance_m(DeviceId neighbour) const;

 private:
  // What the triangle inequality leaves of the distance.
  struct Interval {
    double least_m;
    double most_m;
    int age_epochs = 0;
  };

  FlatMap<DeviceId, Interval> intervals_;
};

}  // namespace canopy::relative_nav
