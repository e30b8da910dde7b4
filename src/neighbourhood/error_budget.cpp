#include "neighbourhood/error_budget.h"

#include "neighbourhood/outposts.h"
#include "neighbourhood/trust.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kSigmas = 5.6;
// No radio link is longer. It stands in for the distance of a device that no range reaches.
constexpr double kUnknownReachM = 1e5;

// Heights are barometric. Each device has a bias of 1 m, and each venue one of 8 m, and nothing tells which
// devices share a venue.
constexpr double kHeightM2 = 2 * (8.0 * 8.0 + 1.1 * 1.1);
constexpr double kClimbM = 0.3;

constexpr double kStandingErrorM = 0.1;
// A vehicle may have picked this device up too lately for ranges to show it.
constexpr double kLateCarryM = 1.6;
// That allows for a device last seen at about the solved instant. One seen earlier may have gone this fast
// since.
constexpr double kUsualSeenS = -0.2;

constexpr double kNoiseFactor = 2;
// The tail of a blocked pair's excess is cut only by the other ranges that contradict it. These variances are
// shared out over the redundancy of the whole layout, and of the weaker end of a range.
constexpr double kLayoutTailM2 = 2000;
constexpr double kDeviceTailM2 = 3000;
// The other devices were held still when the variance of a bias was worked out.
constexpr double kBiasFactor = 1.3;

struct Spread {
  Mat2 expected_m2 = Mat2::Zero();
  Mat2 overbound_m2 = Mat2::Zero();
};

// `gains` are how far the lever moves for a metre of bias in each device's ranges.
Mat2 bias_errors_m2(const BySlot<Vec2>& gains, double peer_weight, const Shape& shape) {
  // Biases up to this hide in any hall, and a fifth of the peers with them move the lever by little.
  constexpr double kUsualBiasM2 = 4 * 4;
  BySlot<Vec2> moves_m;
  BySlot<double> large_m{};
  for (int slot = 0; slot < kSlots; ++slot) {
    // A bias that is not fitted can be as large as the one that would fit, and the noise of that.
    const Suspicion& suspicion = shape.standing(slot).suspicion;
    const double unfitted = shape.layout().places[slot].biased ? 0 : std::sqrt(suspicion.bias_chi2) / kSigmas;
    moves_m[slot] = (1 + unfitted) * std::sqrt(kBiasFactor * suspicion.bias_variance_m2) * gains[slot];
    if (slot != kSelf)
      large_m[slot] =
          moves_m[slot].norm() * std::max(0.0, 1 - kUsualBiasM2 / (suspicion.bias_variance_m2 + 1e-9));
  }
  Mat2 sum_m2 = Mat2::Zero();
  for (const Vec2& move_m : moves_m) sum_m2 += move_m * move_m.transpose();
  const double own_m2 = square(peer_weight) * shape.own_bias_shift_m2() - moves_m[kSelf].squaredNorm();

  // One fault can hold a fifth of the peers and put them all on one side, so their moves add up in full.
  std::ranges::sort(large_m, std::greater());
  double together_m = 0;
  double apart_m2 = 0;
  for (const double move_m : std::span(large_m).first(shape.layout().count() / 5)) {
    together_m += move_m;
    apart_m2 += square(move_m);
  }
  return sum_m2 + (std::max(0.0, own_m2) + kBiasFactor * (square(together_m) - apart_m2)) * Mat2::Identity();
}

// In the layout's frame.
Spread range_errors(const BySlot<double>& coefficients, double travel_s, const Shape& shape) {
  const RangeGraph& graph = shape.graph();
  const Adjustment& adjustment = *shape.adjustment();
  const std::vector<Vec2> gains = adjustment.gains(graph, coefficients, travel_s);
  const double spare_pairs = redundancy(graph, shape.layout());
  BySlot<double> tail_m2{};
  BySlot<Vec2> bias_gains;
  for (int slot = 0; slot < kSlots; ++slot) {
    tail_m2[slot] = kLayoutTailM2 / (spare_pairs + 4) +
                    kDeviceTailM2 / std::pow(std::max(1, graph.degree(slot) - 1), 2.5);
    bias_gains[slot].setZero();
  }
  Spread spread;
  for (std::size_t i = 0; i < gains.size(); ++i) {
    if (!adjustment.uses(i)) continue;
    const Range& range = graph.ranges()[i];
    const Mat2 outer = gains[i] * gains[i].transpose();
    spread.expected_m2 += outer * adjustment.variance_m2(i);
    spread.overbound_m2 += outer * (kNoiseFactor * adjustment.variance_m2(i) +
                                    range.repeats * std::max(tail_m2[range.from], tail_m2[range.to]));
    bias_gains[range.from] += gains[i];
    bias_gains[range.to] += gains[i];
  }
  spread.overbound_m2 += bias_errors_m2(bias_gains, coefficients[kSelf], shape);
  return spread;
}

// How far the true turn could take a vector of the frame from its estimate.
double worst_turn_m(const Vec2& vector_m, const Bearing& bearing) {
  const Vec2 estimate_m = bearing.mean * vector_m;
  const double direct_m =
      farthest_m(bearing.best * vector_m, kSigmas * std::sqrt(bearing.overbound_rad2), estimate_m);
  if (bearing.mirror_ruled_out) return direct_m;
  return std::max(direct_m, farthest_m(bearing.mirror * vector_m,
                                       kSigmas * std::sqrt(bearing.mirror_overbound_rad2), estimate_m));
}

// The usual term for the turn has room for a small false one. But that term shrinks with the lever when the
// liars' own grids are in the pool, and their swing does not.
double false_swing_m(const Vec2& lever_m, const Bearing& bearing) {
  constexpr double kCoveredSigmas = 4.5;
  constexpr double kMiddlesApartM = 15;
  const double chord = 2 * std::sin(std::min(kCoveredSigmas * std::sqrt(bearing.overbound_rad2), kPi) / 2);
  return bearing.false_swing_m > chord * (lever_m.norm() + kMiddlesApartM) ? bearing.false_swing_m : 0;
}

void add_turn_errors(const Vec2& lever_m, const Pool& pool, const Layout& layout, const Bearing& bearing,
                     GeometryError& error) {
  constexpr double kStraightRad = 0.8;
  // Grids that are shifted wrong by more than this do not average: the peak may follow any few of them.
  constexpr double kAveragingM = 60;
  const Vec2 estimate_m = bearing.mean * lever_m;
  const Vec2 best_m = bearing.best * lever_m;
  error.expected_m2 += bearing.covariance_m2(lever_m);
  error.ambiguity_m += false_swing_m(lever_m, bearing);
  const double angle_rad = kSigmas * std::sqrt(bearing.overbound_rad2);
  if (!bearing.mirror_ruled_out || angle_rad > kStraightRad) {
    error.ambiguity_m += worst_turn_m(lever_m, bearing);
    for (int slot = 1; slot < kSlots; ++slot) {
      if (!layout.places[slot].placed) continue;
      const Vec2 from_middle_m = layout.places[slot].position_m - layout.places[kSelf].position_m + lever_m;
      error.ambiguity_m +=
          pool.weights[slot] * std::max(0.0, worst_turn_m(from_middle_m, bearing) - kAveragingM);
    }
    return;
  }
  // The arc bends away from its tangent by half the angle's square, which is a variance along the lever.
  const Vec2 across_m = quarter_turn(best_m);
  error.overbound_m2 += bearing.overbound_rad2 * (across_m * across_m.transpose() +
                                                  square(angle_rad / 2) * best_m * best_m.transpose());
  error.ambiguity_m += (best_m - estimate_m).norm();
}

// The nearest fifth may be under one repeater with this device, and hold most of the pool's weight. The rest
// then vouch for the fix, and only as well as the turn is known over the way to them.
Vec2 witnessed_lever_m(const Vec2& lever_m, const Pool& pool, const Layout& layout) {
  constexpr double kUsualRatio = 1.5;
  constexpr double kUsualM = 15;
  std::vector<std::pair<Vec2, double>> arms;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (layout.places[slot].placed)
      arms.emplace_back(layout.places[kSelf].position_m - layout.places[slot].position_m, pool.weights[slot]);
  }
  if (std::ssize(arms) < kWitnesses) return lever_m;
  std::ranges::sort(arms, {}, [](const auto& arm) { return arm.first.squaredNorm(); });
  Vec2 sum_m = Vec2::Zero();
  double weights = 0;
  for (const auto& [arm_m, weight] : std::span(arms).subspan(arms.size() / 5)) {
    sum_m += weight * arm_m;
    weights += weight;
  }
  return sum_m.norm() > weights * (kUsualRatio * lever_m.norm() + kUsualM) ? Vec2(sum_m / weights) : lever_m;
}

// The end of a long layout can be carried across it with hardly any strain, and the frame then turns with it.
double sideways_m(const Vec2& lever_m, const Layout& layout) {
  // No lever in a hall is this many of the layout's narrowest standard deviations.
  constexpr double kHallLevers = 4;
  constexpr double kRampLevers = 2;
  const double narrow_m = std::sqrt(std::max(minor_variance(extent_m2(layout, true)), 1.0));
  return 2 * lever_m.norm() * std::clamp((lever_m.norm() / narrow_m - kHallLevers) / kRampLevers, 0.0, 1.0);
}

// In a layout that may lie folded, only this device's own sky position vouches for its place.
double untrusted_m(const Shape& shape) {
  constexpr double kSkySigmas = 6;

  const std::optional<Hint>& hint = shape.hint(kSelf);
  if (!hint || hint->variance_m2 > square(kFaintSkyM)) return kUnknownReachM;
  return (hint->position_m - shape.layout().places[kSelf].position_m).norm() +
         kSkySigmas * std::sqrt(hint->variance_m2);
}

// Many devices that each seem to drift a little mean that some have just been picked up.
double unrest(const Shape& shape) {
  // The mean is about 1.3 at rest, and 2.6 a second after half of the devices have left at full speed.
  constexpr double kUsualChi2 = 1.8;
  constexpr double kSteepness = 5;
  constexpr double kMostFactor = 5;
  double sum = 4 * kUsualChi2;
  double count = 4;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = shape.layout().places[slot];
    if (!place.placed || place.drifting) continue;
    sum += shape.standing(slot).suspicion.drift_chi2;
    ++count;
  }
  return std::clamp(1 + kSteepness * (sum / count / kUsualChi2 - 1), 1.0, kMostFactor);
}

// The worse that ranges place this device, the longer a pick-up stays hidden.
double late_carry_m(const Shape& shape) {
  constexpr double kUsualM2 = 2;
  return kLateCarryM * unrest(shape) * std::cbrt(std::max(1.0, shape.standing(kSelf).variance_m2 / kUsualM2));
}

// How far the devices that ranges have not lately confirmed could have moved the lever.
double unseen_m(const Pool& pool, const Shape& shape) {
  const auto unseen_s = [&](int slot) {
    return std::max(0.0, kUsualSeenS - shape.standing(slot).suspicion.seen_s);
  };
  double sum_s = 0;
  for (int slot = 1; slot < kSlots; ++slot)
    sum_s += pool.weights[slot] * std::max(unseen_s(slot), unseen_s(kSelf));
  return kCarryMS * sum_s;
}

}  // namespace

GeometryError budget_error(const Pool& pool, const Shape& shape, const Bearing& bearing) {
  const Layout& layout = shape.layout();
  const Place& self = layout.places[kSelf];
  BySlot<double> coefficients{};
  Vec2 lever_m = Vec2::Zero();
  Vec2 unused_m = Vec2::Zero();
  const auto unused_drift_m_s = [&](int slot) -> Vec2 {
    return layout.places[slot].drift_m_s - shape.plain_drift_m_s(slot);
  };
  double placed_reach_m = 0;
  double unplaced_reach_m = pool.stranger_weight * kUnknownReachM;
  double rivals_m = 0;
  double peer_weight = pool.stranger_weight;
  for (int slot = 1; slot < kSlots; ++slot) {
    const double weight = pool.weights[slot];
    const Standing& standing = shape.standing(slot);
    peer_weight += weight;
    const bool placed = layout.places[slot].placed && shape.adjustment() != nullptr;
    (placed ? placed_reach_m : unplaced_reach_m) += weight * std::min(standing.reach_m, kUnknownReachM);
    if (!placed) continue;
    coefficients[slot] = -weight;
    coefficients[kSelf] += weight;
    const Place& place = layout.places[slot];
    unused_m += weight * (unused_drift_m_s(kSelf) - unused_drift_m_s(slot)) * pool.travel_s;
    lever_m +=
        weight * (self.position_m - place.position_m + (self.drift_m_s - place.drift_m_s) * pool.travel_s);
    rivals_m += weight * (standing.rival_m + shape.standing(kSelf).rival_m);
  }

  const Vec2 witnessed_m = witnessed_lever_m(lever_m, pool, layout);
  GeometryError error;
  if (shape.adjustment() != nullptr) {
    const Spread spread = range_errors(coefficients, pool.travel_s, shape);
    // Where the turn is in doubt, so is the direction of the major axis.
    const bool turned = bearing.mirror_ruled_out;
    const auto to_ground = [&](const Mat2& m2) -> Mat2 {
      return turned ? Mat2(bearing.best * m2 * bearing.best.transpose())
                    : major_variance(m2) * Mat2::Identity();
    };
    error = {to_ground(spread.expected_m2), to_ground(spread.overbound_m2), rivals_m + unused_m.norm(), 0};
    error.expected_m2 += square(rivals_m) / 16 * Mat2::Identity();
    add_turn_errors(witnessed_m, pool, layout, bearing, error);
    error.sideways_m = sideways_m(lever_m, layout);
    if (bearing.mirror_ruled_out)
      error.ambiguity_m += 2 * std::abs(fold_direction(shape.graph(), layout).dot(lever_m));
    if (!shape.is_trusted() || !shape.is_self_proven()) error.ambiguity_m += peer_weight * untrusted_m(shape);
  }
  // Whatever the layout says, no peer is farther than its range. But liars who have faked the turn are near
  // and wrong at once.
  const double hard_m =
      std::max(placed_reach_m + (bearing.mean * lever_m).norm() + 2 * (witnessed_m.norm() - lever_m.norm()),
               bearing.rests_on_outposts ? peer_weight * bearing.false_swing_m : 0);
  if (!(kSigmas * std::sqrt(major_variance(error.overbound_m2)) + error.ambiguity_m < hard_m)) {
    if (!(error.expected_m2.trace() < square(hard_m)))
      error.expected_m2 = square(hard_m) / 2 * Mat2::Identity();
    error.overbound_m2.setZero();
    error.ambiguity_m = hard_m;
  }
  error.ambiguity_m +=
      unplaced_reach_m + peer_weight * std::max(late_travel_m(shape.graph(), layout, pool.travel_s),
                                                recent_misfit_m(shape.graph(), layout));

  const double travel_m2 = square(kStepError * pool.walked_m) + square(kStandingErrorM);
  error.expected_m2 += (travel_m2 + square(unplaced_reach_m) / 4) * Mat2::Identity();
  error.overbound_m2 +=
      (2 * travel_m2 + square(late_carry_m(shape) * peer_weight) + square(unseen_m(pool, shape) / kSigmas)) *
      Mat2::Identity();
  error.may_follow_own_signal = bearing.rests_on_outposts;
  error.vertical_sigma_m = std::sqrt(kHeightM2 * square(peer_weight) + square(kClimbM));
  return error;
}

}  // namespace canopy::neighbourhood
