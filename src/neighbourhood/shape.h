// Keeps the layout fitted to the last few seconds of ranges, in a frame that holds still between epochs.
#pragma once

#include "neighbourhood/adjustment.h"
#include "neighbourhood/clocks.h"
#include "neighbourhood/hints.h"
#include "neighbourhood/suspicion.h"

namespace canopy::neighbourhood {

// How well a place is known.
struct Standing {
  double variance_m2 = 0;  // the sum over both axes, relative to the whole layout
  double drift_m2_s2 = 0;
  double rival_m = 0;  // the distance to another position that its ranges allow
  double reach_m = 0;  // a distance from this device that it cannot be beyond
  Suspicion suspicion;
  bool continuous = false;  // it is about where the last epoch led one to expect
};

class Shape {
 public:
  // `to_frame` turns a step east and north into the frame, and shrinks it as far as that turn is unknown.
  void solve(const Survey& survey, const SlotSet& renewed, const RangingNoise& noise, const Mat2& to_frame,
             const Hints& sky, LocalNs instant);
  // Now and then builds a layout from nothing, and takes it if it fits the same ranges clearly better.
  void challenge();

  const Layout& layout() const { return layout_; }
  const RangeGraph& graph() const { return graph_; }
  const Standing& standing(int slot) const { return standings_[slot]; }
  // Its drift, or zero as far as noise could have made that.
  Vec2 plain_drift_m_s(int slot) const;
  // Null if this device is alone.
  const Adjustment* adjustment() const { return adjustment_ ? &*adjustment_ : nullptr; }
  // False while the layout is new, or fits so badly that it may lie folded.
  bool is_trusted() const;
  // False if this device has only just been put where it is.
  bool is_self_proven() const { return !unproven_; }
  const std::optional<Hint>& hint(int slot) const { return hints_[slot]; }
  // Pairs of devices measured, beyond the number that the layout needs.
  double redundancy() const { return redundancy_; }
  // The standard deviation of the frame's turn since the last epoch.
  double slip_rad() const { return slip_rad_; }

 private:
  struct Verdicts {
    bool accused = false;
    bool cleared = false;
  };

  void predict(const Survey& survey, const SlotSet& renewed, const Mat2& to_frame, LocalNs instant);
  RangeGraph make_graph(const Survey& survey, const RangingNoise& noise, const Mat2& to_frame) const;
  std::vector<Change> find_changed() const;
  void forget_the_calm();
  void start_afresh(const Survey& survey, const RangingNoise& noise);
  void place_newcomers(bool choosy);
  bool hold_challenge();
  void review();
  bool seek_better_places();
  Verdicts judge_places();
  bool is_adrift() const;
  void learn_spread();
  double rival_m(int slot) const;
  void assess();
  void check_continuity();
  void limit_biases();

  Layout layout_;
  RangeGraph graph_;
  std::optional<Adjustment> adjustment_;
  Hints sky_;    // east and north
  Hints hints_;  // in the frame
  BySlot<Standing> standings_;
  BySlot<Place> predicted_;
  BySlot<double> prediction_m2_{};  // what walking adds to a prediction's variance
  BySlot<double> bias_limits_m2_{};
  BySlot<Vec2> walked_m_;
  BySlot<LocalNs> steady_since_{};
  LocalNs instant_ = kLongAgo;
  double redundancy_ = 0;
  double slip_rad_ = 0;
  double spread_lessons_ = 0;
  int epochs_to_challenge_ = 0;
  std::uint64_t challenges_ = 0;
  int credit_ = 0;
  bool unproven_ = true;
  bool upset_ = false;
  BySlot<double> challenger_m_{};  // how far off each lies in a challenger that fits about as well
};

}  // namespace canopy::neighbourhood
