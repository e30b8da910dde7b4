#include "relative_nav/layout/consistency.h"

#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {

bool has_short_ranges(const RangeGraph& graph, const Layout& layout) {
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

bool has_new_misfit(const RangeGraph& graph, const Layout& layout) {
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

bool is_contradicted(const SkyPlaces& sky, const Layout& layout) {
  constexpr double kOutlierChi2 = 16;
  constexpr double kShare = 0.1;
  double count = 0;
  double outliers = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky[slot];
    if (!seen || !layout.places[slot].placed) continue;
    ++count;
    if (seen->chi2(layout.places[slot].position_m) > kOutlierChi2) ++outliers;
  }
  return outliers > 1 + kShare * count;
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

}  // namespace canopy::relative_nav
