#include "relative_nav/bound/sky_check.h"

#include <Eigen/LU>
#include <numeric>

#include "base/statistics.h"
#include "relative_nav/bound/sky_lever.h"

namespace canopy::relative_nav {
namespace {

// The residuals can show that the sky is worse than it states, but not by more than the envelope's harshest
// echoes would make it. Beyond that it contradicts the layout, as under a repeater.
constexpr double kMostSkyMisfit = 4;
// A lead this large comes from many devices, whichever of them a fit follows.
constexpr double kBeyondRefitLoss = 5 * kDecisiveLoss;
// Noise takes one sky position in 90 this far from its place.
constexpr double kDoubtfulSigmas = 3;

// This epoch's sky positions, whose misfit also holds the error of each place.
MatchGroup fresh_matches(const Problem& problem) {
  MatchGroup matches = matches_of(problem.tracker.sky(), problem.layout());
  for (Match& match : matches) match.variance_m2 += problem.tracker.quality(match.slot).variance_m2 / 2;
  return matches;
}

}  // namespace

void drop_own_if_in_question(const Faults& faults, MatchGroup& group) {
  if (faults.own_signal || faults.own_ranges)
    std::erase_if(group, [](const Match& match) { return match.slot == kSelf; });
}

BySlot<double> leads_of(std::span<const MatchGroup> groups, const RotationFit& best,
                        const RotationFit& other) {
  BySlot<double> leads{};
  std::size_t index = 0;
  for (const MatchGroup& group : groups) {
    for (const Match& match : group) {
      leads[match.slot] += (other.losses[index] - best.losses[index]) / std::max(1.0, best.misfit);
      ++index;
    }
  }
  return leads;
}

double safe_lead(BySlot<double> leads, int wrong_peers, const SlotSet& sound) {
  double sum = leads[kSelf];
  std::size_t count = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (leads[slot] > 0 && !sound[slot]) {
      leads[count++] = leads[slot];
    } else {
      sum += leads[slot];
    }
  }
  const std::span doubted = std::span(leads).first(count);
  const std::size_t kept = count - std::min<std::size_t>(std::max(wrong_peers, 0), count);
  select_rank(doubted, kept);
  return std::reduce(doubted.begin(), doubted.begin() + static_cast<std::ptrdiff_t>(kept), sum);
}

Handedness::Handedness(const Problem& problem, std::vector<MatchGroup> groups) : groups_(std::move(groups)) {
  for (int slot = 1; slot < kSlots; ++slot) weights_.peers[slot] = -problem.lever.coefficients[slot];
  for (MatchGroup& group : groups_) drop_own_if_in_question(problem.faults, group);
  const bool mirrored = problem.rotation.best.determinant() < 0;
  best_ = fit_rotation(groups_, mirrored, problem.rotation.best);
  other_ = fit_rotation(groups_, !mirrored, problem.rotation.mirror);
}

// The two hands differ only in the part of a lever that lies across the mirror's axis. The wrong peers that
// make that part longest need not be those that make the lever longest.
double Handedness::apart_m(const Problem& problem, const RotationFit& other) const {
  const Mat2 difference = other.matrix - best_.matrix;
  const Vec2 across = difference.row(difference.row(0).norm() > difference.row(1).norm() ? 0 : 1);
  double most_m = (difference * problem.lever_m).norm();
  for (const double sign : {1.0, -1.0}) {
    const Weights rest = with_lever_along(weights_, problem.faults, problem.layout(), sign * across);
    most_m = std::max(most_m, (difference * lever_of(rest, problem.layout()).in(problem.layout())).norm());
  }
  return most_m;
}

double Handedness::lead() const { return (other_.loss - best_.loss) / std::max(1.0, best_.misfit); }

Mirror Handedness::mirror(const Problem& problem, const SlotSet& sound) const {
  const bool mirrored = best_.matrix.determinant() < 0;
  Mirror mirror{safe_lead(leads_of(groups_, best_, other_), problem.faults.peers, sound), 0};
  if (mirror.loss > kBeyondRefitLoss) return mirror;
  mirror.apart_m = apart_m(problem, other_);
  if (problem.faults.peers <= 0) return mirror;
  // A room of liars can draw the fits of both hands to itself, so both are made again without each end.
  for (const SlotSet& end : problem.ends(groups_[RotationEvidence::kSky])) {
    std::vector<MatchGroup> rest = groups_;
    for (MatchGroup& group : rest)
      std::erase_if(group, [&](const Match& match) { return end[match.slot] && !sound[match.slot]; });
    const RotationFit same = fit_rotation(rest, mirrored, best_.matrix);
    const RotationFit refit = fit_rotation(rest, !mirrored, other_.matrix);
    const double loss = (refit.loss - same.loss) / std::max(1.0, std::min(same.misfit, refit.misfit));
    // The rest may leave the other hand's angle open, however well other evidence holds this hand's.
    const double chord = std::min(2.0, kSigmas / std::sqrt(std::max(refit.concentration, 1.0)));
    if (loss < kDecisiveLoss)
      mirror.apart_m = std::max({mirror.apart_m, apart_m(problem, refit), chord * problem.lever_m.norm()});
    mirror.loss = std::min(mirror.loss, loss);
  }
  return mirror;
}

SkyCheck::SkyCheck(const Problem& problem)
    : hands_(problem, {fresh_matches(problem)}), matrix_(problem.rotation.best) {
  if (hands_.groups()[0].size() < 2) return;
  const RotationFit& fit = hands_.best();
  matrix_ = fit.matrix;
  for (const Match& match : matches_of(problem.tracker.sky(), problem.layout())) {
    SkyPlace place = problem.tracker.sky()[match.slot].value_or(SkyPlace{});
    place.position_m = fit.matrix.transpose() * (match.target_m - fit.shifts_m[0]);
    const double usual_m2 = place.variance_m2 + problem.tracker.quality(match.slot).variance_m2 / 2;
    place.variance_m2 *= std::clamp(fit.misfit, kSkyOverbound, kMostSkyMisfit);
    const double apart_m = (place.position_m - match.source_m).norm();
    const bool in_question = match.slot == kSelf && problem.faults.own_signal;
    if (match.slot == kSelf && !in_question && problem.faults.pool_is_sound && is_sharp(place) &&
        square(apart_m / kDoubtfulSigmas) > usual_m2)
      own_doubt_.variance_m2 = square(apart_m / kSigmas);
    if (square(apart_m / kSigmas) < place.variance_m2 + problem.tracker.quality(match.slot).variance_m2) {
      if (!in_question) places_[match.slot] = place;
      continue;
    }
    apart_m_[match.slot] = apart_m;
    if (!in_question) contradicting_ += match.slot == kSelf ? kSlots : 1;
  }
}

Mirror SkyCheck::mirror(const Problem& problem) const {
  return hands_.groups()[0].size() < 2 ? Mirror{0, 2 * problem.lever_m.norm()}
                                       : hands_.mirror(problem, problem.sound_sky);
}

double SkyCheck::contradiction_m(const Problem& problem) const {
  if (contradicting_ <= problem.faults.peers) return 0;
  // This device may be one of a misplaced group, and its own sky position too vague or too faint to show it.
  // So it counts as far off as the peers, without those who could be wrong.
  BySlot<double> apart_m = apart_m_;
  const std::span peers_m = std::span(apart_m).subspan(1);
  const auto wrong = std::clamp<std::size_t>(problem.faults.peers, 0, peers_m.size() - 1);
  double sum_m = problem.lever.coefficients[kSelf] *
                 std::max(apart_m_[kSelf], ranked(peers_m, peers_m.size() - 1 - wrong));
  for (int slot = 1; slot < kSlots; ++slot) sum_m -= problem.lever.coefficients[slot] * apart_m_[slot];
  return sum_m;
}

}  // namespace canopy::relative_nav
