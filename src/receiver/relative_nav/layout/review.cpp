#include "relative_nav/layout/review.h"

#include "relative_nav/layout/placement.h"

namespace canopy::relative_nav {
namespace {

// A freedom is given at a chi-square that noise reaches once in 20,000 tests, and taken back at 3 deviations.
constexpr double kAddChi2 = 20;
constexpr double kRemoveChi2 = 9;
constexpr int kMostRounds = 3;

struct Freedoms {
  bool added = false;
  bool removed = false;
};

// Looks for devices in the wrong minimum, and notes the other minima of each. True if any moved.
bool seek_better_places(const RangeGraph& graph, const SkyPlaces& sky, Move move, Layout& layout,
                        Findings& findings) {
  // A triangle's only other layout is its mirror image, which the orientation settles.
  const bool has_minima = graph.connected().count() > 3;
  bool moved = false;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    findings.minima[slot] = {};
    if (!place.placed || !has_minima) continue;
    const Vec2 before_m = place.position_m;
    const std::optional<SkyPlace>& seen = sky[slot];
    const bool search_widely = slot == kSelf || place.bias_m > kSamePlaceM || findings.tests[slot].lost() ||
                               findings.tests[slot].is_outside() || (seen && seen->is_elsewhere(before_m));
    findings.minima[slot] = try_flip(slot, graph, findings.tests, layout, seen, move);
    if (search_widely) findings.minima[slot].include(locate(slot, graph, layout, seen, move));
    moved |= (place.position_m - before_m).norm() > kSamePlaceM;
  }
  return moved;
}

// Gives each device the freedoms that its ranges call for, and takes away those that they do not.
Freedoms revise_freedoms(const RangeGraph& graph, const Findings& findings, const SlotSet& untried,
                         Layout& layout) {
  Freedoms freedoms;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout.places[slot];
    if (!place.placed) continue;
    const FaultTest& test = findings.tests[slot];
    const Place before = place;
    const bool removable = !test.lost() && !untried[slot];
    if (test.lost() && !(place.drifting && place.biased)) suspect_of_all(slot, graph, layout);
    if (test.drift_chi2 > kAddChi2) place.drifting = true;
    if (test.bias_chi2 > kAddChi2) place.biased = true;
    if (removable && test.drift_chi2 < kRemoveChi2 && !layout.sky_drifts_m_s[slot]) place.drifting = false;
    if (removable && test.bias_chi2 < kRemoveChi2) place.biased = false;
    if (!place.drifting) place.drift_m_s.setZero();
    if (!place.biased) place.bias_m = 0;
    freedoms.added |= place.drifting > before.drifting || place.biased > before.biased;
    freedoms.removed |= place.drifting < before.drifting || place.biased < before.biased;
  }
  return freedoms;
}

}  // namespace

Findings review(const RangeGraph& graph, const SkyPlaces& sky, const SlotSet& untried, Layout& layout,
                std::optional<Adjustment>& adjustment) {
  Findings findings;
  for (int round = 0;; ++round) {
    findings.tests = test_for_faults(graph, layout);
    if (round == kMostRounds) {
      // The layout has not come to rest. The minima must still be those of the places that it ends with.
      seek_better_places(graph, sky, Move::kNever, layout, findings);
      return findings;
    }
    if (round == 0 && most_drift(graph, layout)) {
      rest_the_majority(layout);
      continue;
    }
    const bool moved = seek_better_places(graph, sky, Move::kIfBetter, layout, findings);
    const Freedoms freedoms =
        moved && round == 0 ? Freedoms{} : revise_freedoms(graph, findings, untried, layout);
    if (!moved && !freedoms.added && !freedoms.removed) return findings;
    if (freedoms.added) anneal(graph, layout);
    adjustment = settle(graph, layout, kWarmSteps);
  }
}

}  // namespace canopy::relative_nav
