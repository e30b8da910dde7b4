#include "neighbourhood/standing.h"

#include <utility>

#include "neighbourhood/placement.h"
#include "neighbourhood/planar.h"
#include "neighbourhood/trust.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kUneasyShare = 0.15;  // of outliers among a device's ranges

// No range is much too short, so if one is, one of its ends is in the wrong place. Returns the worst such
// error that cannot be put down to the other end.
double conflict_m(int slot, const Solved& solved) {
  constexpr double kLeastM = 30;
  constexpr double kLeastSigmas = 6;
  double worst_m = 0;
  for (const int i : solved.graph.at(slot)) {
    const Range& range = solved.graph.ranges()[i];
    const int other = range.other(slot);
    if (!solved.layout.holds(range) || solved.layout.places[other].biased ||
        solved.findings.suspicions[other].lost())
      continue;
    const Misfit misfit = solved.layout.misfit(range);
    if (misfit.residual_m < -kLeastM && misfit.sigmas2() > square(kLeastSigmas))
      worst_m = std::max(worst_m, -misfit.residual_m);
  }
  return worst_m;
}

double farthest_rival_m(int slot, const Solved& solved) {
  constexpr double kElsewhereChi2 = 25;
  // This device's own rival costs it the fix, and ranges that pin it down well can outvote one sky position.
  constexpr double kSurelyElsewhereChi2 = 100;
  constexpr double kPinnedM2 = 9;
  // In a smaller one every device has few ties, and the tails of its ranges answer for that.
  constexpr std::size_t kLargeLayout = 16;

  const Layout& layout = solved.layout;
  const RangeGraph& graph = solved.graph;
  const Suspicion& suspicion = solved.findings.suspicions[slot];
  double rival_m = solved.findings.rivals_m[slot];
  if (suspicion.lost()) rival_m = std::max(rival_m, 2 * suspicion.outlier_m);
  if (slot == kSelf && !layout.places[slot].biased) rival_m = std::max(rival_m, conflict_m(slot, solved));
  // A suspect's freedoms can half explain the wrong fault.
  if (layout.places[slot].suspect() && suspicion.outlier_share > kUneasyShare) {
    rival_m = std::max(rival_m, suspicion.outlier_m);
  }
  if (graph.degree(slot) < kLeastTies && graph.connected().count() > kLargeLayout) {
    rival_m = std::max(rival_m, std::sqrt(extent_m2(layout, true).trace()) * 2);
  }
  if (const std::optional<Hint>& hint = solved.hints[slot]) {
    const Vec2& position_m = layout.places[slot].position_m;
    const bool pinned =
        slot == kSelf && graph.degree(slot) >= 2 * kLeastTies && suspicion.bias_variance_m2 < kPinnedM2;
    if (hint->chi2(position_m) > (pinned ? kSurelyElsewhereChi2 : kElsewhereChi2)) {
      rival_m = std::max(rival_m, (hint->position_m - position_m).norm() + 2 * std::sqrt(hint->variance_m2));
    }
  }
  return rival_m;
}

// So many peers, so far round this device, agree on its place that no bias or few wrong ranges could fake it.
bool is_pinned(const Standing& self, const Solved& solved) {
  constexpr int kLeastDegree = 20;
  constexpr double kMostBiasM2 = 16;
  return solved.trusted && self.continuous && self.rival_m == 0 && !solved.layout.places[kSelf].drifting &&
         solved.graph.degree(kSelf) >= kLeastDegree && self.suspicion.bias_variance_m2 < kMostBiasM2 &&
         self.suspicion.outlier_share <= kUneasyShare;
}

}  // namespace

void Standings::expect_step(int slot, const Vec2& step_m, double variance_m2, double dt_s) {
  expected_[slot].position_m += step_m + expected_[slot].drift_m_s * dt_s;
  step_m2_[slot] = variance_m2;
}

void Standings::assess(const Solved& solved) {
  constexpr double kWalkMS = 4;  // two that walk apart
  const BySlot<double> reach_m = reaches_m(solved.graph, solved.layout, solved.upset ? kCarryMS : kWalkMS);
  const Adjustment::Variances variances =
      solved.adjustment != nullptr ? solved.adjustment->variances() : Adjustment::Variances{};
  for (int slot = 0; slot < kSlots; ++slot) {
    const double rival_m = solved.layout.places[slot].placed ? farthest_rival_m(slot, solved) : 0;
    standings_[slot] = {variances.position_m2[slot], variances.drift_m2_s2[slot], rival_m, reach_m[slot],
                        solved.findings.suspicions[slot]};
  }
  const bool was_placed = expected_[kSelf].placed;
  check_continuity(solved.graph, solved.layout);
  serve_probation(solved.layout.places[kSelf], was_placed);
  limit_biases(solved);
  if (is_pinned(standings_[kSelf], solved)) probation_ = 0;
}

// A device that has jumped once may hop between two places. Only epochs in which it fits count, and a bias
// can explain a wrong place away unless it began while the place was known.
void Standings::serve_probation(const Place& self, bool was_placed) {
  constexpr int kEpochsAfterJump = 3;
  const Standing& standing = standings_[kSelf];
  if (!standing.continuous) {
    probation_ = was_placed ? kEpochsAfterJump : 1;
  } else if (probation_ > 0 && self.bias_m <= kSamePlaceM &&
             standing.suspicion.outlier_share <= kUneasyShare) {
    --probation_;
  }
}

// The anchors keep the frame from turning, so it slips only by the errors of their predicted steps.
void Standings::check_continuity(const RangeGraph& graph, const Layout& layout) {
  constexpr double kJumpM = 8;
  constexpr double kCreepM2 = 0.1 * 0.1;
  MatchMoments arms;
  MatchMoments slips;
  const BySlot<Place> before = std::exchange(expected_, layout.places);
  const SlotSet anchors = anchors_of(graph, layout);
  int kept = 0;
  int continuous = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout.places[slot];
    standings_[slot].continuous =
        place.placed && before[slot].placed && (place.position_m - before[slot].position_m).norm() < kJumpM;
    kept += place.placed && before[slot].placed ? 1 : 0;
    if (!standings_[slot].continuous) continue;
    ++continuous;
    if (!anchors[slot]) continue;
    arms.add({place.position_m, place.position_m, 0}, 1);
    slips.add({place.position_m, place.position_m, 0},
              kCreepM2 + step_m2_[slot] + standings_[slot].drift_m2_s2);
  }
  // If most have moved, those that seem not to have are no guide to the frame.
  if (2 * continuous < kept) {
    for (Standing& standing : standings_) standing.continuous = false;
  }
  slip_rad_ = std::sqrt(slips.leverage() + kCreepM2) / (arms.leverage() + 1);
  // With nobody known to be at rest, nothing stops the frame from spinning.
  if (is_adrift(graph, layout)) slip_rad_ += kSuspectDriftMS / 2 / std::sqrt(arms.leverage() + 1);
}

// A bias begins with a step, so one that was once ruled out stays so until the ranges step or the place does.
void Standings::limit_biases(const Solved& solved) {
  constexpr double kSmallestStepM2 = 2;
  constexpr double kGrowth = 1.02;
  const double step_m2 = kSmallestStepM2 + solved.layout.spread_m2;
  for (int slot = 0; slot < kSlots; ++slot) {
    Standing& standing = standings_[slot];
    double& variance_m2 = standing.suspicion.bias_variance_m2;
    const bool steady = standing.continuous && solved.trusted && !solved.layout.places[slot].suspect();
    const double limit_m2 = std::max(kGrowth * bias_limits_m2_[slot], step_m2);
    if (steady) variance_m2 = std::min(variance_m2, limit_m2);
    bias_limits_m2_[slot] = variance_m2;
  }
}

}  // namespace canopy::neighbourhood
