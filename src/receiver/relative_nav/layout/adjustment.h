// One Gauss-Newton step for a whole layout, and how the errors of the measurements reach its result.
#pragma once

#include "relative_nav/layout/sky_places.h"
#include "relative_nav/math/normals.h"

namespace canopy::relative_nav {

// What a step assumes when it is made for a bound, and not for an estimate.
struct Hypothesis {
  SkyPlaces sky;                    // in the frame. They share an unknown shift and rotation
  std::vector<int> pairs_left_out;  // as Range::pair
  SlotSet forgers;                  // the ranges that they report are left out
  BySlot<double> bias_sigma_m{};    // of each device that is `biased`
  BySlot<double> offset_sigma_m{};  // of each peer's place about this device's, whatever is measured

  SlotSet outside;  // the devices whose ranges could hide a bias of more than a blocked path

  // Wrong barometers may hide or feign a difference in height between these devices and the rest. It is no
  // larger than the gap, which is the shortest range between them.
  SlotSet other_level;
  double level_gap_m = 0;

  // Two biases may or may not add up on one range, which leaves it wrong by up to the smaller.
  bool leaves_out(const Range& range, const Layout& layout) const {
    const auto is_open = [&](int slot) { return layout.places[slot].biased && outside[slot]; };
    return forgers[range.from] || (is_open(range.from) && is_open(range.to)) ||
           std::ranges::count(pairs_left_out, range.pair) > 0;
  }
};

// A sum of places, each times its coefficient, `after_s` past the instant.
struct Lever {
  BySlot<double> coefficients{};
  double after_s = 0;

  Vec2 in(const Layout& layout) const;
};

class Adjustment {
 public:
  // Linearises at `layout`. Ranges leave its translation and rotation open, so the devices that are `anchors`
  // are held to no mean shift or rotation, and all errors are relative to them.
  Adjustment(const RangeGraph& graph, const Layout& layout, const SlotSet& anchors,
             const Hypothesis* hypothesis = nullptr);

  bool ok() const { return ok_; }
  // Takes as much of the step as lowers the loss. Returns the root mean square of the moves.
  double improve(const RangeGraph& graph, Layout& layout) const;

  // Sums over both axes.
  struct Variances {
    BySlot<double> position_m2{};
    BySlot<double> drift_m2_s2{};
  };
  Variances variances() const;

  // What the step does to a lever. With `rotated`, the frame's rotation against the sky acts on that vector.
  struct Response {
    Eigen::MatrixX2d columns;
    Vec2 step_m;
    Mat2 covariance_m2;
  };
  Response respond(const Lever& lever, const Vec2& rotated_m = Vec2::Zero()) const;
  // How far that lever moves for a metre of error in each range, or in a sky place.
  std::vector<Vec2> gains(const Response& response, const RangeGraph& graph) const;
  Mat2 sky_gain(const Response& response, int slot) const;

  // Of that lever with a device's bias. Zero if it has none.
  Vec2 bias_covariance_m2(const Response& response, int slot) const;

  // What the step does to one unknown, and its covariance with a lever.
  struct Unknown {
    double step;
    double variance;
    Vec2 with_lever;
  };
  // Of a device that has a bias.
  Unknown bias(const Response& response, int slot) const { return unknown(response, columns_.bias[slot]); }
  // The squared height between the two levels of a hypothesis.
  Unknown level(const Response& response) const { return unknown(response, columns_.level); }

  // The variance of each range as it was weighed.
  double variance_m2(std::size_t range) const { return 1 / rows_[range].weight; }
  double residual_m(std::size_t range) const { return rows_[range].residual_m; }
  bool uses(std::size_t range) const { return rows_[range].weight > 0; }

 private:
  static constexpr int kShared = 4;  // unknowns that all ranges share

  // Each device's columns lie together. -1 for those that it does not have.
  struct Columns {
    BySlot<int> position{};
    BySlot<int> drift{};
    BySlot<int> bias{};
    BySlot<int> bias_rate{};  // for a bound, since a bias that grows can pass for a drift
    int sky = -1;             // the shift's two, then the rotation
    int heights = -1;
    int level = -1;
    int stretch = -1;
    int excess = 0;  // the last
  };
  struct Row {
    Vec2 gradient = Vec2::Zero();
    double height_gradient_m = 0;
    double weight = 0;
    double residual_m = 0;
    double level_gradient = 0;  // per metre, if it joins the two levels
    double distance_m = 0;

    // By the unknowns that all ranges share, as shared_columns() lists them.
    Eigen::Vector4d shared() const { return {height_gradient_m, level_gradient, distance_m, 1}; }
  };
  struct SkyRow {
    Vec2 rotation_gradient_m = Vec2::Zero();
    double weight = 0;
  };
  struct Term {
    int column;
    double value;
  };
  using Terms = std::array<Term, 12>;

  static Columns assign_columns(const Layout& layout, bool for_bound);
  Unknown unknown(const Response& response, int column) const;
  std::span<Term> fault_terms(int slot, const Range& range, const Row& row, std::span<Term> room) const;
  std::array<int, kShared> shared_columns() const {
    return {columns_.heights, columns_.level, columns_.stretch, columns_.excess};
  }
  void add_terms(std::span<const Term> terms, double residual_m, double weight);
  void add_ranges(const RangeGraph& graph);
  void add_faults(int slot, const RangeGraph& graph);
  void add_sky(const Layout& layout, const SkyPlaces& sky);
  void add_priors(const Layout& layout, const Hypothesis* hypothesis);
  void hold_still(const Layout& layout, const SlotSet& anchors);
  Layout moved(const Layout& layout, const Eigen::VectorXd& step) const;

  Columns columns_;
  Normals normals_;
  std::vector<Row> rows_;
  std::vector<SkyRow> sky_rows_;  // by slot
  bool ok_ = false;
};

}  // namespace canopy::relative_nav
