#include "relative_nav/bound/wrong_height.h"

#include <Eigen/LU>
#include <limits>
#include <utility>

#include "relative_nav/layout/placement.h"
#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {
namespace {

constexpr int kSteps = 6;
// The first steps are made with this much slack in the ranges, so that the loss rejects none of them yet.
constexpr double kFirstSlackM = 30;
// A peer with less than this share of the heaviest one's weight hardly moves the lever.
constexpr double kLeastWeightShare = 0.1;
// The height that is free across one gap covers no gap that is this many times wider.
constexpr double kWiderGap = 2;
// The usual error of a place in a layout that wrong heights have bent.
constexpr double kBentPlaceM = 15;

// One range of the device, as the layout has it.
struct Leg {
  Vec2 away_m;  // from the peer to the device
  double height_m2;
  double length_m;  // without the peer's bias and the common excess
  double variance_m2;
};

// The state is the device's move east and north in the frame, and the square of its hidden height over twice
// the mean length, which is about the metres that it adds to a range.
struct RaisedFit {
  Mat3 normal;
  Vec3 right = Vec3::Zero();
  double loss = 0;
};

// No device is further from its place than across the circle of a range.
Mat3 prior_normal(double length_m) { return square(kSigmas / (2 * length_m)) * Mat3::Identity(); }

RaisedFit linearise(std::span<const Leg> legs, double length_m, const Vec3& state, double slack_m) {
  RaisedFit fit{prior_normal(length_m)};
  for (const Leg& leg : legs) {
    const Vec2 away_m = leg.away_m + state.head<2>();
    const double distance_m = std::sqrt(away_m.squaredNorm() + leg.height_m2 + 2 * length_m * state.z() + 1);
    const RangeResidual residual{leg.length_m - distance_m, leg.variance_m2 + square(slack_m), {}, 0};
    const Vec3 gradient = Vec3(away_m.x(), away_m.y(), length_m) / distance_m;
    fit.normal += residual.weight() * gradient * gradient.transpose();
    fit.right += residual.weight() * residual.residual_m * gradient;
    fit.loss += residual.loss();
  }
  return fit;
}

// From the device's place, with a height that adds `added_m` to a range.
Vec3 descend(std::span<const Leg> legs, double length_m, double added_m) {
  Vec3 state(0, 0, added_m);
  for (int step = 0; step < kSteps; ++step) {
    const RaisedFit fit = linearise(legs, length_m, state, kFirstSlackM * std::pow(0.4, step));
    state += fit.normal.inverse() * fit.right;
    state.z() = std::max(state.z(), 0.0);
  }
  return state;
}

double variance_m2(const Mat3& normal) { return major_variance(normal.inverse().topLeftCorner<2, 2>()); }

}  // namespace

// Two levels are no further apart than the shortest range between them, so a difference in height can only
// lie across a gap in the ranges. It passes for distance, and harms the lever by the gap times the weight
// beyond it.
void allow_other_level(const Problem& problem, Hypothesis& hypothesis) {
  const BySlot<double>& bottleneck_m = problem.tracker.bottlenecks_m();
  std::vector<int> slots;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (problem.layout().places[slot].placed) slots.push_back(slot);
  }
  std::ranges::sort(slots, std::greater(), [&](int slot) { return bottleneck_m[slot]; });
  double weight = 0;
  double most_m = 0;
  double gap_m = 0;
  for (const int slot : slots) {
    weight -= problem.lever.coefficients[slot];
    if (weight * bottleneck_m[slot] <= most_m) continue;
    gap_m = bottleneck_m[slot];
    most_m = weight * gap_m;
  }
  for (const int slot : slots) hypothesis.other_level[slot] = bottleneck_m[slot] >= gap_m;
  hypothesis.level_gap_m = gap_m;
}

// A steep range hardly shows its flat part, so a linear step from there falls short of the level place.
double move_if_level_m(const Problem& problem, const Hypothesis& hypothesis) {
  double height_m2 = std::numeric_limits<double>::infinity();
  double range_m = height_m2;
  for (const Range& range : problem.graph().ranges()) {
    if (!problem.layout().holds(range) ||
        hypothesis.other_level[range.from] == hypothesis.other_level[range.to])
      continue;
    height_m2 = std::min(height_m2, range.height_m2);
    range_m = std::min(range_m, range.range_m);
  }
  if (!std::isfinite(range_m)) return 0;
  double weight = 0;
  for (int slot = 1; slot < kSlots; ++slot)
    weight -= hypothesis.other_level[slot] ? problem.lever.coefficients[slot] : 0;
  return weight * (range_m - std::sqrt(std::max(square(range_m) - height_m2, 0.0)));
}

// A squared height q takes r - sqrt(r^2 - q) from the flat part of a range r. The solution follows the
// tangent q / 2r, which is only half of that for a steep range.
double move_beyond_tangent_m(const Hypothesis& hypothesis, const Adjustment::Unknown& level) {
  const double gap_m = hypothesis.level_gap_m;
  const double most_m2 = std::max(0.0, level.step + kSigmas * std::sqrt(level.variance));
  const double taken_m = gap_m - std::sqrt(std::max(0.0, square(gap_m) - most_m2));
  return level.with_lever.norm() / level.variance * std::max(0.0, 2 * gap_m * taken_m - most_m2);
}

// The solution frees one gap only. The whole length of another may be height, unless a sky position limits
// that.
double move_beyond_wider_gaps_m(const Problem& problem, const Hypothesis& hypothesis) {
  const BySlot<double>& bottleneck_m = problem.tracker.bottlenecks_m();
  double freed_m = std::numeric_limits<double>::infinity();
  for (int slot = 1; slot < kSlots; ++slot) {
    if (hypothesis.other_level[slot]) freed_m = std::min(freed_m, bottleneck_m[slot]);
  }
  double sum_m = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    // The layout has not taken a fitted bias for distance, and place_if_raised() covers that part.
    const double gap_m =
        bottleneck_m[slot] - problem.layout().places[slot].bias_m - problem.layout().places[kSelf].bias_m;
    if (problem.lever.coefficients[slot] == 0 || gap_m < kWiderGap * freed_m) continue;
    const std::optional<SkyPlace>& seen = hypothesis.sky[slot];
    const double by_sky_m = seen ? kSigmas * std::sqrt(seen->variance_m2) : kUnknownReachM;
    sum_m -= problem.lever.coefficients[slot] * std::min(gap_m, by_sky_m);
  }
  return sum_m;
}

// A solid layout is turned onto the ground by the sky positions, and by the flat layout where those leave its
// rotation open.
double move_if_solid_m(const Problem& problem) {
  double most_m = 0;
  for (const SolidLayout& solid : problem.tracker.solids()) {
    Layout layout = problem.layout();
    std::array<MatchGroup, 2> groups;
    for (int slot = 0; slot < kSlots; ++slot) {
      Place& place = layout.places[slot];
      const Vec2 ground_m = problem.rotation.best * std::exchange(place.position_m, solid[slot].head<2>());
      if (place.placed) groups[0].push_back({place.position_m, ground_m, square(kBentPlaceM)});
    }
    groups[1] = matches_of(problem.tracker.sky(), layout);
    const Vec2 lever_m = fit_either_hand(groups).matrix * Lever{problem.lever.coefficients}.in(layout);
    most_m = std::max(most_m, (lever_m - problem.estimate_m()).norm());
  }
  return most_m;
}

// A layout that has laid two levels flat has rejected the very ranges that show it, so a linear step from
// there falls short. The peers without weight are left out, since they may be on either level.
Term own_move_if_raised(const Problem& problem) {
  const Layout& layout = problem.layout();
  const BySlot<double>& coefficients = problem.lever.coefficients;
  const double least_weight = -kLeastWeightShare * std::ranges::min(coefficients);
  std::vector<Leg> legs;
  double length_m = 0;
  for (const int i : problem.graph().at(kSelf)) {
    const Range& range = problem.graph().ranges()[i];
    if (!layout.holds(range) || -coefficients[range.other(kSelf)] < least_weight) continue;
    legs.push_back({(range.to == kSelf ? 1 : -1) * layout.offset_m(range),
                    layout.height_share * range.height_m2,
                    layout.distance_of(range, layout.places[range.other(kSelf)].bias_m),
                    layout.misfit(range).variance_m2});
    length_m += legs.back().length_m;
  }
  if (legs.empty()) return {};
  length_m = std::max(length_m / static_cast<double>(legs.size()), 1.0);
  const Vec3 state = descend(legs, length_m, 0);
  if (!(state.z() > kSamePlaceM && state.head<2>().norm() > kSamePlaceM)) return {};
  return {coefficients[kSelf] * state.head<2>().norm(),
          square(coefficients[kSelf]) * variance_m2(linearise(legs, length_m, state, 0).normal)};
}

// A bias adds to a range, and a height adds to its square. From high above, ranges change little with the
// place, so the same ranges put the device further from the middle of its peers, and less surely.
Ambiguity place_if_raised(const RangeGraph& graph, const Layout& layout, int slot) {
  const double bias_m = layout.places[slot].bias_m;
  if (bias_m < kSamePlaceM) return {};
  std::vector<Leg> legs;
  Mat3 biased_normal = Mat3::Zero();
  double biased_loss = 0;
  double length_m = 0;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const RangeResidual residual = layout.misfit(range);
    const double sign = range.to == slot ? 1 : -1;
    // A hidden height also adds to or takes from a shown one, whose sign the layout does not keep. A peer
    // that carries weight has a sky position to test its place by, but this device may have none.
    const double steepness2 =
        slot != kSelf ? 0 : 1 - square(std::max(0.0, 1 - bias_m / std::max(range.range_m, 1.0)));
    legs.push_back({sign * layout.offset_m(range), layout.height_share * range.height_m2,
                    layout.distance_of(range, layout.places[range.other(slot)].bias_m),
                    residual.variance_m2 + steepness2 * range.height_m2});
    const Vec3 gradient(sign * residual.gradient.x(), sign * residual.gradient.y(), 1);
    biased_normal += residual.weight() * gradient * gradient.transpose();
    biased_loss += residual.loss();
    length_m += legs.back().length_m;
  }
  if (legs.empty()) return {};
  length_m = std::max(length_m / static_cast<double>(legs.size()), bias_m);

  const Vec3 state = descend(legs, length_m, bias_m - square(bias_m) / (2 * length_m));
  const RaisedFit fit = linearise(legs, length_m, state, 0);
  const double loss = (fit.loss - biased_loss) / kRangeOverbound;
  Ambiguity result;
  if (loss >= kDecisiveLoss) return result;
  result.include(state.head<2>().norm(), loss);
  // The analysis about the present place already has the variance under a bias.
  result.variance_m2 +=
      kRangeOverbound *
      std::max(0.0, variance_m2(fit.normal) - variance_m2(biased_normal + prior_normal(length_m)));
  return result;
}

}  // namespace canopy::relative_nav
