// Where one person stands or walks in a site.
#pragma once

#include "world/scenario.h"

namespace canopy::world {

// East, north and up in the device's site.
struct Motion {
  Vec3 position = Vec3::Zero();
  Vec3 velocity = Vec3::Zero();
};

// A `transfer` as one person walks it. Places are in the person's first site, and leave out all rides.
struct Move {
  double start_s = 0;
  double arrival_s = 0;  // from here it has the new venue's conditions. Infinite if it turns away before
  int site = 0;
  int venue = 0;
  Vec3 centre = Vec3::Zero();  // of the new venue's lowest floor
  int floor = 0;
  Vec3 goal = Vec3::Zero();
  double speed_m_s = 0;
};

inline constexpr Interval kWalkingSpeedMS{0.5, 1.8};

// Anywhere on one floor, about the venue's centre.
Vec3 random_point(Random& random, const Venue& venue, int floor);

class Trajectory {
 public:
  // Before `from_s` and long after `to_s` the person stands.
  Trajectory(Key key, const Venue& venue, double from_s, double to_s);

  // Gives up its way at the move's start, walks straight to its goal, and is then one of that venue's people.
  void follow(const Move& move, Key key, const Venue& venue, double to_s);

  Motion at(double time_s) const;

 private:
  struct Leg {
    double from_s = 0;
    Motion start;
  };

  void roam(Random& random, const Venue& venue, const Vec3& centre, int floor, double to_s);
  void stand(double for_s);
  void move_to(const Vec3& place, double speed_m_s);

  std::vector<Leg> legs_;  // the last one stands for ever
};

}  // namespace canopy::world
