// Where one person stands or walks in a site.
#pragma once

#include "world/scenario.h"

namespace canopy::world {

// East, north and up in the device's site.
struct Motion {
  Vec3 position = Vec3::Zero();
  Vec3 velocity = Vec3::Zero();
};

class Trajectory {
 public:
  // Before `from_s` and long after `to_s` the person stands.
  Trajectory(Key key, const Venue& venue, double from_s, double to_s);

  Motion at(double time_s) const;

 private:
  struct Leg {
    double from_s = 0;
    Motion start;
  };

  void stand(double for_s);
  void move_to(const Vec3& place, double speed_m_s);

  std::vector<Leg> legs_;  // the last one stands for ever
};

}  // namespace canopy::world
