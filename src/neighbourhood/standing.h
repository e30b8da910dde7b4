// How well each place of a layout is known, and how the layout follows from the last epoch's.
#pragma once

#include "neighbourhood/review.h"

namespace canopy::neighbourhood {

struct Standing {
  double variance_m2 = 0;  // the sum over both axes, relative to the whole layout
  double drift_m2_s2 = 0;
  double rival_m = 0;  // the farthest of the other places where some evidence would put it
  double reach_m = 0;  // a distance from this device that it cannot be beyond
  Suspicion suspicion;
  bool continuous = false;  // it is about where the last epoch led one to expect
};

// All that one epoch's solution came to.
struct Solved {
  const RangeGraph& graph;
  const Layout& layout;
  const Adjustment* adjustment;
  const Hints& hints;
  const Findings& findings;
  bool trusted;
  bool upset;
};

class Standings {
 public:
  // Moves what is expected of a device by the step that it has walked, and by its drift.
  void expect_step(int slot, const Vec2& step_m, double variance_m2, double dt_s);
  void expect_nothing(int slot) { expected_[slot] = {}; }
  void assess(const Solved& solved);

  const Standing& operator[](int slot) const { return standings_[slot]; }
  // False if this device has only just been put where it is.
  bool is_self_proven() const { return probation_ == 0; }
  // The standard deviation of the frame's turn since the last epoch.
  double slip_rad() const { return slip_rad_; }

 private:
  void check_continuity(const RangeGraph& graph, const Layout& layout);
  void serve_probation(const Place& self, bool was_placed);
  void limit_biases(const Solved& solved);

  BySlot<Standing> standings_;
  BySlot<Place> expected_;
  BySlot<double> step_m2_{};
  BySlot<double> bias_limits_m2_{};
  double slip_rad_ = 0;
  int probation_ = 1;  // epochs
};

}  // namespace canopy::neighbourhood
