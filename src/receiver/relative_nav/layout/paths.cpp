#include "relative_nav/layout/paths.h"

#include <limits>
#include <numeric>

#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/math/all_paths.h"

namespace canopy::relative_nav {
namespace {

constexpr double kPartingMS = 4;  // two that walk apart
constexpr int kMostPasses = 3;    // over the ranges, each of which adds at least a hop to the paths
constexpr float kFarM = 1e9;

// The row of each connected device in a matrix of them, and -1 for the others.
BySlot<int> rows_of(const RangeGraph& graph) {
  BySlot<int> rows{};
  for (int slot = 0, size = 0; slot < kSlots; ++slot) rows[slot] = graph.connected()[slot] ? size++ : -1;
  return rows;
}

template <typename Length>
Eigen::MatrixXf shortest_paths_m(const RangeGraph& graph, const BySlot<int>& rows, const Length& length_m) {
  const auto size = static_cast<int>(graph.connected().count());
  Eigen::MatrixXf paths_m =
      Eigen::MatrixXf::Constant((size + kPathLanes - 1) / kPathLanes * Eigen::Index{kPathLanes}, size, kFarM);
  paths_m.diagonal().setZero();
  for (const Range& range : graph.ranges()) {
    if (!graph.connected()[range.from]) continue;
    const int a = rows[range.from];
    const int b = rows[range.to];
    paths_m(a, b) = paths_m(b, a) = std::min(paths_m(a, b), static_cast<float>(length_m(range)));
  }
  shorten_to_paths(paths_m);
  return paths_m.topRows(size);
}

// The leading eigenvectors, each times the root of its value, by orthogonal iteration.
Eigen::MatrixXf leading_axes(const Eigen::MatrixXf& gram, int count) {
  constexpr int kIterations = 30;
  // Keeps the negative eigenvalues, which noise makes, from outgrowing a small positive one.
  const float shift = 0.1F * gram.norm() + 1;
  Eigen::MatrixXf axes(gram.rows(), count);
  for (int i = 0; i < axes.rows(); ++i)
    axes.row(i) = Eigen::Vector3f(std::sin(1.0F + i * i), std::cos(2.4F * i), std::sin(0.9F * i)).head(count);
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    for (int axis = 0; axis < count; ++axis) {
      axes.col(axis) = gram * axes.col(axis) + shift * axes.col(axis);
      for (int other = 0; other < axis; ++other)
        axes.col(axis) -= axes.col(other).dot(axes.col(axis)) * axes.col(other);
      axes.col(axis).normalize();
    }
  }
  for (int axis = 0; axis < count; ++axis)
    axes.col(axis) *= std::sqrt(std::max(axes.col(axis).dot(gram * axes.col(axis)), 1.0F));
  return axes;
}

// Classical scaling. The axes beyond `dimensions`, and the places of unconnected devices, are zero.
template <typename Length>
BySlot<Vec3> scale_paths(const RangeGraph& graph, int dimensions, const Length& length_m) {
  const BySlot<int> rows = rows_of(graph);
  Eigen::MatrixXf gram = -0.5F * shortest_paths_m(graph, rows, length_m).array().square();
  gram.rowwise() -= gram.colwise().mean().eval();
  gram.colwise() -= gram.rowwise().mean().eval();
  const Eigen::MatrixXf axes = leading_axes(gram, dimensions);
  BySlot<Vec3> places_m;
  places_m.fill(Vec3::Zero());
  for (int slot = 0; slot < kSlots; ++slot) {
    if (rows[slot] >= 0) places_m[slot].head(dimensions) = axes.row(rows[slot]).cast<double>();
  }
  return places_m;
}

}  // namespace

void embed(const RangeGraph& graph, Layout& layout) {
  const BySlot<Vec3> places_m = scale_paths(graph, 2, [](const Range& range) { return range.flat_m(); });
  for (int slot = 0; slot < kSlots; ++slot)
    layout.places[slot] = {.placed = graph.connected()[slot], .position_m = places_m[slot].head<2>()};
}

BySlot<Vec3> embed_in_space(const RangeGraph& graph) {
  return scale_paths(graph, 3, [](const Range& range) { return std::max(range.range_m, 0.0); });
}

Eigen::MatrixXf chains_m(const RangeGraph& graph, std::span<const int> slots) {
  const BySlot<int> rows = rows_of(graph);
  const Eigen::MatrixXf paths_m = shortest_paths_m(graph, rows, [](const Range& range) {
    // The test for a repeater allows for no wrong anchor.
    if (range.is_to_anchor) return double{kFarM};
    return std::max(range.range_m + range.short_by_m, 0.0) + range.step_m.norm();
  });
  return Eigen::MatrixXf::NullaryExpr(std::ssize(slots), std::ssize(slots),
                                      [&](Eigen::Index i, Eigen::Index j) {
                                        const int a = rows[slots[i]];
                                        const int b = rows[slots[j]];
                                        return a >= 0 && b >= 0 ? paths_m(a, b) : kFarM;
                                      });
}

double most_distance_m(const Range& range, const Layout& layout, double ride_m_s) {
  const Vec2 drift_m_s = layout.places[range.to].drift_m_s - layout.places[range.from].drift_m_s;
  return std::max(0.0, range.range_m + range.short_by_m) + kSigmas * std::sqrt(range.noise_m2) +
         (kPartingMS + drift_m_s.norm() + ride_m_s) * std::abs(range.dt_s);
}

BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout, const BySlot<double>& ride_m_s) {
  BySlot<double> reach_m;
  reach_m.fill(std::numeric_limits<double>::infinity());
  reach_m[kSelf] = 0;
  std::vector<double> lengths_m;
  lengths_m.reserve(graph.ranges().size());
  for (const Range& range : graph.ranges())
    lengths_m.push_back(most_distance_m(range, layout, std::max(ride_m_s[range.from], ride_m_s[range.to])));
  for (int pass = 0; pass < kMostPasses; ++pass) {
    for (std::size_t i = 0; i < lengths_m.size(); ++i) {
      const Range& range = graph.ranges()[i];
      reach_m[range.to] = std::min(reach_m[range.to], reach_m[range.from] + lengths_m[i]);
      reach_m[range.from] = std::min(reach_m[range.from], reach_m[range.to] + lengths_m[i]);
    }
  }
  return reach_m;
}

SlotSet lately_joined(const RangeGraph& graph, const Layout& layout, double age_s) {
  SlotSet joined;
  joined.set(kSelf);
  BySlot<int> queue{kSelf};
  for (int head = 0, tail = 1; head < tail && joined != graph.connected(); ++head) {
    for (const int i : graph.at(queue[head])) {
      const Range& range = graph.ranges()[i];
      const int other = range.other(queue[head]);
      if (joined[other] || range.dt_s < -age_s || !layout.holds(range) || is_outlier(layout.misfit(range)))
        continue;
      joined.set(other);
      queue[tail++] = other;
    }
  }
  return joined;
}

BySlot<int> parties_of(const RangeGraph& graph, const Layout& layout) {
  const auto fits = [&](const Range& range) {
    return layout.holds(range) && !is_outlier(layout.misfit(range));
  };
  // After a ride, a few ranges still fit by chance.
  BySlot<int> balances{};
  std::vector<const Range*> fitting;
  for (const Range& range : graph.ranges()) {
    if (range.dt_s <= kNewS || range.is_to_anchor) continue;
    const bool is_fitting = fits(range);
    if (is_fitting) fitting.push_back(&range);
    for (const int slot : {range.from, range.to}) balances[slot] += is_fitting ? 1 : -1;
  }
  const auto is_held = [&](int slot) {
    return balances[slot] > 0 && !layout.places[slot].is_clearly_biased();
  };
  BySlot<int> parties;
  std::iota(parties.begin(), parties.end(), 0);
  const auto leader_of = [&](int slot) {
    while (parties[slot] != slot) slot = parties[slot] = parties[parties[slot]];
    return slot;
  };
  for (const Range* range : fitting) {
    if (!is_held(range->from) || !is_held(range->to)) continue;
    const int kept = leader_of(range->from);
    parties[leader_of(range->to)] = kept;
  }
  for (int slot = 0; slot < kSlots; ++slot) parties[slot] = leader_of(slot);
  return parties;
}

BySlot<double> bottlenecks_m(const RangeGraph& graph) {
  std::vector<double> lengths_m(graph.ranges().size());
  std::ranges::transform(graph.ranges(), lengths_m.begin(), &Range::range_m);
  return bottlenecks_m(graph, lengths_m);
}

// Prim's algorithm.
BySlot<double> bottlenecks_m(const RangeGraph& graph, std::span<const double> lengths_m) {
  BySlot<double> longest_m;
  longest_m.fill(std::numeric_limits<double>::infinity());
  longest_m[kSelf] = 0;
  std::vector<int> open;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (graph.connected()[slot]) open.push_back(slot);
  }
  while (!open.empty()) {
    std::iter_swap(std::ranges::min_element(open, {}, [&](int slot) { return longest_m[slot]; }),
                   open.end() - 1);
    const int slot = open.back();
    open.pop_back();
    for (const int i : graph.at(slot)) {
      double& other_m = longest_m[graph.ranges()[i].other(slot)];
      other_m = std::min(other_m, std::max(longest_m[slot], lengths_m[i]));
    }
  }
  return longest_m;
}

}  // namespace canopy::relative_nav
