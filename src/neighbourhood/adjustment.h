// One Gauss-Newton step for a whole layout, and how the errors of the ranges reach its result.
#pragma once

#include "neighbourhood/layout.h"
#include "neighbourhood/normals.h"

namespace canopy::neighbourhood {

class Adjustment {
 public:
  // Linearises at `layout`. Ranges leave its translation and rotation open, so the devices that are `anchors`
  // are held to no mean shift or turn, and all errors are relative to them.
  Adjustment(const RangeGraph& graph, const Layout& layout, const SlotSet& anchors);

  bool ok() const { return ok_; }
  // Takes as much of the step as lowers the loss. Returns the root mean square of the moves.
  double improve(const RangeGraph& graph, Layout& layout) const;

  // Sums over both axes.
  struct Variances {
    BySlot<double> position_m2{};
    BySlot<double> drift_m2_s2{};
  };
  Variances variances() const;

  // For the sum of coefficient * position, `after_s` past the instant: by how much it moves
  // for a metre of error in each range.
  std::vector<Vec2> gains(const RangeGraph& graph, const BySlot<double>& coefficients, double after_s) const;
  // The variance of each range as it was weighed.
  double variance_m2(std::size_t range) const { return 1 / rows_[range].weight; }
  bool uses(std::size_t range) const { return rows_[range].weight > 0; }

 private:
  // Each device's columns lie together. -1 for those that it does not have.
  struct Columns {
    BySlot<int> position{};
    BySlot<int> drift{};
    BySlot<int> bias{};
    int heights = -1;
    int excess = 0;  // the last
  };
  struct Row {
    Vec2 gradient = Vec2::Zero();
    double height_gradient_m = 0;
    double weight = 0;
  };
  struct Term {
    int column;
    double value;
  };
  using Terms = std::array<Term, 12>;

  static Columns assign_columns(const Layout& layout);
  int terms_of(const Range& range, const Row& row, Terms& terms) const;
  void add_plain_range(const Range& range, const Row& row, double residual_m);
  void add_suspect_range(const Range& range, const Row& row, double residual_m);
  void add_priors(const Layout& layout);
  void hold_still(const Layout& layout, const SlotSet& anchors);
  Layout moved(const Layout& layout, const Eigen::VectorXd& step) const;

  Columns columns_;
  Normals normals_;
  std::vector<Row> rows_;
  bool ok_ = false;
};

}  // namespace canopy::neighbourhood
