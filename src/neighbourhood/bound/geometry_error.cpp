#include "neighbourhood/bound/geometry_error.h"

#include "neighbourhood/bound/minima.h"
#include "neighbourhood/bound/remembered.h"
#include "neighbourhood/bound/ride.h"
#include "neighbourhood/bound/separation.h"
#include "neighbourhood/bound/sky_check.h"
#include "neighbourhood/heights.h"
#include "neighbourhood/layout/paths.h"

namespace canopy::neighbourhood {
namespace {

// No radio link is longer. It stands in for the distance of a device that no range reaches.
constexpr double kUnknownReachM = 1e5;
// The noise of a motion sensor at rest, and a climb on stairs, from the instant to the fix.
constexpr double kStandingErrorM = 0.1;
constexpr double kClimbM = 0.3;
// A grid that is shifted wrong by more than this misses the pool's peak, so its error does not average.
constexpr double kAveragingM = 60;

struct Bound {
  Term term;
  GeometryCause cause;
};

double reach_of(const LayoutTracker& tracker, int slot) {
  return std::min(tracker.quality(slot).reach_m, kUnknownReachM);
}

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

// The rotation comes from this epoch's sky or from memory, whichever gives less. Each holds by itself.
std::optional<Bound> bound_layout(const Problem& problem, const Vec2& estimate_m) {
  const SkyCheck sky = check_sky(problem);
  const std::optional<Separation> separation = separate(problem, sky.places);
  if (!separation) return std::nullopt;
  const Remembered remembered = bound_remembered(problem);
  const auto term_of = [&](const Separation::Estimate& lever, const Mat2& matrix) {
    return Term{(matrix * lever.lever_m - estimate_m).norm(), lever.variance_m2};
  };
  const Term by_sky = term_of(separation->on_ground, sky.matrix);
  const Term by_memory = term_of(separation->in_frame, problem.rotation.best) + remembered.term;
  const bool fresh = by_sky.level_m() < by_memory.level_m();
  Term linear = fresh ? by_sky : by_memory;
  const double shape_m = kSigmas * std::sqrt(separation->in_frame.variance_m2);
  const Term rotated{0, std::max(0.0, linear.variance_m2 - separation->in_frame.variance_m2)};
  linear.offset_m += unaveraged_m(problem, rotated);

  Ambiguity mirror;
  const Mat2 flip = fresh ? sky.mirror - sky.matrix : problem.rotation.mirror - problem.rotation.best;
  mirror.include((flip * problem.lever_m).norm(), std::max(sky.mirror_loss, remembered.mirror_loss));
  const Term minima = Term::of(other_minima(problem));

  const std::array<std::pair<double, GeometryCause>, 5> causes{
      {{shape_m, GeometryCause::kRanges},
       {rotated.level_m(), GeometryCause::kRotation},
       {Term::of(mirror).level_m(), GeometryCause::kMirrorImage},
       {minima.level_m(), GeometryCause::kOtherLayout},
       {sky.contradiction_m, GeometryCause::kSkyDisagrees}}};
  return Bound{linear + Term::of(mirror) + minima + Term{sky.contradiction_m, 0},
               std::ranges::max(causes).second};
}

Mat2 expected_m2(const Problem& problem, const Adjustment& adjustment) {
  const Rotation& rotation = problem.rotation;
  const Mat2 frame_m2 = adjustment.respond(problem.lever).covariance_m2;
  return (1 - rotation.mirror_probability) * rotation.best * frame_m2 * rotation.best.transpose() +
         rotation.mirror_probability * rotation.mirror * frame_m2 * rotation.mirror.transpose() +
         rotation.covariance_m2(problem.lever_m);
}

// Any barometer may be wrong by any amount. The difference that two show may then be false, and hide a true
// one. A true difference h lengthens a range b by h^2 / 2b, so where ranges of b join the two devices and fit
// within x deviations s, h is under sqrt(2 b s x), and so under sqrt(b s) (1 + x / 2).
void bound_height(const Weights& weights, const LayoutTracker& tracker,
                  const BySlot<std::optional<double>>& heights_m, GeometryError& error) {
  const BySlot<double> bottleneck_m = bottlenecks_m(tracker.graph());
  double shown_m = 0;
  double hidden_m = 0;
  double peers = 0;
  error.vertical_bias_m = weights.strangers * kUnknownReachM;
  for (int slot = 1; slot < kSlots; ++slot) {
    const double weight = weights.peers[slot];
    if (weight == 0) continue;
    peers += weight;
    if (heights_m[slot] && heights_m[kSelf])
      shown_m += weight * std::abs(*heights_m[slot] - *heights_m[kSelf]);
    const double range_m = std::min(bottleneck_m[slot], kUnknownReachM);
    hidden_m += weight * std::sqrt(range_m * tracker.noise().sigma_m(range_m));
  }
  error.vertical_bias_m += shown_m + hidden_m;
  error.vertical_sigma_m = std::hypot(peers * kBarometerSigmaM, hidden_m / 2, kClimbM);
}

}  // namespace

GeometryError bound_geometry(const Weights& weights, const Faults& faults, const LayoutTracker& tracker,
                             const Orientation& orientation, const BySlot<std::optional<double>>& heights_m) {
  const Layout& layout = tracker.layout();
  Problem problem{tracker, orientation.rotation(), orientation.evidence(),
                  faults,  {{}, weights.travel_s}, {}};
  Vec2 used_m = Vec2::Zero();  // the lever as the fix has it, in the frame
  double placed_reach_m = 0;
  double unplaced_reach_m = weights.strangers * kUnknownReachM;
  for (int slot = 1; slot < kSlots; ++slot) {
    const double weight = weights.peers[slot];
    if (weight == 0) continue;
    const bool placed = layout.places[slot].placed && layout.places[kSelf].placed;
    (placed ? placed_reach_m : unplaced_reach_m) += weight * reach_of(tracker, slot);
    if (!placed) continue;
    problem.lever.coefficients[slot] = -weight;
    problem.lever.coefficients[kSelf] += weight;
    used_m += weight * (layout.places[kSelf].position_m - layout.places[slot].position_m +
                        (tracker.plain_drift_m_s(kSelf) - tracker.plain_drift_m_s(slot)) * weights.travel_s);
  }
  problem.lever_m = problem.lever.in(layout);
  const Vec2 estimate_m = problem.rotation.mean * used_m;

  // Whatever the layout says, no peer is beyond its reach.
  Bound bound{{placed_reach_m + estimate_m.norm(), 0}, GeometryCause::kReach};
  GeometryError error;
  if (problem.lever.coefficients[kSelf] > 0) {
    const auto fitted = tracker.fits() ? bound_layout(problem, estimate_m) : std::nullopt;
    if (fitted && fitted->term.level_m() < bound.term.level_m()) bound = *fitted;
    error.expected_m2 = expected_m2(problem, *tracker.adjustment());
    if (!(error.expected_m2.trace() < square(bound.term.level_m()))) {
      error.expected_m2 = square(bound.term.level_m()) / 2 * Mat2::Identity();
    }
    error.ride_m = std::min(unseen_ride_m(problem), kUnknownReachM);
  }
  const double travel_m2 = square(kStepError * weights.walked_m) + square(kStandingErrorM);
  error.expected_m2 += (travel_m2 + square(unplaced_reach_m) / 4) * Mat2::Identity();
  error.overbound_m2 = (bound.term.variance_m2 + travel_m2) * Mat2::Identity();
  error.ambiguity_m = bound.term.offset_m + unplaced_reach_m;
  error.cause = unplaced_reach_m > bound.term.level_m() ? GeometryCause::kReach : bound.cause;
  bound_height(weights, tracker, heights_m, error);
  return error;
}

}  // namespace canopy::neighbourhood
