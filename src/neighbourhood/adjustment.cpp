#include "neighbourhood/adjustment.h"

namespace canopy::neighbourhood {
namespace {

// Damps the directions that no range sees.
constexpr double kFreeMoveM = 60;

}  // namespace

Adjustment::Columns Adjustment::assign_columns(const Layout& layout) {
  Columns columns;
  const auto take = [&](bool wanted, int count) { return wanted ? (columns.excess += count) - count : -1; };
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    columns.position[slot] = take(place.placed, 2);
    columns.drift[slot] = take(place.placed && place.drifting, 2);
    columns.bias[slot] = take(place.placed && place.biased, 1);
  }
  columns.heights = take(layout.doubts_heights, 1);
  return columns;
}

Adjustment::Adjustment(const RangeGraph& graph, const Layout& layout, const SlotSet& anchors)
    : columns_(assign_columns(layout)), normals_(columns_.excess + 1), rows_(graph.ranges().size()) {
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const Misfit misfit = layout.misfit(range);
    rows_[i] = {misfit.gradient, misfit.height_gradient_m, misfit.weight()};
    if (layout.doubts_heights || layout.places[range.from].suspect() || layout.places[range.to].suspect()) {
      add_suspect_range(range, rows_[i], misfit.residual_m);
    } else {
      add_plain_range(range, rows_[i], misfit.residual_m);
    }
  }
  add_priors(layout);
  hold_still(layout, anchors);
  ok_ = normals_.factor();
}

// The derivatives of one range, in the order of their columns.
int Adjustment::terms_of(const Range& range, const Row& row, Terms& terms) const {
  int count = 0;
  for (const int slot : {std::min(range.from, range.to), std::max(range.from, range.to)}) {
    const Vec2 towards = slot == range.to ? row.gradient : Vec2(-row.gradient);
    terms[count++] = {columns_.position[slot], towards.x()};
    terms[count++] = {columns_.position[slot] + 1, towards.y()};
    if (columns_.drift[slot] >= 0) {
      terms[count++] = {columns_.drift[slot], towards.x() * range.dt_s};
      terms[count++] = {columns_.drift[slot] + 1, towards.y() * range.dt_s};
    }
    if (columns_.bias[slot] >= 0) terms[count++] = {columns_.bias[slot], 1};
  }
  if (columns_.heights >= 0) terms[count++] = {columns_.heights, row.height_gradient_m};
  terms[count++] = {columns_.excess, 1};
  return count;
}

void Adjustment::add_plain_range(const Range& range, const Row& row, double residual_m) {
  const int from = columns_.position[range.from];
  const int to = columns_.position[range.to];
  normals_.add_difference(from, to, row.gradient, residual_m, row.weight);
  for (const int axis : {0, 1}) {
    normals_.at(columns_.excess, from + axis) -= row.weight * row.gradient[axis];
    normals_.at(columns_.excess, to + axis) += row.weight * row.gradient[axis];
  }
  normals_.at(columns_.excess, columns_.excess) += row.weight;
  normals_.right(columns_.excess) += row.weight * residual_m;
}

void Adjustment::add_suspect_range(const Range& range, const Row& row, double residual_m) {
  Terms terms;
  const int count = terms_of(range, row, terms);
  for (int a = 0; a < count; ++a) {
    const double weighted = row.weight * terms[a].value;
    normals_.right(terms[a].column) += weighted * residual_m;
    for (int b = a; b < count; ++b)
      normals_.at(terms[b].column, terms[a].column) += weighted * terms[b].value;
  }
}

void Adjustment::add_priors(const Layout& layout) {
  const auto pull_to_zero = [&](int column, double value, double sigma) {
    normals_.at(column, column) += 1 / square(sigma);
    normals_.right(column) -= value / square(sigma);
  };
  pull_to_zero(columns_.excess, layout.excess_m, kExcessM);
  if (layout.doubts_heights) pull_to_zero(columns_.heights, layout.height_share - 1, kHeightShareSigma);
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    if (!place.placed) continue;
    for (const int axis : {0, 1}) {
      pull_to_zero(columns_.position[slot] + axis, 0, kFreeMoveM);
      if (place.drifting) pull_to_zero(columns_.drift[slot] + axis, place.drift_m_s[axis], kSuspectDriftMS);
    }
    if (place.biased) pull_to_zero(columns_.bias[slot], place.bias_m, place.bias_sigma_m());
  }
}

void Adjustment::hold_still(const Layout& layout, const SlotSet& anchors) {
  constexpr double kStiffness = 30;
  Vec2 centre_m = Vec2::Zero();
  for (int slot = 0; slot < kSlots; ++slot) {
    if (anchors[slot]) centre_m += layout.places[slot].position_m / static_cast<double>(anchors.count());
  }
  Eigen::MatrixX3d modes = Eigen::MatrixX3d::Zero(columns_.excess + 1, 3);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!anchors[slot]) continue;
    const Vec2 arm_m = layout.places[slot].position_m - centre_m;
    modes.middleRows<2>(columns_.position[slot]) << 1, 0, -arm_m.y(), 0, 1, arm_m.x();
  }
  for (int mode = 0; mode < 3; ++mode) modes.col(mode).normalize();
  normals_.add_constraints(modes, kStiffness);
}

Layout Adjustment::moved(const Layout& layout, const Eigen::VectorXd& step) const {
  Layout result = layout;
  result.excess_m += step[columns_.excess];
  if (columns_.heights >= 0)
    result.height_share = std::clamp(layout.height_share + step[columns_.heights], 0.0, 1.0);
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = result.places[slot];
    if (columns_.position[slot] >= 0) place.position_m += step.segment<2>(columns_.position[slot]);
    if (columns_.drift[slot] >= 0) place.drift_m_s += step.segment<2>(columns_.drift[slot]);
    if (columns_.bias[slot] >= 0) place.bias_m = std::max(0.0, place.bias_m + step[columns_.bias[slot]]);
  }
  return result;
}

double Adjustment::improve(const RangeGraph& graph, Layout& layout) const {
  constexpr int kMostHalvings = 5;
  // Over so short a step the ranges are straight enough that the loss need not be checked.
  constexpr double kSafeStep = 3;
  if (!ok_) return 0;
  Eigen::VectorXd step = normals_.solve();
  std::optional<double> loss;
  for (int halving = 0; halving < kMostHalvings; ++halving, step /= 2) {
    const Layout trial = moved(layout, step);
    if (step.lpNorm<Eigen::Infinity>() > kSafeStep) {
      if (!loss) loss = layout.loss(graph.ranges());
      if (!(trial.loss(graph.ranges()) < *loss)) continue;
    }
    layout = trial;
    return std::sqrt(2 * step.squaredNorm() / static_cast<double>(step.size()));
  }
  return 0;
}

Adjustment::Variances Adjustment::variances() const {
  const Eigen::VectorXd diagonal = normals_.variances();
  Variances result;
  for (int slot = 0; slot < kSlots; ++slot) {
    const auto sum_at = [&](int column) { return column < 0 ? 0 : diagonal.segment<2>(column).sum(); };
    result.position_m2[slot] = sum_at(columns_.position[slot]);
    result.drift_m2_s2[slot] = sum_at(columns_.drift[slot]);
  }
  return result;
}

std::vector<Vec2> Adjustment::gains(const RangeGraph& graph, const BySlot<double>& coefficients,
                                    double after_s) const {
  Eigen::MatrixX2d response(columns_.excess + 1, 2);
  for (const int axis : {0, 1}) {
    Eigen::VectorXd sum = Eigen::VectorXd::Zero(response.rows());
    for (int slot = 0; slot < kSlots; ++slot) {
      if (columns_.position[slot] >= 0) sum[columns_.position[slot] + axis] = coefficients[slot];
      if (columns_.drift[slot] >= 0) sum[columns_.drift[slot] + axis] = coefficients[slot] * after_s;
    }
    response.col(axis) = normals_.solve(sum);
  }
  std::vector<Vec2> result(rows_.size(), Vec2::Zero());
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    if (!uses(i)) continue;
    Terms terms;
    const int count = terms_of(graph.ranges()[i], rows_[i], terms);
    for (const Term& term : std::span(terms).first(count))
      result[i] += term.value * response.row(term.column);
    result[i] *= rows_[i].weight;
  }
  return result;
}

}  // namespace canopy::neighbourhood
