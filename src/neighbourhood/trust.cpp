#include "neighbourhood/trust.h"

#include <Eigen/Eigenvalues>

#include "neighbourhood/planar.h"
#include "neighbourhood/suspicion.h"

namespace canopy::neighbourhood {
namespace {

// What it would add to the loss to mirror the devices past `cut_m` on the second axis. That changes a range
// of length L between devices at y1 and y2 off the line through the two sides' middles by 2 y1 y2 / L.
double fold_loss(const RangeGraph& graph, const Layout& layout, const Mat2& axes, double cut_m) {
  constexpr double kMostLoss = 3;
  struct Crossing {
    Vec2 across_m;  // of the end before the cut, and of the one past it
    const Range* range;
  };
  std::vector<Crossing> crossings;
  Vec2 sum_m = Vec2::Zero();
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const Vec2 from_m = axes.transpose() * layout.places[range.from].position_m;
    const Vec2 to_m = axes.transpose() * layout.places[range.to].position_m;
    if ((from_m.y() < cut_m) == (to_m.y() < cut_m)) continue;
    crossings.push_back(
        {from_m.y() < cut_m ? Vec2(from_m.x(), to_m.x()) : Vec2(to_m.x(), from_m.x()), &range});
    sum_m += crossings.back().across_m;
  }
  double loss = 0;
  for (const auto& [across_m, range] : crossings) {
    const double change_m =
        2 * (across_m - sum_m / static_cast<double>(crossings.size())).prod() / std::max(range->range_m, 1.0);
    loss += std::min(kMostLoss / range->repeats,
                     square(change_m) / (range->noise_m2 + layout.spread_m2 * range->repeats) / 2);
  }
  return loss;
}

}  // namespace

bool is_strained(const RangeGraph& graph, const Layout& layout) {
  constexpr double kShortSigmas = 4;
  constexpr double kLeastShortM = 10;
  constexpr double kMostShare = 0.015;
  double count = 0;
  double short_count = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range) || layout.places[range.from].biased || layout.places[range.to].biased) continue;
    const Misfit misfit = layout.misfit(range);
    ++count;
    if (misfit.residual_m < -kLeastShortM && misfit.sigmas2() > square(kShortSigmas)) ++short_count;
  }
  return short_count > kMostShare * count;
}

bool is_upset(const RangeGraph& graph, const Layout& layout) {
  constexpr double kSigmas = 4.5;
  constexpr double kOldBeforeS = -1.4;
  constexpr double kMostLoss = 4;
  // Losses have about this mean and variance where all is well.
  constexpr double kUsualLoss = 0.55;
  constexpr double kPriorRanges = 10;
  double old_count = kPriorRanges;
  double old_sum = kPriorRanges * kUsualLoss;
  double old_squares = kPriorRanges * (kUsualLoss + square(kUsualLoss));
  double new_count = 0;
  double new_sum = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    Misfit misfit = layout.misfit(range);
    misfit.variance_m2 = range.noise_m2 + layout.spread_m2;
    const double loss = std::min(misfit.loss(), kMostLoss);
    if (range.dt_s > kNewS) {
      ++new_count;
      new_sum += loss;
    } else if (range.dt_s < kOldBeforeS) {
      ++old_count;
      old_sum += loss;
      old_squares += square(loss);
    }
  }
  if (new_count == 0) return false;
  const double old_mean = old_sum / old_count;
  const double variance = old_squares / old_count - square(old_mean);
  return new_sum / new_count - old_mean > kSigmas * std::sqrt(variance * (1 / new_count + 1 / old_count));
}

bool is_contradicted(const Hints& hints, const Layout& layout, double share) {
  constexpr double kOutlierChi2 = 16;

  double count = 0;
  double outliers = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<Hint>& hint = hints[slot];
    if (!hint || !layout.places[slot].placed) continue;
    ++count;
    if (hint->chi2(layout.places[slot].position_m) > kOutlierChi2) ++outliers;
  }
  return outliers > 1 + share * count;
}

bool is_sparse(const RangeGraph& graph, const Layout& layout) {
  constexpr double kEnoughDegree = 12;
  constexpr double kEnoughShare = 0.45;
  double count = 0;
  double degrees = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    ++count;
    degrees += graph.degree(slot);
  }
  return degrees < count * std::min(kEnoughDegree, kEnoughShare * (count - 1));
}

double redundancy(const RangeGraph& graph, const Layout& layout) {
  double pairs = 0;
  for (const Range& range : graph.ranges()) pairs += layout.holds(range) ? 1.0 / range.repeats : 0;
  return std::max(0.0, pairs - 2 * static_cast<double>(layout.count()) + 3);
}

Vec2 fold_direction(const RangeGraph& graph, const Layout& layout) {
  constexpr double kSafeLoss = 50;
  constexpr std::size_t kCuts = 6;
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(layout, true));
  if (4 * axes.eigenvalues()[0] >= axes.eigenvalues()[1]) return Vec2::Zero();

  std::vector<double> along_m;
  for (const Place& place : layout.places) {
    if (place.placed) along_m.push_back(axes.eigenvectors().col(1).dot(place.position_m));
  }
  std::ranges::sort(along_m);
  const double own_m = axes.eigenvectors().col(1).dot(layout.places[kSelf].position_m);
  // Each cut lies in the widest gap of its part of the row.
  for (std::size_t part = 0; part < kCuts; ++part) {
    const std::size_t gaps = along_m.size() - 1;
    std::size_t end = part * gaps / kCuts + 1;
    for (std::size_t i = end; i <= (part + 1) * gaps / kCuts; ++i) {
      if (along_m[i] - along_m[i - 1] > along_m[end] - along_m[end - 1]) end = i;
    }
    const double cut_m = (along_m[end - 1] + along_m[end]) / 2;
    // So few on the far side cannot have decided the mirror image for this one.
    if (kCuts * (own_m < cut_m ? along_m.size() - end : end) < along_m.size()) continue;
    if (fold_loss(graph, layout, axes.eigenvectors(), cut_m) < kSafeLoss) return axes.eigenvectors().col(0);
  }
  return Vec2::Zero();
}

Mat2 extent_m2(const Layout& layout, bool with_drifting) {
  MatchMoments arms;
  double count = 0;
  for (const Place& place : layout.places) {
    if (!place.placed || (place.drifting && !with_drifting)) continue;
    arms.add({place.position_m, place.position_m, 0}, 1);
    ++count;
  }
  return arms.moments() / std::max(count, 1.0);
}

}  // namespace canopy::neighbourhood
