#include "relative_nav/bound/worst_turn.h"

#include <utility>

#include "relative_nav/bound/sky_pull.h"
#include "relative_nav/bound/weights.h"

namespace canopy::relative_nav {
namespace {

// With less leverage than this, the angle is unknown.
constexpr double kLeastLeverage = 1e-4;
// Shares far under that of one peer in a full pool hardly move the lever.
constexpr double kLeastShare = 0.1 / kSlots;
// The starts give the set's members to the lever's side and to the rotation's in this many proportions.
constexpr int kSplits = 4;
// So many of the best starts are improved by exchanges, while an exchange gains this factor.
constexpr std::size_t kClimbs = 4;
constexpr double kLeastGain = 1.002;
// Cauchy's inequality limits the gain of an error that one side shares to a half, which two rooms reach. An
// even hall has 0.3. The search takes a value between them, and each set that it finds is then judged
// exactly.
constexpr double kRoughSideGain = 0.4;

}  // namespace

void WorstTurn::Moments::add(const Moments& other, double sign) {
  weight += sign * other.weight;
  arm_m += sign * other.arm_m;
  residual_m += sign * other.residual_m;
  agreement_m2 += sign * other.agreement_m2;
  pull_m2 += sign * other.pull_m2;
}

double WorstTurn::Moments::leverage() const {
  return weight > 1e-9 ? agreement_m2 - arm_m.dot(arm_m + residual_m) / weight : 0;
}

double WorstTurn::Moments::pull() const {
  return weight > 1e-9 ? pull_m2 - perpendicular(arm_m).dot(residual_m) / weight : 0;
}

void WorstTurn::Sums::add(const Sums& other, double sign) {
  for (std::size_t g = 0; g < groups.size(); ++g) groups[g].add(other.groups[g], sign);
  share += sign * other.share;
  lever_m += sign * other.lever_m;
}

WorstTurn::WorstTurn(const Problem& problem, const std::array<MatchGroup, 2>& groups,
                     const AngleError& unseen)
    : problem_(problem), unseen_(unseen) {
  const Mat2& turn = problem.rotation.best;
  for (std::size_t g = 0; g < groups.size(); ++g) {
    MatchMoments sums;
    for (const Match& match : groups[g]) sums.add(match, 1 / match.variance_m2);
    const Vec2 shift_m = sums.shift_m(turn);
    for (const Match& match : groups[g]) {
      const double weight = 1 / match.variance_m2;
      const Vec2 arm_m = turn * (match.source_m - sums.source_middle_m());
      const Vec2 residual_m = match.target_m - turn * match.source_m - shift_m;
      // An arm that only the layout has, and the other view does not bear out, is no leverage. A step that
      // its sensor overstates is none either.
      const double borne_m2 = arm_m.dot(residual_m);
      const double agreement_m2 =
          arm_m.squaredNorm() + (g == RotationEvidence::kSky ? borne_m2 : std::min(borne_m2, 0.0));
      parts_[match.slot].groups[g] = {weight, weight * arm_m, weight * residual_m, weight * agreement_m2,
                                      weight * perpendicular(arm_m).dot(residual_m)};
    }
  }
  const BySlot<Place>& places = problem.layout().places;
  for (int slot = 0; slot < kSlots; ++slot) {
    Sums& part = parts_[slot];
    if (slot != kSelf) {
      part.share = -problem.lever.coefficients[slot];
      part.lever_m = part.share * (places[kSelf].position_m - places[slot].position_m);
      if (part.share + part.groups[0].weight + part.groups[1].weight > 0) peers_.push_back(slot);
    } else if (!problem.faults.own_signal) {
      part.share = std::max(0.0, 1 - problem.lever.coefficients[kSelf]);
    }
    all_.add(part, 1);
    // A sound pool keeps every share, whichever peers' evidence of the rotation is left out.
    if (problem.faults.pool_is_sound) part = {.groups = part.groups};
    mean_venue_m_ += part.groups[RotationEvidence::kSky].weight * problem.evidence.venue_m[slot];
  }
  mean_venue_m_ /= std::max(all_.groups[RotationEvidence::kSky].weight, 1e-9);
}

Vec2 WorstTurn::lever_of(const Sums& rest) const {
  if (has_unit_lever_) return Vec2::UnitX();
  // If no grid is left the pool bounds nothing, and the subtractions have left only rounding.
  return rest.share > 1e-10 ? Vec2(rest.lever_m / rest.share) : Vec2::Zero();
}

// The sky's evidence counts by `sky_share`, and `sky_variance` is that of its pull.
Term WorstTurn::angle_of(const Sums& rest, double sky_variance, double sky_share) const {
  const Moments& sky = rest.groups[RotationEvidence::kSky];
  const Moments& steps = rest.groups[RotationEvidence::kSteps];
  const double concentration = std::max(sky_share * sky.leverage() + steps.leverage(), 0.0) + kLeastLeverage;
  const double pull = std::abs(sky_share * sky.pull() + steps.pull());
  const double shared = square(sky_share) * sky_variance - sky_share * std::max(sky.leverage(), 0.0);
  // The tangent is no less than the angle.
  return {std::min(pull / concentration, kPi) + unseen_.offset_rad,
          1 / concentration + shared / square(concentration) + unseen_.variance_rad2};
}

// The estimate weighs the sky as if its errors were independent. Where they are mostly shared, the steps
// deserve more, and the angle that they then give bounds the estimate's too.
Term WorstTurn::angle_of(const Sums& rest, double sky_variance) const {
  const Term as_estimated = angle_of(rest, sky_variance, 1);
  const double leverage = rest.groups[RotationEvidence::kSky].leverage();
  if (!(leverage > 0 && leverage < sky_variance)) return as_estimated;
  const Term reweighed = angle_of(rest, sky_variance, leverage / sky_variance);
  return reweighed.level_m() < as_estimated.level_m() ? reweighed : as_estimated;
}

double WorstTurn::rough_level_m(const Sums& rest) const {
  const Moments& sky = rest.groups[RotationEvidence::kSky];
  const double sky_variance =
      std::max(sky.leverage(), 0.0) * (1 + square(kRoughSideGain * mean_venue_m_) * sky.weight);
  return lever_of(rest).norm() * angle_of(rest, sky_variance).level_m();
}

Swing WorstTurn::swing_of(const Candidate& candidate) const {
  const Moments& sky = candidate.rest.groups[RotationEvidence::kSky];
  const Vec2 middle_m = sky.arm_m / std::max(sky.weight, 1e-9);
  std::vector<WeightedArm> arms;
  arms.reserve(peers_.size() + 1);
  for (int slot = 0; slot < kSlots; ++slot) {
    const Moments& part = parts_[slot].groups[RotationEvidence::kSky];
    if (part.weight > 0 && !candidate.wrong[slot])
      arms.push_back({slot, part.arm_m - part.weight * middle_m});
  }
  const Term angle =
      angle_of(candidate.rest, pull_variance(arms, std::max(sky.leverage(), 0.0), problem_.evidence));
  const Vec2 lever_m = lever_of(candidate.rest);
  const double length_m = lever_m.norm();
  return {perpendicular(lever_m).normalized(),
          {length_m * angle.offset_m, square(length_m) * angle.variance_m2}};
}

// The peers whose absence makes the lever longest.
WorstTurn::Candidate WorstTurn::for_longest_lever(int wrong_peers) const {
  Faults faults = problem_.faults;
  faults.peers = wrong_peers;
  Weights weights;
  for (const int slot : peers_) weights.peers[slot] = parts_[slot].share;
  const Weights left = with_longest_lever(weights, faults, problem_.layout());
  Candidate candidate{{}, all_};
  for (const int slot : peers_) {
    if (weights.peers[slot] <= 0 || left.peers[slot] > 0) continue;
    candidate.wrong.set(slot);
    candidate.rest.add(parts_[slot], -1);
  }
  candidate.level_m = rough_level_m(candidate.rest);
  return candidate;
}

// A peer of a wrong room matters little while the others remain, so no exchange would find that room. The
// starts take whole sides of the layout: this device's, which lengthens the lever, and then any end, or
// the peers with the most evidence, which hold the rotation. Wrong peers that have turned the layout pull
// against the sound ones, so the peers that pull hardest either way are starts too.
std::vector<WorstTurn::Candidate> WorstTurn::starts(int wrong_peers) const {
  const BySlot<Place>& places = problem_.layout().places;
  const auto ordered = [&](std::vector<int> slots, const auto& score) {
    BySlot<double> scores{};
    for (const int slot : slots) scores[slot] = score(slot);
    std::ranges::sort(slots, std::greater(), [&](int slot) { return scores[slot]; });
    return slots;
  };
  const auto along = [&](const Vec2& way) {
    return [&places, way](int slot) { return way.dot(places[slot].position_m); };
  };
  const Vec2 lever_m = lever_of(all_);
  const Vec2& own_m = places[kSelf].position_m;
  const auto nearness = [&](int slot) { return -(places[slot].position_m - own_m).squaredNorm(); };
  const auto evidence = [&](int slot) {
    return parts_[slot].groups[0].agreement_m2 + parts_[slot].groups[1].agreement_m2;
  };
  // A set that spent its members on peers who add nothing would be harmless.
  std::vector<int> pooled;
  std::vector<int> seen;
  for (const int slot : peers_) {
    if (parts_[slot].share > kLeastShare) pooled.push_back(slot);
    if (parts_[slot].groups[RotationEvidence::kSky].weight > 0) seen.push_back(slot);
  }
  const std::array for_lever{ordered(pooled, along(lever_m)), ordered(pooled, nearness)};
  const std::array for_rotation{ordered(seen, along(lever_m)), ordered(seen, along(-lever_m)),
                                ordered(seen, along(perpendicular(lever_m))),
                                ordered(seen, along(-perpendicular(lever_m))), ordered(peers_, evidence)};

  const auto filled = [&](Candidate candidate, std::span<const int> order, int count) {
    for (int missing = count - static_cast<int>(candidate.wrong.count()); const int slot : order) {
      if (candidate.wrong[slot]) continue;
      if (missing-- <= 0) break;
      candidate.wrong.set(slot);
      candidate.rest.add(parts_[slot], -1);
    }
    candidate.level_m = rough_level_m(candidate.rest);
    return candidate;
  };
  std::vector<Candidate> candidates;
  for (const std::vector<int>& first : for_lever) {
    for (int split = 0; split < kSplits; ++split) {
      const Candidate partial = filled({{}, all_}, first, wrong_peers * split / kSplits);
      for (const std::vector<int>& second : for_rotation)
        candidates.push_back(filled(partial, second, wrong_peers));
    }
    candidates.push_back(filled({{}, all_}, first, wrong_peers));
  }
  // Where most of the pool may be wrong, the starts above take all of it or leave too much. This one leaves
  // the farthest peers, and spends the rest of the set on those who have no share.
  const Candidate longest = for_longest_lever(wrong_peers);
  candidates.push_back(longest);
  for (std::vector<int> second : for_rotation) {
    std::erase_if(second, [&](int slot) { return parts_[slot].share > 0; });
    if (std::cmp_less(longest.wrong.count(), wrong_peers))
      candidates.push_back(filled(longest, second, wrong_peers));
  }
  std::vector<int> by_pull = ordered(
      peers_, [&](int slot) { return parts_[slot].groups[0].pull_m2 + parts_[slot].groups[1].pull_m2; });
  candidates.push_back(filled({{}, all_}, by_pull, wrong_peers));
  std::ranges::reverse(by_pull);
  candidates.push_back(filled({{}, all_}, by_pull, wrong_peers));
  return candidates;
}

// Takes in the sound peer whose loss would harm most, and gives back the member that then matters least.
void WorstTurn::climb(Candidate& candidate, int wrong_peers) const {
  const auto best_flip = [&](const Candidate& from, bool of_member) {
    Candidate best = from;
    best.level_m = -1;
    for (const int slot : peers_) {
      if (from.wrong[slot] != of_member) continue;
      Sums rest = from.rest;
      rest.add(parts_[slot], of_member ? 1 : -1);
      if (const double level_m = rough_level_m(rest); level_m > best.level_m)
        best = {SlotSet(from.wrong).flip(slot), rest, level_m};
    }
    return best;
  };
  for (int round = 0; round < 2 * wrong_peers; ++round) {
    Candidate next = best_flip(candidate, false);
    if (std::cmp_greater(next.wrong.count(), wrong_peers)) next = best_flip(next, true);
    // Fewer may be wrong than can be, and that may be worse.
    if (next.level_m < kLeastGain * candidate.level_m) next = best_flip(candidate, true);
    if (next.level_m < kLeastGain * candidate.level_m) return;
    candidate = next;
  }
}

std::vector<Swing> WorstTurn::swings(int wrong_peers) const {
  std::vector<Swing> found{swing_of({{}, all_})};
  if (wrong_peers <= 0) return found;
  std::vector<Candidate> candidates = starts(wrong_peers);
  // The best starts are often alike, so each that is climbed differs from those before in a good part of its
  // members.
  std::vector<SlotSet> climbed;
  std::ranges::sort(candidates, std::greater(), &Candidate::level_m);
  for (Candidate& candidate : candidates) {
    const auto is_alike = [&](const SlotSet& other) {
      return std::cmp_less_equal(2 * (other ^ candidate.wrong).count(), wrong_peers);
    };
    if (std::ranges::any_of(climbed, is_alike)) continue;
    climbed.push_back(candidate.wrong);
    climb(candidate, wrong_peers);
    found.push_back(swing_of(candidate));
    if (climbed.size() == kClimbs) break;
  }
  return found;
}

AngleError WorstTurn::angle_error(int wrong_peers) const {
  WorstTurn unit = *this;
  unit.has_unit_lever_ = true;
  AngleError error{0, 0};
  for (const Swing& swing : unit.swings(wrong_peers))
    error = {std::max(error.offset_rad, swing.term.offset_m),
             std::max(error.variance_rad2, swing.term.variance_m2)};
  return error;
}

double widest_level_m(std::span<const Swing> swings) {
  return std::ranges::max(swings, {}, [](const Swing& swing) { return swing.term.level_m(); }).term.level_m();
}

}  // namespace canopy::relative_nav
