#include "relative_nav/layout/adjustment.h"

#include "base/work.h"
#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

constexpr int kMostHalvings = 5;
// Over so short a step the ranges are straight enough that the loss need not be checked.
constexpr double kSafeStep = 3;
// Holds the anchors' mean to under 0.2 m, and keeps the equations well conditioned.
constexpr double kStiffness = 30;
// Wrong sky positions can shrink a layout no further.
constexpr double kMostStretch = 0.35;

// Damps the directions that no range sees.
constexpr double kFreeMoveM = 60;
// A far device can swing about the rest by this angle instead. To damp that more would slow its fit, and
// would make its place seem so precise that its sky position turned the whole layout.
constexpr double kFreeSwingRad = 0.3;
// For a bound nothing may be damped, and these only keep the equations regular.
constexpr double kAnyMoveM = 1e5;
constexpr double kAnyBiasRateMS = 1e3;
constexpr double kAnyRotationRad = 10;

}  // namespace

Vec2 Lever::in(const Layout& layout) const {
  Vec2 sum_m = Vec2::Zero();
  for (int slot = 0; slot < kSlots; ++slot) {
    sum_m += coefficients[slot] * (layout.places[slot].position_m + after_s * layout.places[slot].drift_m_s);
  }
  return sum_m;
}

Adjustment::Columns Adjustment::assign_columns(const Layout& layout, bool for_bound) {
  Columns columns;
  const auto take = [&](bool wanted, int count) { return wanted ? (columns.excess += count) - count : -1; };
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    columns.position[slot] = take(place.placed, 2);
    columns.drift[slot] = take(place.placed && place.drifting, 2);
    columns.bias[slot] = take(place.placed && place.biased, 1);
    columns.bias_rate[slot] = take(for_bound && place.placed && place.biased && place.drifting, 1);
  }
  columns.sky = take(for_bound, 3);
  columns.heights = take(layout.doubts_heights, 1);
  columns.level = take(for_bound, 1);
  columns.stretch = take(layout.doubts_scale && (for_bound || layout.guides != nullptr), 1);
  return columns;
}

Adjustment::Adjustment(const RangeGraph& graph, const Layout& layout, const SlotSet& anchors,
                       const Hypothesis* hypothesis)
    : columns_(assign_columns(layout, hypothesis != nullptr)),
      normals_(columns_.excess + 1),
      rows_(graph.ranges().size()) {
  work::count_us(0.04, rows_.size());
  work::count_us(2e-5 * std::pow(columns_.excess, 3));
  const double scale = hypothesis != nullptr ? 1 / kRangeOverbound : 1;
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    if (hypothesis != nullptr && hypothesis->leaves_out(range, layout)) continue;
    const RangeResidual misfit = layout.misfit(range);
    const bool joins_levels =
        hypothesis != nullptr && hypothesis->other_level[range.from] != hypothesis->other_level[range.to];
    rows_[i] = {misfit.gradient,
                misfit.height_gradient_m,
                scale * misfit.weight(),
                misfit.residual_m,
                static_cast<double>(joins_levels) * 0.5 / std::max(range.range_m, 1.0),
                misfit.distance_m};
  }
  add_ranges(graph);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (layout.places[slot].placed && layout.places[slot].suspect()) add_faults(slot, graph);
  }
  if (hypothesis != nullptr) add_sky(layout, hypothesis->sky);
  add_priors(layout, hypothesis);
  hold_still(layout, anchors);
  ok_ = normals_.factor();
}

// The derivatives of one range by the drift and the bias of one of its ends.
std::span<Adjustment::Term> Adjustment::fault_terms(int slot, const Range& range, const Row& row,
                                                    std::span<Term> room) const {
  std::size_t count = 0;
  if (columns_.drift[slot] >= 0) {
    const Vec2 by_drift = (slot == range.to ? range.dt_s : -range.dt_s) * row.gradient;
    room[count++] = {columns_.drift[slot], by_drift.x()};
    room[count++] = {columns_.drift[slot] + 1, by_drift.y()};
  }
  if (columns_.bias[slot] >= 0) room[count++] = {columns_.bias[slot], 1};
  if (columns_.bias_rate[slot] >= 0) room[count++] = {columns_.bias_rate[slot], range.dt_s};
  return room.first(count);
}

// The products among the positions and the shared unknowns.
void Adjustment::add_ranges(const RangeGraph& graph) {
  // Summed apart, since the matrix has a row's entries far from one another.
  BySlot<Eigen::Matrix<double, 2, kShared>> with_shared;
  with_shared.fill(Eigen::Matrix<double, 2, kShared>::Zero());
  Eigen::Matrix4d among_shared = Eigen::Matrix4d::Zero();
  Eigen::Vector4d shared_right = Eigen::Vector4d::Zero();
  const std::array<int, kShared> shared = shared_columns();
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    if (!uses(i)) continue;
    const Range& range = graph.ranges()[i];
    const Row& row = rows_[i];
    normals_.add_difference(columns_.position[range.from], columns_.position[range.to], row.gradient,
                            row.residual_m, row.weight);
    const Eigen::Vector4d by_shared = row.shared();
    for (int a = 0; a < kShared; ++a) {
      if (shared[a] < 0) continue;
      const double weighted = row.weight * by_shared[a];
      with_shared[range.to].col(a) += weighted * row.gradient;
      with_shared[range.from].col(a) -= weighted * row.gradient;
      shared_right[a] += weighted * row.residual_m;
      for (int b = 0; b <= a; ++b) among_shared(a, b) += weighted * by_shared[b];
    }
  }
  for (int a = 0; a < kShared; ++a) {
    if (shared[a] < 0) continue;
    normals_.right(shared[a]) += shared_right[a];
    for (int b = 0; b <= a; ++b) {
      if (shared[b] >= 0) normals_.at(shared[a], shared[b]) += among_shared(a, b);
    }
    for (int slot = 0; slot < kSlots; ++slot) {
      if (columns_.position[slot] < 0) continue;
      for (const int axis : {0, 1})
        normals_.at(shared[a], columns_.position[slot] + axis) += with_shared[slot](axis, a);
    }
  }
}

// The products of one device's drift and bias with all unknowns. Of two such devices, the later one adds
// those between them.
void Adjustment::add_faults(int slot, const RangeGraph& graph) {
  const std::array<int, kShared> shared = shared_columns();
  for (const int i : graph.at(slot)) {
    if (!uses(i)) continue;
    const Range& range = graph.ranges()[i];
    const Row& row = rows_[i];
    Terms own_room;
    const std::span<const Term> own = fault_terms(slot, range, row, own_room);
    add_terms(own, row.residual_m, row.weight);
    Terms others;
    std::size_t count =
        range.other(slot) < slot ? fault_terms(range.other(slot), range, row, others).size() : 0;
    for (const int axis : {0, 1}) {
      others[count++] = {columns_.position[range.to] + axis, row.gradient[axis]};
      others[count++] = {columns_.position[range.from] + axis, -row.gradient[axis]};
    }
    for (int a = 0; a < kShared; ++a) {
      if (shared[a] >= 0) others[count++] = {shared[a], row.shared()[a]};
    }
    for (const Term& fault : own) {
      for (const Term& other : std::span(others).first(count)) {
        normals_.at(std::max(fault.column, other.column), std::min(fault.column, other.column)) +=
            row.weight * fault.value * other.value;
      }
    }
  }
}

void Adjustment::add_terms(std::span<const Term> terms, double residual_m, double weight) {
  for (std::size_t a = 0; a < terms.size(); ++a) {
    const double weighted = weight * terms[a].value;
    normals_.right(terms[a].column) += weighted * residual_m;
    for (const Term& term : terms.subspan(a))
      normals_.at(term.column, terms[a].column) += weighted * term.value;
  }
}

void Adjustment::add_sky(const Layout& layout, const SkyPlaces& sky) {
  const Vec2 middle_m = middle_of(layout);
  sky_rows_.resize(kSlots);
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    const std::optional<SkyPlace>& seen = sky[slot];
    if (!seen || !place.placed) continue;
    const SkyRow& row = sky_rows_[slot] = {perpendicular(place.position_m - middle_m), 1 / seen->variance_m2};
    for (const int axis : {0, 1}) {
      const std::array<Term, 3> terms{{{columns_.position[slot] + axis, 1},
                                       {columns_.sky + axis, 1},
                                       {columns_.sky + 2, row.rotation_gradient_m[axis]}}};
      add_terms(terms, seen->position_m[axis] - place.position_m[axis], row.weight);
    }
  }
}

void Adjustment::add_priors(const Layout& layout, const Hypothesis* hypothesis) {
  const auto pull_to_zero = [&](int column, double value, double sigma) {
    normals_.at(column, column) += 1 / square(sigma);
    normals_.right(column) -= value / square(sigma);
  };
  pull_to_zero(columns_.excess, layout.excess_m, kExcessM);
  if (columns_.stretch >= 0) pull_to_zero(columns_.stretch, layout.stretch, kStretchSigma);
  if (layout.doubts_heights) pull_to_zero(columns_.heights, layout.height_share - 1, kHeightShareSigma);
  if (hypothesis != nullptr) {
    // Since r^2 = d^2 + h^2, an error in h^2 shifts d by that error over 2d. With this prior, kSigmas
    // deviations shift d by the whole gap.
    pull_to_zero(columns_.level, 0, std::max(2 * square(hypothesis->level_gap_m) / kSigmas, 1.0));
    for (const int axis : {0, 1, 2})
      pull_to_zero(columns_.sky + axis, 0, axis < 2 ? kAnyMoveM : kAnyRotationRad);
  }
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    if (!place.placed) continue;
    const double free_m =
        std::max(kFreeMoveM, kFreeSwingRad * (place.position_m - layout.places[kSelf].position_m).norm());
    for (const int axis : {0, 1}) {
      pull_to_zero(columns_.position[slot] + axis, 0, hypothesis != nullptr ? kAnyMoveM : free_m);
      if (const SkyPlace* seen = layout.guide(slot)) {
        pull_to_zero(columns_.position[slot] + axis, place.position_m[axis] - seen->position_m[axis],
                     std::sqrt(seen->variance_m2 / match_weight(seen->chi2(place.position_m))));
      }
      if (place.drifting) pull_to_zero(columns_.drift[slot] + axis, place.drift_m_s[axis], kSuspectDriftMS);
      if (const std::optional<Vec2>& seen_m_s = layout.sky_drifts_m_s[slot];
          seen_m_s && place.drifting && hypothesis == nullptr) {
        const Vec2 apart_m_s = place.drift_m_s - *seen_m_s;
        pull_to_zero(
            columns_.drift[slot] + axis, apart_m_s[axis],
            kSkyDriftSigmaMS / std::sqrt(match_weight(apart_m_s.squaredNorm() / square(kSkyDriftSigmaMS))));
      }
      if (hypothesis == nullptr || slot == kSelf) continue;
      normals_.add_difference(columns_.position[kSelf], columns_.position[slot], Vec2::Unit(axis), 0,
                              1 / square(hypothesis->offset_sigma_m[slot]));
    }
    if (!place.biased) continue;
    if (hypothesis != nullptr) {
      pull_to_zero(columns_.bias[slot], 0, hypothesis->bias_sigma_m[slot]);
      if (place.drifting) pull_to_zero(columns_.bias_rate[slot], 0, kAnyBiasRateMS);
    } else {
      pull_to_zero(columns_.bias[slot], place.bias_m, place.bias_sigma_m());
    }
  }
}

void Adjustment::hold_still(const Layout& layout, const SlotSet& anchors) {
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
  if (columns_.stretch >= 0)
    result.stretch = std::clamp(layout.stretch + step[columns_.stretch], 0.0, kMostStretch);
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

Adjustment::Response Adjustment::respond(const Lever& lever, const Vec2& rotated_m) const {
  Eigen::MatrixX2d sums = Eigen::MatrixX2d::Zero(columns_.excess + 1, 2);
  for (int slot = 0; slot < kSlots; ++slot) {
    const double coefficient = lever.coefficients[slot];
    if (columns_.position[slot] >= 0)
      sums.middleRows<2>(columns_.position[slot]).diagonal().setConstant(coefficient);
    if (columns_.drift[slot] >= 0)
      sums.middleRows<2>(columns_.drift[slot]).diagonal().setConstant(coefficient * lever.after_s);
  }
  if (columns_.sky >= 0) sums.row(columns_.sky + 2) = perpendicular(rotated_m);
  Response response{sums, {}, {}};
  for (const int axis : {0, 1}) response.columns.col(axis) = normals_.solve(sums.col(axis));
  response.step_m = response.columns.transpose() * normals_.right();
  response.covariance_m2 = sums.transpose().lazyProduct(response.columns);
  return response;
}

std::vector<Vec2> Adjustment::gains(const Response& response, const RangeGraph& graph) const {
  const Eigen::Matrix2Xd by_unknown = response.columns.transpose();
  Eigen::Matrix<double, 2, kShared> by_shared = Eigen::Matrix<double, 2, kShared>::Zero();
  for (int a = 0; const int column : shared_columns())
    by_shared.col(a++) = column < 0 ? Vec2::Zero() : Vec2(by_unknown.col(column));
  std::vector<Vec2> gains(rows_.size(), Vec2::Zero());
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    if (!uses(i)) continue;
    const Range& range = graph.ranges()[i];
    const Mat2 by_way = by_unknown.middleCols<2>(columns_.position[range.to]) -
                        by_unknown.middleCols<2>(columns_.position[range.from]);
    gains[i] = rows_[i].weight * (by_way * rows_[i].gradient + by_shared * rows_[i].shared());
  }
  for (int slot = 0; slot < kSlots; ++slot) {
    if (columns_.drift[slot] < 0 && columns_.bias[slot] < 0) continue;
    for (const int i : graph.at(slot)) {
      Terms room;
      for (const Term& term : fault_terms(slot, graph.ranges()[i], rows_[i], room))
        gains[i] += rows_[i].weight * term.value * by_unknown.col(term.column);
    }
  }
  return gains;
}

Adjustment::Unknown Adjustment::unknown(const Response& response, int column) const {
  const Eigen::VectorXd covariances = normals_.solve(Eigen::VectorXd::Unit(columns_.excess + 1, column));
  return {covariances.dot(normals_.right()), covariances[column], response.columns.row(column)};
}

Vec2 Adjustment::bias_covariance_m2(const Response& response, int slot) const {
  return columns_.bias[slot] < 0 ? Vec2::Zero() : Vec2(response.columns.row(columns_.bias[slot]));
}

Mat2 Adjustment::sky_gain(const Response& response, int slot) const {
  const SkyRow& row = sky_rows_[slot];
  const Mat2 transposed = response.columns.middleRows<2>(columns_.position[slot]) +
                          response.columns.middleRows<2>(columns_.sky) +
                          row.rotation_gradient_m * response.columns.row(columns_.sky + 2);
  return row.weight * transposed.transpose();
}

}  // namespace canopy::relative_nav
