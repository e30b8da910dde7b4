#include "relative_nav/bound/ride.h"

#include <limits>

namespace canopy::relative_nav {
namespace {

constexpr int kDirections = 12;
// A ride that starts at the worst moment is rare, so the noise beside it need not be at its worst too.
constexpr double kNoiseSigmas = 2;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// How far this device can have been from its place along `direction` when it made one range.
double leeway_m(const Range& range, const Layout& layout, const Vec2& direction) {
  const RangeResidual misfit = layout.misfit(range);
  const double tolerance_m = kNoiseSigmas * std::sqrt(range.noise_m2 + layout.spread_m2);
  const Vec2 away_m = (range.to == kSelf ? 1 : -1) * layout.offset_m(range);
  const double along_m = away_m.dot(direction);
  const double distance_m = away_m.norm();
  // Where the line of the move meets a circle about the peer.
  const auto root_m2 = [&](double radius_m) {
    return square(along_m) + square(radius_m) - square(distance_m);
  };
  // Towards the peer, the range would have been too short. A move can pass through that band, as a quick
  // one does in its first second, so a misfit either way opens the whole circle.
  const double inner_m = distance_m - tolerance_m;
  if (along_m < 0 && inner_m > 0 && std::abs(misfit.residual_m) < tolerance_m && root_m2(inner_m) > 0) {
    return -along_m - std::sqrt(root_m2(inner_m));
  }
  return -along_m + std::sqrt(root_m2(distance_m + std::max(misfit.residual_m, 0.0) + tolerance_m));
}

// A ride that has moved this device by D at the fix had moved it by at least D - v t when a range was made t
// earlier. Two peers must say that it had not, since one may have gone along or be blocked.
double own_ride_m(const Problem& problem) {
  const Layout& layout = problem.layout();
  double most_m = 0;
  for (int step = 0; step < kDirections; ++step) {
    const Vec2 direction(std::cos(2 * kPi * step / kDirections), std::sin(2 * kPi * step / kDirections));
    std::pair<double, int> least{kUnlimited, kSelf};
    double second_m = kUnlimited;
    for (const int i : problem.graph().at(kSelf)) {
      const Range& range = problem.graph().ranges()[i];
      if (!layout.holds(range)) continue;
      const double limit_m = problem.faults.ride_m_s * std::max(0.0, problem.lever.after_s - range.dt_s) +
                             leeway_m(range, layout, direction);
      const int peer = range.other(kSelf);
      if (peer != least.second) second_m = std::min(second_m, std::max(limit_m, least.first));
      least = std::min(least, std::pair(limit_m, peer));
    }
    most_m = std::max(most_m, second_m < kUnlimited ? second_m : least.first);
  }
  return most_m;
}

}  // namespace

double unseen_ride_m(const Problem& problem) {
  const double own_m = own_ride_m(problem);
  double sum_m = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    // A peer's place matters at the instant, which its ranges usually straddle.
    const double peer_m =
        problem.faults.ride_m_s * std::max(0.0, -problem.tracker.findings().tests[slot].seen_s);
    if (problem.lever.coefficients[slot] != 0)
      sum_m -= problem.lever.coefficients[slot] * std::max(own_m, peer_m);
  }
  return sum_m;
}

}  // namespace canopy::relative_nav
