#include "relative_nav/bound/averaged_rotation.h"

namespace canopy::relative_nav {
namespace {

// With variances that cover the tails, and that discount what the robust fit has discounted.
std::array<MatchGroup, 2> overbounded(const Handedness& hands) {
  std::array groups{hands.groups()[0], hands.groups()[1]};
  const RotationFit& fit = hands.best();
  std::size_t index = 0;
  for (MatchGroup& group : groups) {
    for (Match& match : group)
      match.variance_m2 *= std::max(kSkyOverbound, fit.misfit) / std::min(1.0, fit.weights[index++]);
  }
  return groups;
}

}  // namespace

AveragedRotation::AveragedRotation(const Problem& whole)
    : hands_(whole, {whole.evidence.groups.begin(), whole.evidence.groups.end()}),
      turn_(whole, overbounded(hands_), {whole.evidence.slip_rad}) {}

Mirror AveragedRotation::mirror(const Problem& problem) const {
  return problem.evidence.keeps_hand() ? hands_.mirror(problem) : Mirror{0, 2 * problem.lever_m.norm()};
}

}  // namespace canopy::relative_nav
