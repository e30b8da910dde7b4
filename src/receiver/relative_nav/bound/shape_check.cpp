#include "relative_nav/bound/shape_check.h"

namespace canopy::relative_nav {
namespace {

// Fewer sound devices could move into their own mirror image.
constexpr int kLeastSound = 5;
// This is reached when about a third of the devices have ridden away from the rest.
constexpr double kMostMisfit = 1.5;

}  // namespace

ShapeCheck::ShapeCheck(const Problem& problem) : problem_(problem) {
  const MatchGroup& shape = problem.evidence.shape.matches;
  if (std::ssize(shape) < problem.faults.peers + kLeastSound) return;
  hands_.emplace(problem, std::vector<MatchGroup>{shape});
  if (!(hands_->best().misfit < kMostMisfit)) hands_.reset();
}

std::vector<Swing> ShapeCheck::swings(const Problem& whole) const {
  // A minority may hang loosely on the rest, and then does not show how those are turned.
  if (!hands_ || 2 * std::ssize(hands_->groups().front()) < whole.layout().count()) return {};
  // Like steps, remembered places share no error of a venue.
  std::array<MatchGroup, 2> groups;
  const MatchGroup& shape = groups[RotationEvidence::kSteps] = hands_->groups().front();
  AngleError unseen = whole.evidence.shape.angle;
  unseen.offset_rad += slip_rad(whole.layout(), shape, hands_->best().matrix);
  return WorstTurn(whole, groups, unseen).swings(problem_.faults.peers);
}

}  // namespace canopy::relative_nav
