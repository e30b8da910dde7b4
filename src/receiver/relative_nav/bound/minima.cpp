#include "relative_nav/bound/minima.h"

#include "relative_nav/bound/folds.h"
#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/wrong_height.h"

namespace canopy::relative_nav {
namespace {

// The sky positions that chose between two layouts may be the wrong ones.
double loss_of(const Alternative& alternative, const Problem& problem) {
  const Faults& faults = problem.faults;
  BySlot<double> leads = alternative.sky_leads;
  if (faults.own_signal) leads[kSelf] = std::min(leads[kSelf], 0.0);
  return alternative.ranges_loss / kRangeOverbound + safe_lead(leads, faults.peers, problem.sound_sky);
}

double moved_m(const Alternative& alternative, const Lever& lever) {
  Vec2 sum_m = Vec2::Zero();
  for (int slot = 0; slot < kSlots; ++slot) sum_m += lever.coefficients[slot] * alternative.moves_m[slot];
  return sum_m.norm();
}

}  // namespace

Ambiguity other_minima(const Problem& problem, double linear_m) {
  Ambiguity result;
  Vec2 jumped_m = Vec2::Zero();
  const SlotSet disputed = problem.faults.peers > 0 ? problem.tracker.residuals().too_short : SlotSet();
  for (int slot = 0; slot < kSlots; ++slot) {
    const Minima& minima = problem.tracker.findings().minima[slot];
    const double coefficient = problem.lever.coefficients[slot];
    const bool lacks_sky = slot == kSelf && problem.faults.own_signal;
    Ambiguity other = lacks_sky ? minima.by_ranges : minima.with_sky;
    Ambiguity biased = lacks_sky ? minima.biased_by_ranges : minima.biased_with_sky;
    if (disputed[slot] && coefficient != 0) {
      const Place& place = problem.layout().places[slot];
      PlaceSearch search(slot, problem.graph(), problem.layout(), {});
      other.include(search.place_if_disputes_hold(place, problem.faults.peers, Radio::kSound));
      if (slot == kSelf && problem.faults.own_ranges)
        biased.include(search.place_if_disputes_hold(place, problem.faults.peers, Radio::kInQuestion));
    }
    result.add(other, std::abs(coefficient));
    // The linear analysis frees this device's bias, so a place along that valley is no second error.
    if (slot != kSelf || !problem.faults.own_ranges || Term::of(biased).level_m() > linear_m)
      result.add(biased, std::abs(coefficient));
    if (coefficient != 0)
      result.add(place_if_raised(problem.graph(), problem.layout(), slot), std::abs(coefficient));
    jumped_m += coefficient * problem.tracker.quality(slot).jump_m;
  }
  // A device has another place only if some of its pairs are blocked, and the linear analysis has already
  // left out the pairs that matter most. Of the two variances for that one event, the larger counts.
  const double own_m2 = kRangeOverbound * problem.tracker.quality(kSelf).variance_m2;
  const double blocked_m2 = std::max(0.0, square(linear_m / kSigmas) - own_m2);
  if (problem.faults.peers == 0) result.variance_m2 = std::max(0.0, result.variance_m2 - blocked_m2);
  for (const std::optional<Alternative>& alternative : problem.tracker.alternatives()) {
    if (alternative) result.include(moved_m(*alternative, problem.lever), loss_of(*alternative, problem));
  }
  for (const Alternative& ride : problem.tracker.hidden_rides()) {
    if (problem.faults.own_signal) result.include(moved_m(ride, problem.lever), loss_of(ride, problem));
  }
  // The last epoch's layout is one too. New ranges that bend several places at once can draw the fit out of
  // it, and no search that moves one device finds the way back.
  result.include(jumped_m.norm(), 0);
  result.include(folds(problem));
  return result;
}

}  // namespace canopy::relative_nav
