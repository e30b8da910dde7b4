#include "relative_nav/bound/geometry_error.h"

#include <numeric>

#include "relative_nav/bound/averaged_rotation.h"
#include "relative_nav/bound/minima.h"
#include "relative_nav/bound/ride.h"
#include "relative_nav/bound/separation.h"
#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/vertical.h"

namespace canopy::relative_nav {
namespace {

// The noise of a motion sensor at rest, from the instant to the fix.
constexpr double kStandingErrorM = 0.1;
// A grid that is shifted wrong by more than this misses the pool's peak, so its error does not average.
constexpr double kAveragingM = 60;
// A second solution is not worth its time unless it could be this much narrower before faults are allowed
// for.
constexpr double kLeastWidening = 1.3;

struct Bound {
  Term term;
  GeometryCause cause;
};

// Where the rotation is so poorly known that grids miss each other, the peak may follow any few of them.
double unaveraged_m(const Problem& problem, const Term& rotated) {
  const double chord = std::min(2.0, rotated.level_m() / (problem.lever_m.norm() + 1e-9));
  const Vec2 middle_m =
      problem.layout().places[kSelf].position_m - problem.lever_m / problem.lever.coefficients[kSelf];
  double sum_m = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    const double wrong_m = chord * (problem.layout().places[slot].position_m - middle_m).norm();
    sum_m -= problem.lever.coefficients[slot] * std::max(0.0, wrong_m - kAveragingM);
  }
  return sum_m;
}

// Of a lever in the layout's own minimum and handedness.
struct Linear {
  Term term{kUnknownReachM, 0};
  double frame_variance_m2 = 0;
};

// The rotation comes from this epoch's sky or from memory, whichever gives less. Each holds by itself.
Linear bound_linear(const Problem& problem, const SkyCheck& sky, std::span<const Swing> remembered,
                    const Vec2& estimate_m) {
  using Turned = Separation::Turned;
  const Separation separation(problem, sky.places);
  Linear best;
  if (!separation.ok()) return best;
  // A rotation moves the lever across itself, and ranges err mostly along it.
  const auto with = [](const Separation::Estimate& rest, const Vec2& apart_m, std::span<const Swing> swings) {
    Term worst;
    for (const auto& [across, rotation] : swings) {
      const Term term{
          (apart_m + std::copysign(rotation.offset_m, apart_m.dot(across)) * across).norm(),
          std::min(major_variance(rest.covariance_m2 + rotation.variance_m2 * across * across.transpose()),
                   rest.variance_m2 + rotation.variance_m2)};
      if (term.level_m() > worst.level_m()) worst = term;
    }
    return worst;
  };
  const auto consider = [&](Turned turned, const Mat2& matrix, std::span<const Swing> swings) {
    const Mat2 least_m2 = separation.least_covariance_m2(turned);
    const Term least = with({{}, least_m2, major_variance(least_m2), 0}, Vec2::Zero(), swings);
    if (least.level_m() * kLeastWidening > best.term.level_m()) return;
    const std::optional<Separation::Estimate> rest = separation.without_worst(turned);
    if (!rest) return;
    const Vec2 apart_m = rest->lever_m - matrix.transpose() * estimate_m;
    const Term term = with(*rest, apart_m, swings);
    if (term.level_m() < best.term.level_m()) best = {term, rest->frame_variance_m2};
  };
  consider(Turned::kNo, problem.rotation.best, remembered);
  consider(Turned::kBySky, sky.matrix, std::array{Swing{Vec2::Zero(), {}}});
  best.term.offset_m = std::max(best.term.offset_m, separation.move_if_level_m());
  return best;
}

Bound bound_layout(const Problem& problem, const Problem& whole, const Vec2& estimate_m) {
  const SkyCheck sky = check_sky(problem);
  const AveragedRotation remembered = bound_remembered(problem, whole);
  const Linear linear = bound_linear(problem, sky, remembered.swings, estimate_m);
  const Term rotated{0, std::max(0.0, linear.term.variance_m2 - linear.frame_variance_m2)};
  Ambiguity mirror;
  const Mirror& less_likely = sky.mirror.loss > remembered.mirror.loss ? sky.mirror : remembered.mirror;
  mirror.include(less_likely.apart_m, less_likely.loss);
  const Term minima = Term::of(other_minima(problem, Term{0, linear.frame_variance_m2}.level_m()));
  const std::array<std::pair<double, GeometryCause>, 5> causes{
      {{Term{0, linear.frame_variance_m2}.level_m(), GeometryCause::kRanges},
       {rotated.level_m(), GeometryCause::kRotation},
       {Term::of(mirror).level_m(), GeometryCause::kMirrorImage},
       {minima.level_m(), GeometryCause::kOtherLayout},
       {sky.contradiction_m, GeometryCause::kSkyDisagrees}}};
  return {
      linear.term + Term::of(mirror) + minima + Term{sky.contradiction_m + unaveraged_m(problem, rotated), 0},
      std::ranges::max(causes).second};
}

// Of the peers that have a place.
Lever lever_of(const Weights& weights, const Layout& layout) {
  Lever lever{{}, weights.travel_s};
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    lever.coefficients[slot] = -weights.peers[slot];
    lever.coefficients[kSelf] += weights.peers[slot];
  }
  return lever;
}

// The weights without the peers that `nearness` puts first, as many as can be wrong.
template <typename Nearness>
Weights without_nearest(const Weights& weights, const Faults& faults, const Layout& layout,
                        const Nearness& nearness) {
  std::vector<int> slots;
  double own = 1 - weights.strangers;
  for (int slot = 1; slot < kSlots; ++slot) {
    own -= weights.peers[slot];
    if (weights.peers[slot] > 0 && layout.places[slot].placed) slots.push_back(slot);
  }
  if (slots.empty()) return weights;
  std::ranges::sort(slots, std::greater(),
                    [&](int slot) { return nearness(layout.places[slot].position_m); });
  Weights rest = weights;
  for (const int slot :
       std::span(slots).first(std::clamp<std::ptrdiff_t>(faults.peers, 0, std::ssize(slots) - 1))) {
    rest.peers[slot] = 0;
  }
  const double kept = (std::reduce(rest.peers.begin(), rest.peers.end()) + rest.strangers) /
                      (faults.own_signal ? 1 : 1 - own);
  for (double& weight : rest.peers) weight /= kept;
  rest.strangers /= kept;
  return rest;
}

// If some grids are wrong, the fix rests on the others, and on the way to them. That way is longest when the
// wrong ones lie on this device's side of the pool, or, if they are most of its weight, around this device.
Weights sound_weights(const Weights& weights, const Faults& faults, const Layout& layout) {
  const auto lever_m = [&](const Weights& of) { return lever_of(of, layout).in(layout); };
  const Vec2 side_m = lever_m(weights);
  const Vec2& own_m = layout.places[kSelf].position_m;
  const Weights far_side =
      without_nearest(weights, faults, layout, [&](const Vec2& at_m) { return side_m.dot(at_m); });
  const Weights far_off = without_nearest(weights, faults, layout,
                                          [&](const Vec2& at_m) { return -(at_m - own_m).squaredNorm(); });
  return lever_m(far_side).norm() > lever_m(far_off).norm() ? far_side : far_off;
}

// The lever as a fix has it, on the ground.
Vec2 estimate_of(const Problem& problem) {
  Vec2 sum_m = Vec2::Zero();
  for (int slot = 0; slot < kSlots; ++slot) {
    sum_m +=
        problem.lever.coefficients[slot] * (problem.layout().places[slot].position_m +
                                            problem.lever.after_s * problem.tracker.plain_drift_m_s(slot));
  }
  return problem.rotation.mean * sum_m;
}

// Whatever the layout says, no peer is beyond its reach.
double weighted_reach_m(const Weights& weights, const LayoutTracker& tracker, bool of_placed) {
  double sum_m = of_placed ? 0 : weights.strangers * kUnknownReachM;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (tracker.layout().places[slot].placed == of_placed)
      sum_m += weights.peers[slot] * reach_of(tracker, slot);
  }
  return sum_m;
}

Mat2 expected_m2(const Problem& problem, const Adjustment& adjustment) {
  const Rotation& rotation = problem.rotation;
  const Mat2 frame_m2 = adjustment.respond(problem.lever).covariance_m2;
  return (1 - rotation.mirror_probability) * rotation.best * frame_m2 * rotation.best.transpose() +
         rotation.mirror_probability * rotation.mirror * frame_m2 * rotation.mirror.transpose() +
         rotation.covariance_m2(problem.lever_m);
}

}  // namespace

GeometryError bound_geometry(const Weights& weights, const Faults& faults, const LayoutTracker& tracker,
                             const Orientation& orientation, const BySlot<std::optional<double>>& heights_m) {
  const Layout& layout = tracker.layout();
  const auto problem_of = [&](const Weights& of) {
    const Lever lever = lever_of(of, layout);
    return Problem{tracker, orientation.rotation(), orientation.evidence(), faults, lever, lever.in(layout)};
  };
  const Weights sound = sound_weights(weights, faults, layout);
  const Problem problem = problem_of(sound);
  const Vec2 estimate_m = estimate_of(problem);
  const Problem whole = problem_of(weights);
  Bound bound{{std::max(weighted_reach_m(sound, tracker, true) + estimate_m.norm(),
                        weighted_reach_m(weights, tracker, true) + estimate_of(whole).norm()),
               0},
              GeometryCause::kReach};
  GeometryError error;
  if (layout.places[kSelf].placed && problem.lever.coefficients[kSelf] > 0) {
    const Bound fitted = tracker.fits() ? bound_layout(problem, whole, estimate_m) : bound;
    if (fitted.term.level_m() < bound.term.level_m()) bound = fitted;
    error.expected_m2 = expected_m2(whole, *tracker.adjustment());
    if (!(error.expected_m2.trace() < square(bound.term.level_m()))) {
      error.expected_m2 = square(bound.term.level_m()) / 2 * Mat2::Identity();
    }
    const UnseenRide ride = unseen_ride(whole);
    error.ride_m = ride.by_fix_m;
    error.peers_ride_m = ride.by_signal_m;
  }
  const double travel_m2 = square(kStepError * weights.walked_m) + square(kStandingErrorM);
  const double unplaced_m = weighted_reach_m(sound, tracker, false);
  error.expected_m2 += (travel_m2 + square(weighted_reach_m(weights, tracker, false)) / 4) * Mat2::Identity();
  error.overbound_m2 = (bound.term.variance_m2 + travel_m2) * Mat2::Identity();
  error.ambiguity_m = bound.term.offset_m + unplaced_m;
  error.cause = unplaced_m > bound.term.level_m() ? GeometryCause::kReach : bound.cause;
  const Term vertical = bound_height(weights, tracker, heights_m);
  error.vertical_bias_m = vertical.offset_m;
  error.vertical_sigma_m = std::sqrt(vertical.variance_m2);
  return error;
}

}  // namespace canopy::relative_nav
