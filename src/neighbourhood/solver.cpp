#include "neighbourhood/solver.h"

#include "neighbourhood/placement.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {
namespace {

// Turns, mirrors and shifts `layout` onto as much of `model` as it can.
void superpose(const Layout& model, Layout& layout) {
  constexpr double kVarianceM2 = 25;
  std::array<MatchGroup, 1> groups;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!model.places[slot].placed || !layout.places[slot].placed) continue;
    groups[0].push_back({layout.places[slot].position_m, model.places[slot].position_m, kVarianceM2});
  }
  const TurnFit direct = fit_turn(groups, false, Mat2::Identity());
  const TurnFit mirrored = fit_turn(groups, true, Mat2::Identity());
  const TurnFit& fit = mirrored.loss < direct.loss ? mirrored : direct;
  for (Place& place : layout.places) {
    place.position_m = fit.matrix * place.position_m + fit.shifts_m[0];
    place.drift_m_s = fit.matrix * place.drift_m_s;
  }
}

}  // namespace

SlotSet anchors_of(const RangeGraph& graph, const Layout& layout) {
  constexpr int kLeastDegree = 4;
  SlotSet placed;
  SlotSet sound;
  for (int slot = 0; slot < kSlots; ++slot) {
    placed[slot] = layout.places[slot].placed;
    sound[slot] = placed[slot] && !layout.places[slot].suspect() && graph.degree(slot) >= kLeastDegree;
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

std::optional<Adjustment> settle(const RangeGraph& graph, Layout& layout, int most_steps) {
  constexpr double kSettledM = 0.6;
  for (int step = 1;; ++step) {
    Adjustment adjustment(graph, layout, anchors_of(graph, layout));
    if (!adjustment.ok()) return std::nullopt;
    if (adjustment.improve(graph, layout) < kSettledM || step == most_steps) return adjustment;
  }
}

Layout rebuild(const RangeGraph& graph, const Layout& model) {
  constexpr int kSteps = 5;
  Layout layout = model;
  embed(graph, layout);
  superpose(model, layout);
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = model.places[slot];
    if (!place.suspect()) continue;
    const Vec2 position_m = place.biased ? place.position_m : layout.places[slot].position_m;
    layout.places[slot] = place;
    layout.places[slot].position_m = position_m;
  }
  anneal(graph, layout);
  settle(graph, layout, kSteps);
  superpose(model, layout);
  return layout;
}

}  // namespace canopy::neighbourhood
