// Keeps the layout fitted to the last few seconds of ranges, in a frame that holds still between epochs.
#pragma once

#include "neighbourhood/clocks.h"
#include "neighbourhood/outsiders.h"
#include "neighbourhood/standing.h"

namespace canopy::neighbourhood {

class Shape {
 public:
  Shape() { walked_m_.fill(Vec2::Zero()); }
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
  // As the last solve took it.
  const Mat2& to_frame() const { return to_frame_; }
  // Null if this device is alone.
  const Adjustment* adjustment() const { return adjustment_ ? &*adjustment_ : nullptr; }
  // False while the layout is new, or fits so badly that it may lie folded.
  bool is_trusted() const;
  bool is_self_proven() const { return standings_.is_self_proven(); }
  double own_bias_shift_m2() const { return own_bias_.shift_m2(); }
  double slip_rad() const { return standings_.slip_rad(); }
  const std::optional<Hint>& hint(int slot) const { return hints_[slot]; }

 private:
  void forget_the_calm();
  void predict(const Survey& survey, const SlotSet& renewed, LocalNs instant);
  RangeGraph make_graph(const Survey& survey, const RangingNoise& noise) const;
  std::vector<Change> find_changed() const;
  void start_afresh(const Survey& survey, const RangingNoise& noise);
  Findings put_on_trial();
  bool hold_challenge();

  LocalNs instant_ = kLongAgo;
  Mat2 to_frame_ = Mat2::Zero();
  Layout layout_;
  RangeGraph graph_;
  std::optional<Adjustment> adjustment_;
  Standings standings_;
  OwnBias own_bias_;
  std::optional<FreedFit> freed_;  // of this epoch, if one was made
  Hints sky_;                      // east and north
  Hints hints_;                    // in the frame
  BySlot<Vec2> walked_m_;          // along each track, at the instant
  BySlot<LocalNs> steady_since_{};
  int credit_ = 0;
  bool upset_ = false;
  bool contradicted_ = false;

  int young_epochs_ = 0;
  int epochs_to_challenge_ = 0;
  std::uint64_t challenges_ = 0;
  BySlot<double> challenger_m_{};  // how far off each lies in a challenger that fits about as well
};

}  // namespace canopy::neighbourhood
