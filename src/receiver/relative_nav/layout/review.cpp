#include "relative_nav/layout/review.h"

#include "relative_nav/layout/placement.h"

namespace canopy::relative_nav {
namespace {

struct Verdicts {
  bool accused = false;
  bool cleared = false;
};

// Looks for devices in the wrong minimum, and notes the rival of each. True if any moved.
bool seek_better_places(const RangeGraph& graph, const SkyPlaces& sky, Layout& layout, Findings& findings) {
  constexpr double kMovedM = 3;
  constexpr double kElsewhereChi2 = 16;
  // A triangle's only rival is its mirror image, which is the frame's affair.
  const bool has_rivals = graph.connected().count() > 3;
  bool moved = false;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    findings.minima[slot] = {};
    if (!place.placed || !has_rivals) continue;
    const Vec2 before_m = place.position_m;
    const std::optional<SkyPlace>& seen = sky[slot];
    const bool search_widely = slot == kSelf || place.bias_m > kSamePlaceM || findings.tests[slot].lost() ||
                               findings.tests[slot].bias_variance_m2 > square(kSamePlaceM) ||
                               (seen && seen->chi2(before_m) > kElsewhereChi2);
    findings.minima[slot] = try_flip(slot, graph, layout, seen);
    if (search_widely) findings.minima[slot].include(locate(slot, graph, layout, seen));
    moved |= (place.position_m - before_m).norm() > kMovedM;
  }
  return moved;
}

// Gives each device the freedoms that its ranges call for, and takes away those that they do not.
Verdicts judge_places(const RangeGraph& graph, const Findings& findings, const SlotSet& untried,
                      Layout& layout) {
  constexpr double kAccuseChi2 = 20;
  constexpr double kClearChi2 = 9;

  Verdicts verdicts;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout.places[slot];
    if (!place.placed) continue;
    const FaultTest& test = findings.tests[slot];
    const Place before = place;
    const bool clearable = !test.lost() && !untried[slot];
    if (test.lost() && !(place.drifting && place.biased)) suspect_of_all(slot, graph, layout);
    if (test.drift_chi2 > kAccuseChi2) place.drifting = true;
    if (test.bias_chi2 > kAccuseChi2) place.biased = true;
    if (clearable && test.drift_chi2 < kClearChi2) place.drifting = false;
    if (clearable && test.bias_chi2 < kClearChi2) place.biased = false;
    if (!place.drifting) place.drift_m_s.setZero();
    if (!place.biased) place.bias_m = 0;
    verdicts.accused |= place.drifting > before.drifting || place.biased > before.biased;
    verdicts.cleared |= place.drifting < before.drifting || place.biased < before.biased;
  }
  return verdicts;
}

}  // namespace

Findings review(const RangeGraph& graph, const SkyPlaces& sky, const SlotSet& untried, Layout& layout,
                std::optional<Adjustment>& adjustment) {
  constexpr int kMostRounds = 3;
  Findings findings;
  for (int round = 0;; ++round) {
    findings.tests = test_for_faults(graph, layout);
    if (round == kMostRounds) return findings;
    if (round == 0 && most_drift(graph, layout)) {
      rest_the_majority(layout);
      continue;
    }
    const bool moved = seek_better_places(graph, sky, layout, findings);
    const Verdicts verdicts =
        moved && round == 0 ? Verdicts{} : judge_places(graph, findings, untried, layout);
    if (!moved && !verdicts.accused && !verdicts.cleared) return findings;
    if (verdicts.accused) anneal(graph, layout);
    adjustment = settle(graph, layout, kWarmSteps);
  }
}

}  // namespace canopy::relative_nav
