#include "neighbourhood/placement.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <algorithm>
#include <limits>
#include <utility>

namespace canopy::neighbourhood {
namespace {

// A rival whose loss is higher by this is ruled out.
constexpr double kDecisiveLoss = 18;

double flat_m(const Range& range) {
  return std::sqrt(std::max(square(range.range_m) - range.height_m2, 0.25));
}

Eigen::MatrixXf shortest_paths_m(const RangeGraph& graph, const BySlot<int>& rows, int size) {
  constexpr float kFarM = 1e9;
  Eigen::MatrixXf paths_m = Eigen::MatrixXf::Constant(size, size, kFarM);
  paths_m.diagonal().setZero();
  for (const Range& range : graph.ranges()) {
    if (!graph.connected()[range.from]) continue;
    const int a = rows[range.from];
    const int b = rows[range.to];
    paths_m(a, b) = paths_m(b, a) = std::min(paths_m(a, b), static_cast<float>(flat_m(range)));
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

struct Minimum {
  Vec2 position_m;
  double loss;
};

double own_loss(int slot, const RangeGraph& graph, const Layout& layout) {
  double sum = 0;
  for (const int i : graph.at(slot)) {
    if (const Range& range = graph.ranges()[i]; layout.holds(range)) sum += layout.misfit(range).loss();
  }
  return sum;
}

// The first steps are nearly least squares, which reach further.
Minimum descend(int slot, const Vec2& start_m, double slack_m, const RangeGraph& graph, Layout& layout) {
  constexpr int kSteps = 7;
  constexpr double kDamping = 0.02;
  Vec2& position_m = layout.places[slot].position_m;
  position_m = start_m;
  for (int step = 0; step < kSteps; ++step, slack_m /= 3) {
    Mat2 normal = Mat2::Zero();
    Vec2 right = Vec2::Zero();
    for (const int i : graph.at(slot)) {
      const Range& range = graph.ranges()[i];
      if (!layout.holds(range)) continue;
      Misfit misfit = layout.misfit(range);
      misfit.variance_m2 += square(slack_m);
      const Vec2 weighted = misfit.weight() * misfit.gradient;
      normal += weighted * misfit.gradient.transpose();
      right += weighted * (slot == range.to ? misfit.residual_m : -misfit.residual_m);
    }
    const Vec2 move_m = (normal + (kDamping * normal.trace() + 1e-9) * Mat2::Identity()).inverse() * right;
    position_m += move_m;
    if (slack_m < 1 && move_m.squaredNorm() < 0.1) break;
  }
  return {position_m, own_loss(slot, graph, layout)};
}

// The first is kept unless another is clearly better, so that a device does not hop between equals.
double choose(int slot, std::span<const Minimum> minima, Layout& layout) {
  constexpr double kClearLoss = 3;
  const Minimum* best = &*std::ranges::min_element(minima, {}, &Minimum::loss);
  if (minima[0].loss < best->loss + kClearLoss) best = minima.data();
  layout.places[slot].position_m = best->position_m;
  double doubt_m = 0;
  for (const Minimum& minimum : minima) {
    if (minimum.loss > best->loss + kDecisiveLoss) continue;
    doubt_m = std::max(doubt_m, (minimum.position_m - best->position_m).norm());
  }
  return doubt_m;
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

double locate(int slot, const RangeGraph& graph, Layout& layout) {
  constexpr int kStarts = 5;
  const Range* nearest = nullptr;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.places[range.other(slot)].placed) continue;
    if (nearest == nullptr || range.range_m < nearest->range_m) nearest = &range;
  }
  Place& place = layout.places[slot];
  const bool was_placed = std::exchange(place.placed, nearest != nullptr);
  if (nearest == nullptr) return 0;

  std::vector<Minimum> minima;
  if (was_placed) minima.push_back(descend(slot, Vec2(place.position_m), 0, graph, layout));
  const Vec2 centre_m = layout.places[nearest->other(slot)].position_m;
  const double radius_m = flat_m(*nearest);
  for (int start = 0; start < kStarts; ++start) {
    const double angle = 2 * kPi * start / kStarts + slot;
    const Vec2 start_m = centre_m + radius_m * Vec2(std::cos(angle), std::sin(angle));
    minima.push_back(descend(slot, start_m, 10 + radius_m / 2, graph, layout));
  }
  return choose(slot, minima, layout);
}

double try_flip(int slot, const RangeGraph& graph, Layout& layout) {
  // With this many neighbours, this many standard deviations off their line, the image cannot fit.
  constexpr int kSafeDegree = 8;
  constexpr double kSafeSigmas = 6;
  const Vec2 here_m = layout.places[slot].position_m;
  Vec2 mean_m = Vec2::Zero();
  Mat2 scatter_m2 = Mat2::Zero();
  double variance_m2 = 0;
  const double share = 1.0 / static_cast<double>(graph.at(slot).size());
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    const Vec2 offset_m = layout.places[range.other(slot)].position_m - here_m;
    mean_m += share * offset_m;
    scatter_m2 += share * offset_m * offset_m.transpose();
    variance_m2 += share * (range.noise_m2 + layout.spread_m2);
  }
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(scatter_m2 - mean_m * mean_m.transpose());
  if (graph.degree(slot) >= kSafeDegree && axes.eigenvalues()[0] > square(kSafeSigmas) * variance_m2)
    return 0;

  const Vec2 across = axes.eigenvectors().col(0);
  const Minimum present{here_m, own_loss(slot, graph, layout)};
  const std::array minima{present, descend(slot, here_m + 2 * across.dot(mean_m) * across, 0, graph, layout)};
  return choose(slot, minima, layout);
}

// Blocked paths and faults only lengthen a range, so noise and movement are all that must be allowed for.
BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout) {
  constexpr double kNoiseSigmas = 6;
  constexpr double kWalkMS = 4;  // two that walk apart
  constexpr int kMostHops = 3;
  BySlot<double> reach_m;
  reach_m.fill(std::numeric_limits<double>::infinity());
  reach_m[kSelf] = 0;
  std::vector<double> lengths_m;
  lengths_m.reserve(graph.ranges().size());
  for (const Range& range : graph.ranges()) {
    const Vec2 drift_m_s = layout.places[range.to].drift_m_s - layout.places[range.from].drift_m_s;
    lengths_m.push_back(std::max(0.0, range.range_m + kNoiseSigmas * std::sqrt(range.noise_m2)) +
                        (kWalkMS + drift_m_s.norm()) * std::abs(range.dt_s));
  }
  for (int hop = 0; hop < kMostHops; ++hop) {
    for (std::size_t i = 0; i < lengths_m.size(); ++i) {
      const Range& range = graph.ranges()[i];
      reach_m[range.to] = std::min(reach_m[range.to], reach_m[range.from] + lengths_m[i]);
      reach_m[range.from] = std::min(reach_m[range.from], reach_m[range.to] + lengths_m[i]);
    }
  }
  return reach_m;
}

}  // namespace canopy::neighbourhood
