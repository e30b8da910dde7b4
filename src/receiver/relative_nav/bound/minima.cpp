#include "relative_nav/bound/minima.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/wrong_height.h"
#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kCuts = 6;  // along the layout, each in the widest gap of its part

// More ranges could only add to what these hold against a fold.
constexpr std::size_t kMostCrossing = 150;

// Mirrors the devices past `cut_m` in the line through the middles of the two ends of the ranges that cross
// it.
struct Fold {
  SlotSet folded;
  Vec2 origin_m = Vec2::Zero();
  Mat2 mirror = Mat2::Identity();

  Vec2 apply(int slot, const Vec2& position_m) const {
    return folded[slot] ? Vec2(origin_m + mirror * (position_m - origin_m)) : position_m;
  }
};

// Where a range's two devices were when it was made. A walker may have gone far since.
std::pair<Vec2, Vec2> ends_m(const Range& range, const Layout& layout) {
  const Place& from = layout.places[range.from];
  const Vec2 from_m = from.position_m + range.from_step_m + from.drift_m_s * range.dt_s;
  return {from_m, from_m + layout.offset_m(range)};
}

// Nothing if the ranges across the cut rule it out.
std::optional<std::pair<Fold, double>> fold_at(const Problem& problem, const Vec2& along, double cut_m) {
  const Layout& layout = problem.layout();
  Fold fold;
  for (int slot = 0; slot < kSlots; ++slot)
    fold.folded[slot] = along.dot(layout.places[slot].position_m) > cut_m;
  std::vector<const Range*> crossing;
  Vec2 way_m = 1e-6 * along;
  for (const Range& range : problem.graph().ranges()) {
    if (!layout.holds(range) || fold.folded[range.from] == fold.folded[range.to]) continue;
    if (crossing.size() == kMostCrossing) break;
    crossing.push_back(&range);
    const auto [from_m, to_m] = ends_m(range, layout);
    fold.origin_m += (from_m + to_m) / 2;
    way_m += fold.folded[range.to] ? Vec2(to_m - from_m) : Vec2(from_m - to_m);
  }
  fold.origin_m /= std::max(1.0, static_cast<double>(crossing.size()));
  fold.mirror = 2 * way_m.normalized() * way_m.normalized().transpose() - Mat2::Identity();
  // Both sides could bend to suit the fold, so only what each pair can hold against it alone is counted.
  double loss = 0;
  for (const Range* range : crossing) {
    const auto [from_m, to_m] = ends_m(*range, layout);
    const double change_m =
        (fold.apply(range->to, to_m) - fold.apply(range->from, from_m)).norm() - (to_m - from_m).norm();
    const double variance_m2 = kRangeOverbound * (range->noise_m2 / range->repeats + layout.spread_m2);
    loss += std::min(square(change_m) / variance_m2 / 2, kBlockedPairLoss) / range->repeats;
    if (loss > kDecisiveLoss) return std::nullopt;
  }
  return std::pair(fold, loss);
}

// What the sky and the steps hold against a fold, if the side that it leaves lies right on the ground.
double loss_against(const Problem& problem, const Fold& fold, std::vector<MatchGroup> groups) {
  for (MatchGroup& group : groups) drop_own_if_in_question(problem.faults, group);
  const Mat2& best = problem.rotation.best;
  const RotationFit present = fit_rotation(groups, best.determinant() < 0, best);
  for (std::size_t g = 0; g < groups.size(); ++g) {
    for (Match& match : groups[g]) {
      if (!fold.folded[match.slot]) continue;
      match.source_m = g == RotationEvidence::kSteps ? Vec2(fold.mirror * match.source_m)
                                                     : fold.apply(match.slot, match.source_m);
    }
  }
  return safe_lead(groups, present, fit_rotation(groups, best.determinant() < 0, best), problem.faults.peers);
}

void include_fold(const Problem& problem, const Fold& fold, double loss, Ambiguity& result) {
  Layout folded = problem.layout();
  for (int slot = 0; slot < kSlots; ++slot)
    folded.places[slot].position_m = fold.apply(slot, folded.places[slot].position_m);
  double against = loss_against(problem, fold, {matches_of(problem.tracker.sky(), problem.layout())});
  if (loss + against < kDecisiveLoss && problem.evidence.keeps_hand()) {
    against = std::max(
        against,
        loss_against(problem, fold, {problem.evidence.groups.begin(), problem.evidence.groups.end()}));
  }
  result.include((problem.lever.in(folded)-problem.lever_m).norm(), loss + against);
}

Ambiguity folds(const Problem& problem) {
  const Layout& layout = problem.layout();
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(layout, true));
  const Vec2 along = axes.eigenvectors().col(1);
  std::vector<double> along_m;
  for (const Place& place : layout.places) {
    if (place.placed) along_m.push_back(along.dot(place.position_m));
  }
  std::ranges::sort(along_m);
  Ambiguity result;
  const std::size_t gaps = along_m.size() - 1;
  for (std::size_t part = 0; part < kCuts; ++part) {
    std::size_t end = part * gaps / kCuts + 1;
    for (std::size_t i = end; i <= (part + 1) * gaps / kCuts; ++i) {
      if (along_m[i] - along_m[i - 1] > along_m[end] - along_m[end - 1]) end = i;
    }
    // To fold one device is to flip it, which its own minima cover.
    if (end < 2 || end + 2 > along_m.size()) continue;
    auto found = fold_at(problem, along, (along_m[end - 1] + along_m[end]) / 2);
    if (!found) continue;
    auto& [fold, loss] = *found;
    include_fold(problem, fold, loss, result);
    fold.folded.flip();
    include_fold(problem, fold, loss, result);
  }
  return result;
}

// The devices that have a range which is too short for the layout.
SlotSet disputed_of(const Problem& problem) {
  SlotSet disputed;
  for (const Range& range : problem.graph().ranges()) {
    if (problem.layout().holds(range) && problem.layout().misfit(range).is_too_short())
      disputed.set(range.from).set(range.to);
  }
  return disputed;
}

}  // namespace

Ambiguity other_minima(const Problem& problem, double linear_m) {
  Ambiguity result;
  Vec2 moved_m = Vec2::Zero();
  const std::optional<Alternative>& alternative = problem.tracker.alternative();
  const SlotSet disputed = problem.faults.peers > 0 ? disputed_of(problem) : SlotSet();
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
    if (alternative) moved_m += coefficient * alternative->moves_m[slot];
  }
  // A device has another place only if some of its pairs are blocked, and the linear analysis has already
  // left out the pairs that matter most. Of the two variances for that one event, the larger counts.
  const double own_m2 = kRangeOverbound * problem.tracker.quality(kSelf).variance_m2;
  const double blocked_m2 = std::max(0.0, square(linear_m / kSigmas) - own_m2);
  if (problem.faults.peers == 0) result.variance_m2 = std::max(0.0, result.variance_m2 - blocked_m2);
  if (alternative) result.include(moved_m.norm(), alternative->loss);
  result.include(folds(problem));
  return result;
}

}  // namespace canopy::relative_nav
