#include "relative_nav/bound/folds.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <numeric>

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kCuts = 6;  // along the layout, each in the widest gap of its part

// More ranges could only add to what these hold against a fold.
constexpr std::size_t kMostCrossing = 150;

// More seldom lie near one line, and their pairs then rule a fold out.
constexpr std::size_t kMostHinges = 4;

// Mirrors some devices in a line.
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

// The first of those that join the two sides.
std::vector<const Range*> crossing_ranges(const Problem& problem, const SlotSet& side) {
  std::vector<const Range*> crossing;
  for (const Range& range : problem.graph().ranges()) {
    if (crossing.size() == kMostCrossing) break;
    if (problem.layout().holds(range) && side[range.from] != side[range.to]) crossing.push_back(&range);
  }
  return crossing;
}

Mat2 mirror_in(const Vec2& line) {
  return 2 * line.normalized() * line.normalized().transpose() - Mat2::Identity();
}

double change_m(const Range& range, const Layout& layout, const Fold& fold) {
  const auto [from_m, to_m] = ends_m(range, layout);
  return (fold.apply(range.to, to_m) - fold.apply(range.from, from_m)).norm() - (to_m - from_m).norm();
}

// What the ranges hold against a fold. Nothing if they rule it out. Both sides could bend to suit the fold,
// so only what each pair can hold against it alone is counted.
std::optional<std::pair<Fold, double>> with_loss(const Layout& layout, const Fold& fold,
                                                 std::span<const Range* const> crossing) {
  double loss = 0;
  for (const Range* range : crossing) {
    const double variance_m2 = kRangeOverbound * (range->noise_m2 / range->repeats + layout.spread_m2);
    loss +=
        std::min(square(change_m(*range, layout, fold)) / variance_m2 / 2, kBlockedPairLoss) / range->repeats;
    if (loss > kDecisiveLoss) return std::nullopt;
  }
  return std::pair(fold, loss);
}

// Mirrors the devices past `cut_m` in the line through the middles of the two ends of the ranges that cross
// it.
std::optional<std::pair<Fold, double>> fold_at(const Problem& problem, const Vec2& along, double cut_m) {
  const Layout& layout = problem.layout();
  Fold fold;
  for (int slot = 0; slot < kSlots; ++slot)
    fold.folded[slot] = along.dot(layout.places[slot].position_m) > cut_m;
  const std::vector<const Range*> crossing = crossing_ranges(problem, fold.folded);
  Vec2 way_m = 1e-6 * along;
  for (const Range* range : crossing) {
    const auto [from_m, to_m] = ends_m(*range, layout);
    fold.origin_m += (from_m + to_m) / 2;
    way_m += fold.folded[range->to] ? Vec2(to_m - from_m) : Vec2(from_m - to_m);
  }
  fold.origin_m /= std::max(1.0, static_cast<double>(crossing.size()));
  fold.mirror = mirror_in(way_m);
  return with_loss(layout, fold, crossing);
}

// Mirrors a group in the line that lies nearest to the few devices outside it that it ranges with.
Fold hinged_fold(const Layout& layout, const SlotSet& group, std::span<const Range* const> crossing) {
  Fold fold{group};
  Mat2 squares_m2 = Mat2::Zero();
  double pairs = 0;
  for (const Range* range : crossing) {
    const auto [from_m, to_m] = ends_m(*range, layout);
    const Vec2& hinge_m = group[range->from] ? to_m : from_m;
    const double weight = 1.0 / range->repeats;
    fold.origin_m += weight * hinge_m;
    squares_m2 += weight * hinge_m * hinge_m.transpose();
    pairs += weight;
  }
  fold.origin_m /= pairs;
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(squares_m2 / pairs - fold.origin_m * fold.origin_m.transpose());
  fold.mirror = mirror_in(axes.eigenvectors().col(1));
  return fold;
}

std::optional<std::pair<Fold, double>> fold_over_hinge(const Problem& problem, const SlotSet& group) {
  const std::vector<const Range*> crossing = crossing_ranges(problem, group);
  if (crossing.empty()) return std::nullopt;
  return with_loss(problem.layout(), hinged_fold(problem.layout(), group, crossing), crossing);
}

// The mirror images of this device that only one partner's ranges speak against. That partner may forge its
// place, or have been misplaced along with this device.
std::vector<Fold> flips_with_a_partner(const Problem& problem) {
  const auto degree = static_cast<std::size_t>(problem.graph().degree(kSelf));
  if (problem.faults.peers == 0 || degree > kMostHinges + 1) return {};
  const SlotSet self = SlotSet().set(kSelf);
  const std::vector<const Range*> own = crossing_ranges(problem, self);
  std::vector<Fold> flips;
  for (int partner = 1; partner < kSlots; ++partner) {
    std::vector<const Range*> others = own;
    if (std::erase_if(others, [&](const Range* range) { return range->other(kSelf) == partner; }) == 0 ||
        others.empty())
      continue;
    const Fold flip = hinged_fold(problem.layout(), SlotSet(self).set(partner), others);
    // A blocked path may make up the change, and so may a bend of the partner's own place.
    const auto fits = [&](const Range* range) {
      return std::abs(change_m(*range, problem.layout(), flip)) <
             2 * problem.tracker.residuals().rare_excess_m;
    };
    if (std::ranges::all_of(others, fits)) flips.push_back(flip);
  }
  return flips;
}

// The groups that hang on a few devices. They are found by growing this device's group, each time by the
// device that has the largest share of its partners there, and looking at both sides. A group that has been
// folded onto the rest lies among them, so no cut through the places could find it.
std::vector<SlotSet> hinged_groups(const Problem& problem) {
  BySlot<SlotSet> partners;
  SlotSet rest;
  for (const Range& range : problem.graph().ranges()) {
    if (!problem.layout().holds(range)) continue;
    partners[range.from].set(range.to);
    partners[range.to].set(range.from);
    rest.set(range.from).set(range.to);
  }
  std::vector<SlotSet> groups;
  std::vector<int> slots;
  BySlot<int> degrees{};
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!rest[slot]) continue;
    slots.push_back(slot);
    degrees[slot] = static_cast<int>(partners[slot].count());
  }
  SlotSet own;
  BySlot<int> inside{};  // of each device's partners
  for (int next = kSelf; rest.count() > 2;) {
    own.set(next);
    rest.reset(next);
    const SlotSet joined = partners[next];
    std::size_t own_hinges = 0;
    std::size_t other_hinges = 0;
    double most = -1;
    for (const int slot : slots) {
      inside[slot] += joined[slot] ? 1 : 0;
      if (own[slot]) {
        own_hinges += inside[slot] < degrees[slot] ? 1 : 0;
        continue;
      }
      other_hinges += inside[slot] > 0 ? 1 : 0;
      const double share = static_cast<double>(inside[slot]) / degrees[slot];
      if (share > most) next = slot;
      most = std::max(most, share);
    }
    // With nobody beyond the hinge, the fold is the whole layout's mirror image.
    if (other_hinges <= kMostHinges && own.count() > 1 && rest.count() > other_hinges + 1)
      groups.push_back(own);
    if (own_hinges <= kMostHinges && own.count() > own_hinges + 1) groups.push_back(rest);
  }
  return groups;
}

// What each device's sky position and steps hold against a fold, if the side that it leaves lies right on the
// ground.
BySlot<double> leads_against(const Problem& problem, const Fold& fold, std::vector<MatchGroup> groups) {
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
  return leads_of(groups, present, fit_rotation(groups, best.determinant() < 0, best));
}

Ambiguity cheaper(const Ambiguity& a, const Ambiguity& b) {
  return Term::of(a).cost_m() <= Term::of(b).cost_m() ? a : b;
}

// Wrong peers can have faked the evidence against a fold, but they then have no weight in the lever. So the
// evidence is dismissed peer by peer, those first who take least from the lever's move for the evidence that
// they hold. `loss` is what the ranges hold against the fold.
Ambiguity ambiguity_of(const Problem& problem, const Fold& fold, double loss, const BySlot<double>& leads) {
  const double least_loss = loss + safe_lead(leads, problem.faults.peers);
  if (least_loss >= kDecisiveLoss) return {};
  const auto move_m = [&](int slot) {
    const Vec2& position_m = problem.layout().places[slot].position_m;
    return Vec2(fold.apply(slot, position_m) - position_m);
  };
  const auto part_m = [&](int slot) {
    return Vec2(problem.lever.coefficients[slot] * (move_m(slot) - move_m(kSelf)));
  };
  Vec2 whole_m = Vec2::Zero();
  std::vector<int> witnesses;
  for (int slot = 1; slot < kSlots; ++slot) {
    whole_m += part_m(slot);
    if (leads[slot] > 0) witnesses.push_back(slot);
  }
  BySlot<double> along_m{};
  for (const int slot : witnesses) along_m[slot] = std::max(0.0, whole_m.normalized().dot(part_m(slot)));
  std::ranges::sort(witnesses, {}, [&](int slot) { return along_m[slot] / leads[slot]; });

  Ambiguity at_once;
  at_once.include(whole_m.norm(), least_loss);
  if (witnesses.empty()) return at_once;
  Ambiguity by_peer;
  double apart_m = whole_m.norm();
  double left = loss + std::reduce(leads.begin(), leads.end());
  for (const int slot : witnesses) {
    left -= leads[slot];
    by_peer.include(apart_m, std::max(left, least_loss));
    apart_m = std::max(0.0, apart_m - along_m[slot]);
  }
  return cheaper(at_once, by_peer);
}

// This epoch's sky and the remembered evidence each hold by themselves.
void include_fold(const Problem& problem, const Fold& fold, double loss, Ambiguity& result) {
  const auto by = [&](std::vector<MatchGroup> groups) {
    return ambiguity_of(problem, fold, loss, leads_against(problem, fold, std::move(groups)));
  };
  Ambiguity ambiguity = by({matches_of(problem.tracker.sky(), problem.layout())});
  if (Term::of(ambiguity).level_m() > 0 && problem.evidence.keeps_hand())
    ambiguity = cheaper(ambiguity, by({problem.evidence.groups.begin(), problem.evidence.groups.end()}));
  result.include(ambiguity);
}

}  // namespace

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
  const auto include_both_sides = [&](std::optional<std::pair<Fold, double>> found) {
    if (!found) return;
    auto& [fold, loss] = *found;
    include_fold(problem, fold, loss, result);
    fold.folded.flip();
    include_fold(problem, fold, loss, result);
  };
  const std::size_t gaps = along_m.size() - 1;
  for (std::size_t part = 0; part < kCuts; ++part) {
    std::size_t end = part * gaps / kCuts + 1;
    for (std::size_t i = end; i <= (part + 1) * gaps / kCuts; ++i) {
      if (along_m[i] - along_m[i - 1] > along_m[end] - along_m[end - 1]) end = i;
    }
    // To fold one device is to flip it, which its own minima cover.
    if (end < 2 || end + 2 > along_m.size()) continue;
    include_both_sides(fold_at(problem, along, (along_m[end - 1] + along_m[end]) / 2));
  }
  for (const SlotSet& group : hinged_groups(problem)) include_both_sides(fold_over_hinge(problem, group));
  for (const Fold& flip : flips_with_a_partner(problem)) include_fold(problem, flip, 0, result);
  return result;
}

}  // namespace canopy::relative_nav
