#include "relative_nav/math/vertical_fit.h"

#include <Eigen/LU>
#include <algorithm>

namespace canopy::relative_nav {
namespace {

// So many directions, spread over the sphere, leave none further than kCoarseRad from one of them.
constexpr int kDirections = 128;
constexpr double kCoarseRad = 0.2;
constexpr double kGoldenAngleRad = 2.39996;
// They are scored on about this many rises, and the best few that differ are then refined on all.
constexpr std::size_t kSampledRises = 128;
constexpr std::size_t kRefined = 8;
constexpr int kSteps = 4;
// The error of two barometers, and of the shape.
constexpr double kRiseSigmaM = 3;
// A direction stays likely if its support is this share of the best one's.
constexpr double kLikelyShare = 0.75;

double variance_m2(const Rise& rise, double slack_rad) {
  return square(kRiseSigmaM) + square(slack_rad) * rise.way_m.squaredNorm();
}

// From 1 for a rise that is true along `up`, to 0 for one that is not.
double agreement(const Rise& rise, const Vec3& up, double slack_rad) {
  const double allowed_m2 = 2 * variance_m2(rise, slack_rad);
  return square(allowed_m2 / (allowed_m2 + square(rise.shown_m - up.dot(rise.way_m))));
}

struct Direction {
  Vec3 up;
  double support = 0;
};

// A short rise counts for more, since its devices are more likely to share their barometers' error.
Direction scored(std::span<const Rise> rises, std::size_t stride, const Vec3& up, double slack_rad) {
  Direction direction{up};
  for (std::size_t i = 0; i < rises.size(); i += stride)
    direction.support +=
        agreement(rises[i], up, slack_rad) / std::sqrt(variance_m2(rises[i], kCoarseRad / 2));
  return direction;
}

// Reweighted least squares on the sphere, with a slack that shrinks threefold in each step.
Direction refined(std::span<const Rise> rises, Vec3 up) {
  double slack_rad = kCoarseRad / 2;
  for (int step = 0; step < kSteps; ++step, slack_rad /= 3) {
    Mat3 normal = Mat3::Identity() / square(kCoarseRad);
    Vec3 right = Vec3::Zero();
    for (const Rise& rise : rises) {
      const double weight = agreement(rise, up, slack_rad) / variance_m2(rise, slack_rad);
      const Vec3 level_m = rise.way_m - up.dot(rise.way_m) * up;
      normal += weight * level_m * level_m.transpose();
      right += weight * (rise.shown_m - up.dot(rise.way_m)) * level_m;
    }
    up = (up + normal.inverse() * right).normalized();
  }
  return scored(rises, 1, up, 0);
}

}  // namespace

std::vector<Vec3> likely_verticals(std::span<const Rise> rises) {
  std::vector<Direction> starts;
  for (int i = 0; i < kDirections; ++i) {
    const double z = 1 - (2.0 * i + 1) / kDirections;
    const double radius = std::sqrt(1 - square(z));
    const Vec3 up(radius * std::cos(kGoldenAngleRad * i), radius * std::sin(kGoldenAngleRad * i), z);
    starts.push_back(scored(rises, 1 + rises.size() / kSampledRises, up, kCoarseRad / 2));
  }
  std::ranges::sort(starts, std::greater(), &Direction::support);
  std::vector<Direction> found;
  while (found.size() < kRefined && !starts.empty()) {
    const Vec3 up = starts.front().up;
    found.push_back(refined(rises, up));
    std::erase_if(starts, [&](const Direction& start) { return (start.up - up).norm() < 2 * kCoarseRad; });
  }
  const double most = std::ranges::max(found, {}, &Direction::support).support;
  std::vector<Vec3> likely;
  for (const Direction& direction : found) {
    if (direction.support >= kLikelyShare * most) likely.push_back(direction.up);
  }
  return likely;
}

}  // namespace canopy::relative_nav
