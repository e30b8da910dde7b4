#include "relative_nav/bound/folds.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <numeric>

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/sky_lever.h"
#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kCuts = 6;  // along the layout, each in the widest gap of its part

// More ranges could only add to what these hold against a fold.
constexpr std::size_t kMostCrossing = 150;

// More seldom lie near one line, and their pairs then rule a fold out.
constexpr std::size_t kMostHinges = 4;

// A fold that moves the lever no further is not worth the time to refute.
constexpr double kSlightM = 0.5;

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

// One kind of evidence on how the layout lies on the ground.
class Evidence {
 public:
  // With `own_is_gaussian`, the own sky position counts as it does against this device's other places.
  Evidence(const Problem& problem, std::vector<MatchGroup> groups, bool own_is_gaussian)
      : groups_(std::move(groups)), best_(problem.rotation.best), own_is_gaussian_(own_is_gaussian) {
    for (MatchGroup& group : groups_) {
      if (!own_is_gaussian) drop_own_if_in_question(problem.faults, group);
    }
    present_ = fit(groups_);
  }

  // What each device holds against a fold, if the side that the fold leaves lies right on the ground.
  BySlot<double> leads_against(const Fold& fold) const {
    std::vector<MatchGroup> groups = groups_;
    for (std::size_t g = 0; g < groups.size(); ++g) {
      for (Match& match : groups[g]) {
        if (!fold.folded[match.slot]) continue;
        match.source_m = g == RotationEvidence::kSteps ? Vec2(fold.mirror * match.source_m)
                                                       : fold.apply(match.slot, match.source_m);
      }
    }
    const RotationFit folded = fit(groups);
    BySlot<double> leads = leads_of(groups, present_, folded);
    if (own_is_gaussian_) {
      const double chi2 = own_chi2(groups, folded) - own_chi2(groups_, present_);
      leads[kSelf] = std::max(leads[kSelf], chi2 / 2 / std::max(kSkyOverbound, present_.misfit));
    }
    return leads;
  }

 private:
  RotationFit fit(std::span<const MatchGroup> groups) const {
    return fit_rotation(groups, best_.determinant() < 0, best_);
  }

  static double own_chi2(std::span<const MatchGroup> groups, const RotationFit& fit) {
    const Match& own = *std::ranges::find(groups.front(), kSelf, &Match::slot);
    return (own.target_m - fit.matrix * own.source_m - fit.shifts_m.front()).squaredNorm() / own.variance_m2;
  }

  std::vector<MatchGroup> groups_;
  Mat2 best_;
  bool own_is_gaussian_;
  RotationFit present_;
};

// A fold that the ranges leave open.
struct Candidate {
  Fold fold;
  double loss;         // by the ranges
  double apart_m = 0;  // of its lever
};

// What one peer adds to the move of the lever.
Vec2 part_m(const Problem& problem, const Fold& fold, int slot) {
  const auto move_m = [&](int of) {
    const Vec2& position_m = problem.layout().places[of].position_m;
    return Vec2(fold.apply(of, position_m) - position_m);
  };
  return problem.lever.coefficients[slot] * (move_m(slot) - move_m(kSelf));
}

Vec2 lever_move_m(const Problem& problem, const Fold& fold) {
  Vec2 sum_m = Vec2::Zero();
  for (int slot = 1; slot < kSlots; ++slot) {
    if (problem.lever.coefficients[slot] != 0) sum_m += part_m(problem, fold, slot);
  }
  return sum_m;
}

Ambiguity cheaper(const Ambiguity& a, const Ambiguity& b) {
  return Term::of(a).cost_m() <= Term::of(b).cost_m() ? a : b;
}

// Wrong peers can have faked the evidence against a fold, but they then have no weight in the lever. So the
// evidence is dismissed peer by peer, those first who take least from the lever's move for the evidence that
// they hold. `loss` is what the ranges hold against the fold.
Ambiguity ambiguity_of(const Problem& problem, const Fold& fold, double loss, const BySlot<double>& leads,
                       const SlotSet& sound) {
  const double least_loss = loss + safe_lead(leads, problem.faults.peers, sound);
  if (least_loss >= kDecisiveLoss) return {};
  const Vec2 whole_m = lever_move_m(problem, fold);
  std::vector<int> witnesses;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (leads[slot] > 0 && !sound[slot]) witnesses.push_back(slot);
  }
  BySlot<double> along_m{};
  for (const int slot : witnesses)
    along_m[slot] = std::max(0.0, whole_m.normalized().dot(part_m(problem, fold, slot)));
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

std::vector<Candidate> candidates_of(const Problem& problem) {
  const Layout& layout = problem.layout();
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(layout, true));
  const Vec2 along = axes.eigenvectors().col(1);
  std::vector<double> along_m;
  for (const Place& place : layout.places) {
    if (place.placed) along_m.push_back(along.dot(place.position_m));
  }
  std::ranges::sort(along_m);
  std::vector<Candidate> candidates;
  const auto include_both_sides = [&](std::optional<std::pair<Fold, double>> found) {
    if (!found) return;
    auto& [fold, loss] = *found;
    candidates.push_back({fold, loss});
    fold.folded.flip();
    candidates.push_back({fold, loss});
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
  for (const Fold& flip : flips_with_a_partner(problem)) candidates.push_back({flip, 0});
  for (Candidate& candidate : candidates) candidate.apart_m = lever_move_m(problem, candidate.fold).norm();
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::apart_m);
  return candidates;
}

}  // namespace

// This epoch's sky and the remembered evidence each hold by themselves.
Ambiguity folds(const Problem& problem) {
  const SkyPlaces& sky = problem.tracker.sky();
  std::optional<Evidence> fresh;
  std::optional<Evidence> remembered;
  Ambiguity result;
  for (const auto& [fold, loss, apart_m] : candidates_of(problem)) {
    // The rest move the lever less, so this distance covers them whatever speaks against them.
    if (apart_m <= std::max(result.distance_m, kSlightM)) {
      result.include(apart_m, 0);
      break;
    }
    if (!fresh) {
      fresh.emplace(problem, std::vector<MatchGroup>{matches_of(sky, problem.layout())},
                    !problem.faults.own_signal && is_sharp(sky[kSelf]));
    }
    Ambiguity ambiguity = ambiguity_of(problem, fold, loss, fresh->leads_against(fold), problem.sound_sky);
    const bool is_covered =
        ambiguity.distance_m <= result.distance_m && ambiguity.variance_m2 <= result.variance_m2;
    if (!is_covered && problem.evidence.keeps_hand()) {
      if (!remembered)
        remembered.emplace(
            problem, std::vector(problem.evidence.groups.begin(), problem.evidence.groups.end()), false);
      ambiguity = cheaper(ambiguity, ambiguity_of(problem, fold, loss, remembered->leads_against(fold), {}));
    }
    result.include(ambiguity);
  }
  return result;
}

}  // namespace canopy::relative_nav
