// The ionosphere's settings over a run: the scenario's, as its `storm` events move them.
#pragma once

#include <array>

#include "world/scenario.h"

namespace canopy::world {

class Ionosphere {
 public:
  explicit Ionosphere(const Scenario& scenario);

  // The extra vertical delay overhead, and its slopes to the east and to the north.
  Vec3 at(double time_s) const;
  // What those add to the delay of a signal from this direction.
  double extra_delay_m(const Vec3& direction_enu, double time_s) const;
  // Whether a storm that takes less than `rise_s` to rise moves a value at some time in the span.
  bool moves_faster_than(double rise_s, Interval span_s) const;

 private:
  // One value's steady way to a goal. The next move may cut it short.
  struct Move {
    double at_s = 0;
    double for_s = 0;
    double from = 0;
    double to = 0;
    double rise_s = 0;  // of the storm that caused it
  };
  struct Course {
    double first = 0;
    std::vector<Move> moves{};  // in order of time

    double at(double time_s) const;
  };
  static Course course_of(const Scenario& scenario, double calm,
                          std::optional<double> IonosphereChange::*key);

  std::array<Course, 3> courses_;
};

}  // namespace canopy::world
