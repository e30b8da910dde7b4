#include "neighbourhood/placement.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <algorithm>
#include <limits>

#include "neighbourhood/suspicion.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {
namespace {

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
  Place place;
  double loss;
};

// The peers at the other ends of a device's ranges.
struct Surroundings {
  Vec2 middle_m = Vec2::Zero();  // from the device
  Mat2 scatter_m2 = Mat2::Zero();
  double variance_m2 = 0;  // of a range
};

Surroundings surroundings_of(int slot, const RangeGraph& graph, const Layout& layout) {
  Surroundings around;
  const auto count =
      std::ranges::count_if(graph.at(slot), [&](int i) { return layout.holds(graph.ranges()[i]); });
  const double share = 1.0 / static_cast<double>(std::max<std::ptrdiff_t>(count, 1));
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const Vec2 offset_m = layout.places[range.other(slot)].position_m - layout.places[slot].position_m;
    around.middle_m += share * offset_m;
    around.scatter_m2 += share * offset_m * offset_m.transpose();
    around.variance_m2 += share * (range.noise_m2 + layout.spread_m2);
  }
  around.scatter_m2 -= around.middle_m * around.middle_m.transpose();
  return around;
}

// Half of them. The rest may be misplaced, or be outvoted.
Core core_of_peers(int slot, const RangeGraph& graph, const Layout& layout) {
  std::vector<Vec2> peers_m;
  for (const int i : graph.at(slot)) {
    const Place& peer = layout.places[graph.ranges()[i].other(slot)];
    if (peer.placed) peers_m.push_back(peer.position_m);
  }
  return peers_m.empty() ? Core{layout.places[slot].position_m, 0} : core_of(std::move(peers_m), 0.5);
}

// Searches the minima of one device's ranges, with the others held still.
class Search {
 public:
  Search(int slot, const RangeGraph& graph, Layout& layout, const std::optional<Hint>& hint)
      : slot_(slot), graph_(graph), layout_(layout), place_(layout.places[slot]), hint_(hint) {}

  void keep_present() { minima_.push_back({place_, loss()}); }

  // With slack, the first steps are nearly least squares, which reach further.
  void descend(const Place& start, double slack_m) {
    constexpr int kSteps = 8;
    place_ = start;
    for (int count = 0; count < kSteps; ++count, slack_m /= 3) {
      if (step(slack_m) < 0.3 && slack_m < 1) break;
    }
    keep_present();
  }

  // The first is kept unless another is clearly better, so that a device does not hop between equals.
  double choose() {
    constexpr double kClearLoss = 3;
    const Minimum* best = &*std::ranges::min_element(minima_, {}, &Minimum::loss);
    if (minima_[0].loss < best->loss + kClearLoss) best = minima_.data();
    place_ = best->place;
    double rival_m = 0;
    for (const Minimum& minimum : minima_) {
      if (minimum.loss > best->loss + kDecisiveLoss) continue;
      rival_m = std::max(rival_m, (minimum.place.position_m - place_.position_m).norm());
    }
    // One minimum, reached from two sides, does not come out at quite one point.
    return rival_m > kSamePlaceM ? rival_m : 0;
  }

  void take_last_unless(double worse_by) {
    place_ = (minima_.back().loss < minima_[0].loss + worse_by ? minima_.back() : minima_[0]).place;
  }

 private:
  double loss() const {
    // A range that a bias has put out of use must not count as a good fit.
    constexpr double kUnusedLoss = 2;
    double sum = kFaultLoss * ((place_.biased ? 1 : 0) + (place_.drifting ? 1 : 0));
    if (hint_) sum += match_loss(hint_->chi2(place_.position_m));
    for (const int i : graph_.at(slot_)) {
      const Range& range = graph_.ranges()[i];
      sum += layout_.holds(range) ? layout_.misfit(range).loss() : kUnusedLoss;
    }
    return sum;
  }

  double step(double slack_m) {
    constexpr double kDamping = 0.01;
    Mat3 normal = Mat3::Zero();
    Vec3 right = Vec3::Zero();
    for (const int i : graph_.at(slot_)) {
      const Range& range = graph_.ranges()[i];
      if (!layout_.holds(range)) continue;
      Misfit misfit = layout_.misfit(range);
      misfit.variance_m2 += square(slack_m);
      Vec3 gradient(0, 0, place_.biased ? 1 : 0);
      gradient.head<2>() = slot_ == range.to ? misfit.gradient : Vec2(-misfit.gradient);
      const Vec3 weighted = misfit.weight() * gradient;
      normal += weighted * gradient.transpose();
      right += weighted * misfit.residual_m;
    }
    const Vec3 move_m = (normal + (kDamping * normal.trace() + 1e-9) * Mat3::Identity()).inverse() * right;
    place_.position_m += move_m.head<2>();
    place_.bias_m = std::max(0.0, place_.bias_m + move_m.z());
    return move_m.norm();
  }

  int slot_;
  const RangeGraph& graph_;
  Layout& layout_;
  Place& place_;
  std::optional<Hint> hint_;
  std::vector<Minimum> minima_;
};

}  // namespace

Core core_of(std::vector<Vec2> points_m, double share) {
  Vec2 middle_m = Vec2::Zero();
  if (points_m.empty()) return {middle_m, 0};
  for (const int axis : {0, 1}) {
    const auto median = points_m.begin() + std::ssize(points_m) / 2;
    std::ranges::nth_element(points_m, median, {}, [&](const Vec2& point_m) { return point_m[axis]; });
    middle_m[axis] = (*median)[axis];
  }
  const auto edge =
      points_m.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(points_m.size()));
  std::ranges::nth_element(points_m, edge, {},
                           [&](const Vec2& point_m) { return (point_m - middle_m).squaredNorm(); });
  return {middle_m, (*edge - middle_m).norm()};
}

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

double locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<Hint>& hint) {
  constexpr int kStarts = 5;
  const Range* nearest = nullptr;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.places[range.other(slot)].placed) continue;
    if (nearest == nullptr || range.range_m < nearest->range_m) nearest = &range;
  }
  if (nearest == nullptr) return 0;

  Search search(slot, graph, layout, hint);
  Place& place = layout.places[slot];
  if (place.placed) search.keep_present();
  const Vec2 centre_m = layout.places[nearest->other(slot)].position_m;
  const double radius_m = flat_m(*nearest);
  for (int start = 0; start < kStarts; ++start) {
    const double angle = 2 * kPi * start / kStarts + slot;
    search.descend(
        {.placed = true, .position_m = centre_m + radius_m * Vec2(std::cos(angle), std::sin(angle))},
        10 + radius_m / 2);
  }
  if (hint) {
    search.descend({.placed = true, .position_m = hint->position_m}, std::sqrt(hint->variance_m2));
    // Its ranges may be too long for where the sky puts it.
    place = {.placed = true, .biased = true, .position_m = hint->position_m};
    place.bias_m = median_residual_m(slot, graph, layout);
    if (square(std::max(place.bias_m, 0.0)) > 4 * hint->variance_m2)
      search.descend(Place(place), std::sqrt(hint->variance_m2));
  }
  return search.choose();
}

double try_flip(int slot, const RangeGraph& graph, Layout& layout, const std::optional<Hint>& hint) {
  // With this many neighbours, this many standard deviations off their line, the image cannot fit.
  constexpr int kSafeDegree = 8;
  constexpr double kSafeSigmas = 6;
  constexpr double kLineSigmas = 2.5;
  constexpr double kFarM = 40;
  const Vec2 here_m = layout.places[slot].position_m;
  const auto [mean_m, scatter_m2, variance_m2] = surroundings_of(slot, graph, layout);
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(scatter_m2);
  if (graph.degree(slot) >= kSafeDegree && axes.eigenvalues()[0] > square(kSafeSigmas) * variance_m2)
    return 0;

  const Vec2 across = axes.eigenvectors().col(0);
  Place image = layout.places[slot];
  image.position_m += 2 * across.dot(mean_m) * across;
  image.drift_m_s -= 2 * across.dot(image.drift_m_s) * across;
  Search search(slot, graph, layout, hint);
  search.keep_present();
  search.descend(image, 0);
  // Neighbours that lie in a line, within their noise, bend it to suit whichever side a far device is put on.
  const double apart_m = (image.position_m - here_m).norm();
  const bool sided = hint && hint->chi2(image.position_m) > hint->chi2(here_m) + 2 * kDecisiveLoss &&
                     hint->variance_m2 < square(kFaintSkyM);
  const bool open = !sided && apart_m > kFarM && axes.eigenvalues()[0] < square(kLineSigmas) * variance_m2;
  return std::max(search.choose(), open ? apart_m : 0);
}

double sound_rival_m(int slot, const RangeGraph& graph, const Layout& layout,
                     const std::optional<Hint>& hint) {
  constexpr double kHuddleSigmas = 6;
  constexpr double kHuddleM = 4;
  constexpr double kSkySigmas = 6;
  const Place& place = layout.places[slot];
  if (place.bias_m <= kSamePlaceM) return 0;
  const auto [middle_m, radius_m] = core_of_peers(slot, graph, layout);
  const double sigma_m = std::sqrt(surroundings_of(slot, graph, layout).variance_m2);
  if (radius_m > kHuddleM + kHuddleSigmas * sigma_m) return 0;
  const double rival_m = place.bias_m + 2 * (middle_m - place.position_m).norm();
  if (!hint || hint->variance_m2 > square(kFaintSkyM)) return rival_m;
  const double sky_m =
      (hint->position_m - place.position_m).norm() + kSkySigmas * std::sqrt(hint->variance_m2);
  return sky_m < place.bias_m ? 0 : rival_m;
}

double unseen_approach_m(int slot, const RangeGraph& graph, const Layout& layout) {
  const auto [middle_m, radius_m] = core_of_peers(slot, graph, layout);
  const double sigma_m = std::sqrt(surroundings_of(slot, graph, layout).variance_m2 + 1e-6);
  const double curved_within_m = radius_m + square(radius_m) / (2 * sigma_m);
  return std::max(0.0, (middle_m - layout.places[slot].position_m).norm() - curved_within_m);
}

void place_inside(int slot, const RangeGraph& graph, Layout& layout) {
  // The peers have bent to suit its present place.
  constexpr double kHopelessLoss = 2 * kDecisiveLoss;
  Place& place = layout.places[slot];
  Search search(slot, graph, layout, std::nullopt);
  place.biased = true;
  search.keep_present();
  place.position_m = core_of_peers(slot, graph, layout).middle_m;
  place.bias_m = std::max(0.0, place.bias_m + median_residual_m(slot, graph, layout));
  search.descend(Place(place), 10 + place.bias_m / 2);
  search.take_last_unless(kHopelessLoss);
}

// Blocked paths and faults only lengthen a range, so noise and movement are all that must be allowed for.
BySlot<double> reaches_m(const RangeGraph& graph, const Layout& layout, double speed_m_s) {
  constexpr double kNoiseSigmas = 6;

  constexpr int kMostHops = 3;
  BySlot<double> reach_m;
  reach_m.fill(std::numeric_limits<double>::infinity());
  reach_m[kSelf] = 0;
  std::vector<double> lengths_m;
  lengths_m.reserve(graph.ranges().size());
  for (const Range& range : graph.ranges()) {
    const Vec2 drift_m_s = layout.places[range.to].drift_m_s - layout.places[range.from].drift_m_s;
    lengths_m.push_back(std::max(0.0, range.range_m + kNoiseSigmas * std::sqrt(range.noise_m2)) +
                        (speed_m_s + drift_m_s.norm()) * std::abs(range.dt_s));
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

void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy) {
  const auto ties = [&](int slot) {
    SlotSet others;
    for (const int i : graph.at(slot)) {
      const int other = graph.ranges()[i].other(slot);
      others[other] = layout.places[other].placed;
    }
    return static_cast<int>(others.count());
  };
  SlotSet refused;
  for (int round = 0; round < kSlots; ++round) {
    int best = kSelf;
    int most_ties = 0;
    for (int slot = 0; slot < kSlots; ++slot) {
      if (!graph.connected()[slot] || layout.places[slot].placed || refused[slot]) continue;
      if (const int count = ties(slot); count > most_ties) std::tie(best, most_ties) = std::pair(slot, count);
    }
    if (most_ties < (choosy ? kLeastTies : 1)) return;
    const double rival_m = locate(best, graph, layout);
    // One that has two places to choose from would lead others astray, and waits for more ranges.
    refused[best] = choosy && rival_m > 0 && most_ties < 2 * kLeastTies;
    if (refused[best]) layout.places[best] = {};
  }
}

}  // namespace canopy::neighbourhood
