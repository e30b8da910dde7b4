#include "relative_nav/bound/averaged_rotation.h"

#include <Eigen/LU>

namespace canopy::relative_nav {

AveragedRotation bound_remembered(const Problem& problem, const Problem& whole) {
  const RotationEvidence& evidence = problem.evidence;
  const Faults& faults = problem.faults;
  std::array<MatchGroup, 2> groups = evidence.groups;
  for (MatchGroup& group : groups) drop_own_if_in_question(faults, group);
  const bool mirrored = problem.rotation.best.determinant() < 0;
  const RotationFit fit = fit_rotation(groups, mirrored, problem.rotation.best);
  AveragedRotation result;
  result.mirror = weigh_mirror(problem, groups, fit);
  if (!evidence.keeps_hand()) result.mirror.loss = std::min(result.mirror.loss, 0.0);

  std::size_t index = 0;
  for (MatchGroup& group : groups) {
    for (Match& match : group)
      match.variance_m2 *= std::max(kSkyOverbound, fit.misfit) / std::min(1.0, fit.weights[index++]);
  }
  result.swings = WorstTurn(whole, groups).swings(faults.peers);
  return result;
}

}  // namespace canopy::relative_nav
