#include "relative_nav/bound/averaged_rotation.h"

#include <Eigen/LU>
#include <numeric>

namespace canopy::relative_nav {
namespace {

using Groups = std::array<MatchGroup, 2>;

// Each device's part in the normal equation of the angle.
struct Parts {
  BySlot<double> leverage{};
  BySlot<double> pull{};
  Term angle;  // in radians, about the fit that they were taken at
};

// The matches' variances are those that the fit weighed them by.
Parts parts_of(const Groups& groups, const Mat2& matrix, const SlotSet& left_out) {
  Parts parts;
  double leverage = 1e-4;
  double pull = 0;
  Mat2 sides = Mat2::Zero();  // the gains of an error shared by the east half, and by the north half
  for (std::size_t g = 0; g < groups.size(); ++g) {
    MatchMoments sums;
    for (const Match& match : groups[g]) {
      if (!left_out[match.slot]) sums.add(match, 1 / match.variance_m2);
    }
    const Vec2 shift_m = sums.shift_m(matrix);
    for (const Match& match : groups[g]) {
      if (left_out[match.slot]) continue;
      const Vec2 arm_m = matrix * (match.source_m - sums.source_middle_m());
      const Vec2 residual_m = match.target_m - matrix * match.source_m - shift_m;
      // An arm that only the layout has, and the other view does not bear out, is no leverage.
      const double own = std::min(arm_m.squaredNorm(), arm_m.dot(arm_m + residual_m)) / match.variance_m2;
      const Vec2 gain = perpendicular(arm_m) / match.variance_m2;
      parts.leverage[match.slot] += own;
      parts.pull[match.slot] += gain.dot(residual_m);
      leverage += g == RotationEvidence::kSky ? arm_m.dot(arm_m + residual_m) / match.variance_m2 : own;
      pull += gain.dot(residual_m);
      for (const int axis : {0, 1}) {
        if (g == RotationEvidence::kSky && arm_m[axis] > 0) sides.col(axis) += gain;
      }
    }
  }
  const double concentration = std::max(leverage, 1e-4);
  parts.angle = {
      std::abs(std::atan2(pull, leverage)),
      1 / concentration + square(kVenueSkySigmaM / concentration) * sides.colwise().squaredNorm().maxCoeff()};
  return parts;
}

template <typename Score>
SlotSet worst_peers(int count, const Score& score) {
  std::array<int, kSlots - 1> slots{};
  std::iota(slots.begin(), slots.end(), 1);
  const auto end = slots.begin() + std::clamp(count, 0, kSlots - 1);
  std::partial_sort(slots.begin(), end, slots.end(), [&](int a, int b) { return score(a) > score(b); });
  SlotSet set;
  for (auto slot = slots.begin(); slot != end; ++slot) set.set(*slot);
  return set;
}

}  // namespace

AveragedRotation bound_remembered(const Problem& problem) {
  const RotationEvidence& evidence = problem.evidence;
  const Faults& faults = problem.faults;
  Groups groups = evidence.groups;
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
  const Parts all = parts_of(groups, problem.rotation.best, {});
  Term angle = all.angle;
  const auto leave_out = [&](const SlotSet& peers) {
    const Term without = parts_of(groups, problem.rotation.best, peers).angle;
    if (without.level_m() > angle.level_m()) angle = without;
  };
  for (const double sign : {-1.0, 0.0, 1.0}) {
    leave_out(worst_peers(faults.peers, [&](int slot) {
      return sign * all.pull[slot] + kSigmas * std::sqrt(all.angle.variance_m2) * all.leverage[slot] / 2;
    }));
  }
  for (const SlotSet& end : problem.ends(groups[RotationEvidence::kSky])) leave_out(end);
  const double length_m = problem.lever_m.norm();
  result.term = {length_m * (angle.offset_m + evidence.slip_rad), square(length_m) * angle.variance_m2};
  return result;
}

}  // namespace canopy::relative_nav
