#include "relative_nav/bound/sky_check.h"

#include <Eigen/LU>
#include <numeric>

namespace canopy::relative_nav {
namespace {

// The residuals can show that the sky is worse than it states, but not by more than the envelope's harshest
// echoes would make it. Beyond that it contradicts the layout, as under a repeater.
constexpr double kMostSkyMisfit = 4;
// A lead this large comes from many devices, whichever of them a fit follows.
constexpr double kBeyondRefitLoss = 5 * kDecisiveLoss;

}  // namespace

void drop_own_if_in_question(const Faults& faults, MatchGroup& group) {
  if (faults.own_signal || faults.own_ranges)
    std::erase_if(group, [](const Match& match) { return match.slot == kSelf; });
}

double safe_lead(std::span<const MatchGroup> groups, const RotationFit& best, const RotationFit& other,
                 int wrong_peers) {
  BySlot<double> leads{};
  std::size_t index = 0;
  for (const MatchGroup& group : groups) {
    for (const Match& match : group) {
      leads[match.slot] += other.losses[index] - best.losses[index];
      ++index;
    }
  }
  const auto wrong = std::span(leads).subspan(1, std::clamp(wrong_peers, 0, kSlots - 1));
  std::partial_sort(wrong.begin(), wrong.end(), std::span(leads).subspan(1).end(), std::greater());
  for (double& lead : wrong) lead = std::min(lead, 0.0);
  return std::reduce(leads.begin(), leads.end()) / std::max(1.0, best.misfit);
}

Mirror weigh_mirror(const Problem& problem, std::span<const MatchGroup> groups, const RotationFit& best) {
  const bool mirrored = best.matrix.determinant() < 0;
  const auto apart_m = [&](const RotationFit& other) {
    return ((other.matrix - best.matrix) * problem.lever_m).norm();
  };
  const RotationFit other = fit_rotation(groups, !mirrored, problem.rotation.mirror);
  Mirror mirror{safe_lead(groups, best, other, problem.faults.peers), apart_m(other)};
  if (mirror.loss > kBeyondRefitLoss || problem.faults.peers <= 0) return mirror;
  // A room of liars can draw the fits of both hands to itself, so both are made again without each end.
  for (const SlotSet& end : problem.ends(groups[RotationEvidence::kSky])) {
    std::vector<MatchGroup> rest(groups.begin(), groups.end());
    for (MatchGroup& group : rest) std::erase_if(group, [&](const Match& match) { return end[match.slot]; });
    const RotationFit same = fit_rotation(rest, mirrored, best.matrix);
    const RotationFit refit = fit_rotation(rest, !mirrored, other.matrix);
    const double loss = (refit.loss - same.loss) / std::max(1.0, std::min(same.misfit, refit.misfit));
    if (loss < kDecisiveLoss) mirror.apart_m = std::max(mirror.apart_m, apart_m(refit));
    mirror.loss = std::min(mirror.loss, loss);
  }
  return mirror;
}

SkyCheck check_sky(const Problem& problem) {
  const Faults& faults = problem.faults;
  const MatchGroup all = matches_of(problem.tracker.sky(), problem.layout());
  std::array groups{all};
  for (Match& match : groups[0]) match.variance_m2 += problem.tracker.quality(match.slot).variance_m2 / 2;
  drop_own_if_in_question(faults, groups[0]);
  SkyCheck check{problem.rotation.best, {0, 2 * problem.lever_m.norm()}, {}};
  if (groups[0].size() < 2) return check;

  const bool mirrored = problem.rotation.best.determinant() < 0;
  const RotationFit fit = fit_rotation(groups, mirrored, problem.rotation.best);
  check.matrix = fit.matrix;
  check.mirror = weigh_mirror(problem, groups, fit);

  int contradicting = 0;
  for (const Match& match : all) {
    const SkyPlace place{fit.matrix.transpose() * (match.target_m - fit.shifts_m[0]),
                         std::clamp(fit.misfit, kSkyOverbound, kMostSkyMisfit) * match.variance_m2};
    const double apart_m = (place.position_m - match.source_m).norm();
    const bool in_question = match.slot == kSelf && faults.own_signal;
    if (square(apart_m / kSigmas) < place.variance_m2 + problem.tracker.quality(match.slot).variance_m2) {
      if (!in_question) check.places[match.slot] = place;
      continue;
    }
    check.contradiction_m += std::abs(problem.lever.coefficients[match.slot]) * apart_m;
    if (!in_question) contradicting += match.slot == kSelf ? kSlots : 1;
  }
  if (contradicting <= faults.peers) check.contradiction_m = 0;
  return check;
}

}  // namespace canopy::relative_nav
