#include "neighbourhood/trust.h"

#include <Eigen/Eigenvalues>

#include "neighbourhood/planar.h"

namespace canopy::neighbourhood {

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

// Mirroring one end changes a range of length L between devices at y1 and y2 off the axis by 2 y1 y2 / L.
Vec2 fold_direction(const RangeGraph& graph, const Layout& layout) {
  constexpr double kPlainSigmas = 2;
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(layout, true));
  const double length_m = 2 * std::sqrt(axes.eigenvalues()[1] + 1);
  double variance_m2 = layout.spread_m2;
  for (const Range& range : graph.ranges())
    variance_m2 += range.noise_m2 / static_cast<double>(graph.ranges().size());
  const bool thin = 4 * axes.eigenvalues()[0] < axes.eigenvalues()[1] &&
                    2 * axes.eigenvalues()[0] / length_m < kPlainSigmas * std::sqrt(variance_m2);
  return thin ? Vec2(axes.eigenvectors().col(0)) : Vec2::Zero();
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
