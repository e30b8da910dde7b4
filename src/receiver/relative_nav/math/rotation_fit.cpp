#include "relative_nav/math/rotation_fit.h"

#include <Eigen/LU>

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// Residuals are taken to follow Student's distribution in the plane.
constexpr double kFreedom = 6;
constexpr int kIterations = 4;
// Two starts whose matrices differ by less end in one minimum.
constexpr double kSameRotation = 0.1;

double sigmas2(const Match& match, const Mat2& turn, const Vec2& shift_m) {
  return (match.target_m - turn * match.source_m - shift_m).squaredNorm() / match.variance_m2;
}

// Distances from the middle do not depend on the turn, so they can weigh the matches before it is known.
Mat2 first_rotation(std::span<const MatchGroup> groups, bool mirrored) {
  Mat2 moments = Mat2::Zero();
  for (const MatchGroup& group : groups) {
    const Vec2 middle_m = median_shift_m(group, Mat2::Zero());
    MatchMoments plain;
    for (const Match& match : group) plain.add(match, 1);
    const double radius_m2 = plain.leverage() / static_cast<double>(group.size());
    MatchMoments sums;
    for (const Match& match : group) {
      const double far = (match.target_m - middle_m).squaredNorm() / (4 * radius_m2 + 8 * match.variance_m2);
      sums.add(match, 1 / match.variance_m2 / (1 + square(far)));
    }
    moments += sums.moments();
  }
  return best_rotation(moments, mirrored).matrix;
}

void score(std::span<const MatchGroup> groups, RotationFit& fit) {
  double sum = 0;
  double freedom = -1;
  std::size_t count = 0;
  for (const MatchGroup& group : groups) count += group.size();
  fit.losses.reserve(count);
  fit.weights.reserve(count);
  for (std::size_t g = 0; g < groups.size(); ++g) {
    for (const Match& match : groups[g]) {
      const double chi2 = sigmas2(match, fit.matrix, fit.shifts_m[g]);
      fit.losses.push_back(match_loss(chi2));
      fit.loss += fit.losses.back();
      fit.weights.push_back(match_weight(chi2));
      sum += chi2 * fit.weights.back();
    }
    freedom += 2 * std::max(0.0, static_cast<double>(groups[g].size()) - 1);
  }
  fit.misfit = sum / std::max(freedom, 1.0);
}

RotationFit refine(std::span<const MatchGroup> groups, bool mirrored, const Mat2& start) {
  RotationFit fit;
  fit.matrix = start;
  for (const MatchGroup& group : groups) fit.shifts_m.push_back(median_shift_m(group, start));
  std::vector<MatchMoments> sums;
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    sums.assign(groups.size(), {});
    Mat2 moments = Mat2::Zero();
    double leverage = 0;
    for (std::size_t g = 0; g < groups.size(); ++g) {
      for (const Match& match : groups[g]) {
        const double chi2 = sigmas2(match, fit.matrix, fit.shifts_m[g]);
        sums[g].add(match, match_weight(chi2) / match.variance_m2);
      }
      moments += sums[g].moments();
      leverage += sums[g].leverage();
    }
    const Procrustes turn = best_rotation(moments, mirrored);
    fit.matrix = turn.matrix;
    // A wild target would otherwise pass for a long lever.
    fit.concentration = std::min(turn.agreement, leverage);
    for (std::size_t g = 0; g < groups.size(); ++g) fit.shifts_m[g] = sums[g].shift_m(fit.matrix);
  }
  score(groups, fit);
  return fit;
}

}  // namespace

Vec2 median_shift_m(const MatchGroup& group, const Mat2& turn) {
  Vec2 median_m = Vec2::Zero();
  if (group.empty()) return median_m;
  std::vector<double> values(group.size());
  for (const int axis : {0, 1}) {
    std::ranges::transform(group, values.begin(), [&](const Match& match) {
      return match.target_m[axis] - turn.row(axis).dot(match.source_m);
    });
    median_m[axis] = ranked(values, values.size() / 2);
  }
  return median_m;
}

RotationFit fit_rotation(std::span<const MatchGroup> groups, bool mirrored, const Mat2& guess) {
  RotationFit fit = refine(groups, mirrored, first_rotation(groups, mirrored));
  if ((guess.determinant() < 0) != mirrored || (fit.matrix - guess).norm() < kSameRotation) return fit;
  RotationFit other = refine(groups, mirrored, guess);
  return std::move(other.loss < fit.loss ? other : fit);
}

RotationFit fit_either_hand(std::span<const MatchGroup> groups) {
  RotationFit direct = refine(groups, false, first_rotation(groups, false));
  RotationFit mirrored = refine(groups, true, first_rotation(groups, true));
  return std::move(mirrored.loss < direct.loss ? mirrored : direct);
}

double match_weight(double chi2) { return (kFreedom + 2) / (kFreedom + chi2); }

double match_loss(double chi2) {
  return (kFreedom + 2) / 2 * std::log(static_cast<float>(1 + chi2 / kFreedom));
}

}  // namespace canopy::relative_nav
