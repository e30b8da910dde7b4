#include "relative_nav/layout/solver.h"

#include "base/statistics.h"
#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/paths.h"
#include "relative_nav/layout/placement.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// Two layouts that agree differ by about this at each device.
constexpr double kSameLayoutM2 = 25;
// An anchor is held by this many others, and lies within so many radii of the core.
constexpr int kLeastDegree = 4;
constexpr double kMostRadii = 4;
// A step this small, as a root mean square, is within the noise of the places.
constexpr double kSettledM = 0.6;
// A rebuilt layout starts from the sky if most positions are this good, and keeps biases this large.
constexpr double kUsefulSkyM = 40;
constexpr double kClearBiasM = 2 * kSamePlaceM;
constexpr int kRebuildSteps = 6;
// Heights are doubted in a layout this much longer than it is high, since a narrow tower fits as well lying
// flat; up to the step that two venues' barometers make; and where they change the ranges by half their
// noise.
constexpr double kLeastRatio = 1.5;
constexpr double kMostHeightM = 20;
constexpr double kLeastBendM = 0.5;
// The scale is doubted if so many sky positions shrink the layout by this share, and this many deviations.
constexpr std::size_t kLeastToShowScale = 8;
constexpr double kLeastStretch = 0.05;
constexpr double kScaleSigmas = 3;
// The mean weighted square of a Gaussian residual under this loss.
constexpr double kGaussianMean = 0.75;
// The spread's limits, which span the envelope; the spare pairs that outweigh its prior; its rise in an
// epoch.
constexpr double kLeastM2 = 0.3;
constexpr double kMostM2 = 225;
constexpr double kPriorPairs = 10;
constexpr double kMostRise = 0.1;

}  // namespace

CentralCircle core_of(const Layout& layout, double share) {
  const auto quantile = [&](double of, const auto& value_of) {
    BySlot<double> values;
    std::size_t count = 0;
    for (const Place& place : layout.places) {
      if (place.placed) values[count++] = value_of(place.position_m);
    }
    const auto rank = static_cast<std::size_t>(of * static_cast<double>(count));
    return count == 0 ? 0 : ranked(std::span(values).first(count), rank);
  };
  const Vec2 middle_m(quantile(0.5, [](const Vec2& point_m) { return point_m.x(); }),
                      quantile(0.5, [](const Vec2& point_m) { return point_m.y(); }));
  return {middle_m, std::sqrt(quantile(
                        share, [&](const Vec2& point_m) { return (point_m - middle_m).squaredNorm(); }))};
}

void superpose(const Layout& model, Layout& layout) {
  std::array<MatchGroup, 1> groups;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!model.places[slot].placed || !layout.places[slot].placed) continue;
    groups[0].push_back({layout.places[slot].position_m, model.places[slot].position_m, kSameLayoutM2});
  }
  const RotationFit fit = fit_either_hand(groups);
  for (Place& place : layout.places) {
    place.position_m = fit.matrix * place.position_m + fit.shifts_m[0];
    place.drift_m_s = fit.matrix * place.drift_m_s;
  }
}

SlotSet anchors_of(const RangeGraph& graph, const Layout& layout) {
  const CentralCircle core = core_of(layout);
  SlotSet placed;
  SlotSet sound;
  for (int slot = 0; slot < kSlots; ++slot) {
    placed[slot] = layout.places[slot].placed;
    sound[slot] = placed[slot] && !layout.places[slot].suspect() && graph.degree(slot) >= kLeastDegree &&
                  (layout.places[slot].position_m - core.middle_m).norm() <= kMostRadii * core.radius_m;
  }
  return 4 * sound.count() >= placed.count() && sound.count() >= 3 ? sound : placed;
}

void anneal(const RangeGraph& graph, Layout& layout) {
  const double spread_m2 = layout.spread_m2;
  for (const double slack_m : {15.0, 5.0}) {
    layout.spread_m2 = spread_m2 + square(slack_m);
    Adjustment(graph, layout, anchors_of(graph, layout)).improve(graph, layout);
  }
  layout.spread_m2 = spread_m2;
}

std::optional<Adjustment> linearise(const RangeGraph& graph, const Layout& layout) {
  Adjustment adjustment(graph, layout, anchors_of(graph, layout));
  return adjustment.ok() ? std::optional(std::move(adjustment)) : std::nullopt;
}

std::optional<Adjustment> settle(const RangeGraph& graph, Layout& layout, int most_steps) {
  for (int step = 1;; ++step) {
    std::optional<Adjustment> adjustment = linearise(graph, layout);
    if (!adjustment || adjustment->improve(graph, layout) < kSettledM || step == most_steps)
      return adjustment;
  }
}

Layout rebuild(const RangeGraph& graph, const Layout& model, const SkyPlaces& sky) {
  Layout layout = model;
  embed(graph, layout);
  superpose(model, layout);
  std::size_t seen = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& start = sky[slot];
    if (layout.places[slot].placed && start && start->variance_m2 < square(kUsefulSkyM)) ++seen;
  }
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout.places[slot];
    const std::optional<SkyPlace>& start = sky[slot];
    if (!place.placed || 2 * seen < graph.connected().count()) continue;
    place.placed = start.has_value();
    if (start) place.position_m = start->position_m;
  }
  // Those without a sky place are found from those with one.
  for (int slot = 0; slot < kSlots; ++slot) {
    if (model.places[slot].placed && !layout.places[slot].placed) locate(slot, graph, layout);
    if (model.places[slot].placed && !layout.places[slot].placed) layout.places[slot] = model.places[slot];
  }
  // A bias in a layout that fits is no accident of a wrong fold.
  const bool fits = !has_short_ranges(graph, model);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (fits && model.places[slot].bias_m > kClearBiasM) layout.places[slot] = model.places[slot];
    if (!model.places[slot].placed) layout.places[slot] = {};
  }
  layout.start_from_sky_drifts();
  anneal(graph, layout);
  settle(graph, layout, kRebuildSteps);
  superpose(model, layout);
  return layout;
}

std::optional<Layout> rebuild_on(const SkyPlaces& sky, const RangeGraph& graph, const Layout& model) {
  Layout layout = model;
  layout.guides = &sky;
  layout.places = {};
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& start = sky[slot];
    if (model.places[slot].placed && start && start->variance_m2 < square(kUsefulSkyM))
      layout.places[slot] = {.placed = true, .position_m = start->position_m};
  }
  if (layout.count() < kLeastDegree) return std::nullopt;
  layout.start_from_sky_drifts();
  place_newcomers(graph, layout, false);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (model.places[slot].placed != layout.places[slot].placed) layout.places[slot] = model.places[slot];
  }
  layout.start_from_sky_drifts();
  anneal(graph, layout);
  settle(graph, layout, kRebuildSteps);
  // The two are compared by their ranges, so both must have had the same guides.
  layout.guides = model.guides;
  settle(graph, layout, kWarmSteps);
  superpose(model, layout);
  return layout;
}

void doubt_heights(const RangeGraph& graph, Layout& layout) {
  double heights_m2 = 0;
  double ranges_m2 = 0;
  double bends_m = 0;
  const auto count = static_cast<double>(graph.ranges().size());
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const double length_m =
        std::max(1.0, range.range_m - layout.places[range.from].bias_m - layout.places[range.to].bias_m);
    heights_m2 += range.height_m2 / count;
    ranges_m2 += square(length_m) / count;
    bends_m += std::min(range.height_m2 / 2 / length_m, std::sqrt(range.height_m2)) / count;
  }
  layout.doubts_heights = ranges_m2 > square(kLeastRatio) * heights_m2 && heights_m2 < square(kMostHeightM) &&
                          bends_m > kLeastBendM;
  if (!layout.doubts_heights) layout.height_share = 1;
}

void doubt_scale(const SkyPlaces& sky, Layout& layout) {
  MatchMoments sums;
  const MatchGroup matches = matches_of(sky, layout);
  for (const Match& match : matches) {
    const double chi2 = (match.target_m - match.source_m).squaredNorm() / match.variance_m2;
    sums.add(match, match_weight(chi2) / match.variance_m2);
  }
  if (matches.size() < kLeastToShowScale) return;
  const double shrink = 1 - sums.moments().trace() / sums.leverage();
  const bool is_too_large = shrink > std::max(kLeastStretch, kScaleSigmas / std::sqrt(sums.leverage()));
  layout.doubts_scale = is_too_large || layout.stretch > kLeastStretch;
  if (!layout.doubts_scale) layout.stretch = 0;
}

void learn_spread(const RangeGraph& graph, const SlotSet& excused, Layout& layout) {
  double sum = 0;
  double count = 0;
  double variance_m2 = 0;
  double pairs = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range) || range.touches(excused)) continue;
    const RangeResidual misfit = layout.misfit(range);
    sum += misfit.weight() * square(misfit.residual_m);
    variance_m2 += misfit.variance_m2;
    pairs += 1.0 / range.repeats;
    ++count;
  }
  const double unknowns = 2 * static_cast<double>(layout.count()) - 3;
  const double spare = std::max(0.0, pairs - unknowns);
  if (count <= unknowns + 1) return;
  const double excess = sum / (count - unknowns) / kGaussianMean - 1;
  const double trust = spare / (spare + kPriorPairs);
  // Blocked paths do not worsen suddenly, so a fault must not pass for that.
  const double most_rise_m2 = layout.spread_m2 * (kMostRise + 2.0 / square(++layout.spread_lessons));
  const double change_m2 = std::min(trust * excess * variance_m2 / count * pairs / count, most_rise_m2);
  layout.spread_m2 =
      std::clamp(layout.spread_m2 + change_m2, kLeastM2 + (1 - trust) * Layout().spread_m2, kMostM2);
}

}  // namespace canopy::relative_nav
