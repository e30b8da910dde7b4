#include "relative_nav/layout/paths.h"

#include <limits>

#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

constexpr double kPartingMS = 4;  // two that walk apart
constexpr int kMostPasses = 3;    // over the ranges, each of which adds at least a hop to the paths

Eigen::MatrixXf shortest_paths_m(const RangeGraph& graph, const BySlot<int>& rows, int size) {
  constexpr float kFarM = 1e9;
  Eigen::MatrixXf paths_m = Eigen::MatrixXf::Constant(size, size, kFarM);
  paths_m.diagonal().setZero();
  for (const Range& range : graph.ranges()) {
    if (!graph.connected()[range.from]) continue;
    const int a = rows[range.from];
    const int b = rows[range.to];
    paths_m(a, b) = paths_m(b, a) = std::min(paths_m(a, b), static_cast<float>(range.flat_m()));
  }
  for (int via = 0; via < size; ++via) {
    for (int end = 0; end < size; ++end) {
      paths_m.col(end) = paths_m.col(end).array().min(paths_m.col(via).array() + paths_m(via, end));
    }
  }
  return paths_m;
}

// The two leading eigenvectors, each times the root of its value, by orthogonal iteration.
Eigen::MatrixX2f leading_plane(const Eigen::MatrixXf& gram) {
  constexpr int kIterations = 30;
  // Keeps the negative eigenvalues, which noise makes, from outgrowing a small second one.
  const float shift = 0.1F * gram.norm() + 1;
  Eigen::MatrixX2f plane(gram.rows(), 2);
  for (int i = 0; i < plane.rows(); ++i) plane.row(i) << std::sin(1.0F + i * i), std::cos(2.4F * i);
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    for (int axis = 0; axis < 2; ++axis) plane.col(axis) = gram * plane.col(axis) + shift * plane.col(axis);
    plane.col(0).normalize();
    plane.col(1) -= plane.col(0).dot(plane.col(1)) * plane.col(0);
    plane.col(1).normalize();
  }
  for (int axis = 0; axis < 2; ++axis) {
    plane.col(axis) *= std::sqrt(std::max(plane.col(axis).dot(gram * plane.col(axis)), 1.0F));
  }
  return plane;
}

}  // namespace

void embed(const RangeGraph& graph, Layout& layout) {
  BySlot<int> rows{};
  int size = 0;
  for (int slot = 0; slot < kSlots; ++slot) rows[slot] = graph.connected()[slot] ? size++ : -1;
  Eigen::MatrixXf gram = -0.5F * shortest_paths_m(graph, rows, size).array().square();
  gram.rowwise() -= gram.colwise().mean().eval();
  gram.colwise() -= gram.rowwise().mean().eval();
  const Eigen::MatrixX2f plane = leading_plane(gram);
  for (int slot = 0; slot < kSlots; ++slot) {
    layout.places[slot] = {};
    if (rows[slot] < 0) continue;
    layout.places[slot].placed = true;
    layout.places[slot].position_m = plane.row(rows[slot]).cast<double>();
  }
}

BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout) {
  BySlot<double> reach_m;
  reach_m.fill(std::numeric_limits<double>::infinity());
  reach_m[kSelf] = 0;
  std::vector<double> lengths_m;
  lengths_m.reserve(graph.ranges().size());
  for (const Range& range : graph.ranges()) {
    const Vec2 drift_m_s = layout.places[range.to].drift_m_s - layout.places[range.from].drift_m_s;
    lengths_m.push_back(std::max(0.0, range.range_m) + kSigmas * std::sqrt(range.noise_m2) +
                        (kPartingMS + drift_m_s.norm()) * std::abs(range.dt_s));
  }
  for (int pass = 0; pass < kMostPasses; ++pass) {
    for (std::size_t i = 0; i < lengths_m.size(); ++i) {
      const Range& range = graph.ranges()[i];
      reach_m[range.to] = std::min(reach_m[range.to], reach_m[range.from] + lengths_m[i]);
      reach_m[range.from] = std::min(reach_m[range.from], reach_m[range.to] + lengths_m[i]);
    }
  }
  return reach_m;
}

// Prim's algorithm.
BySlot<double> bottlenecks_m(const RangeGraph& graph) {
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
      const Range& range = graph.ranges()[i];
      double& other_m = longest_m[range.other(slot)];
      other_m = std::min(other_m, std::max(longest_m[slot], range.range_m));
    }
  }
  return longest_m;
}

}  // namespace canopy::relative_nav
