#include "relative_nav/bound/geometry_error.h"

#include "relative_nav/bound/layout_bound.h"
#include "relative_nav/bound/ride.h"
#include "relative_nav/bound/sky_lever.h"
#include "relative_nav/bound/sound_premise.h"
#include "relative_nav/bound/vertical.h"
#include "relative_nav/bound/vouched_ride.h"
#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/paths.h"

namespace canopy::relative_nav {
namespace {

// The noise of a motion sensor at rest, from the instant to the fix.
constexpr double kStandingErrorM = 0.1;
constexpr int kDirections = 16;

// The most that each peer's offset can be wrong by, whatever the layout says.
struct Reaches {
  BySlot<double> placed_m{};
  BySlot<double> unplaced_m{};  // their offsets are zero
};

// A ride of this device or of a peer in the pool is a hypothesis of its own. Any other device may have ridden
// as well, and would shorten a path by ranging one neighbour before its ride and the next one after.
Reaches reaches_of(const Weights& weights, const Faults& faults, const Estimates& estimates) {
  const Layout& layout = estimates.tracker.layout();
  BySlot<double> ride_m_s{};
  for (int slot = 1; slot < kSlots; ++slot) ride_m_s[slot] = weights.peers[slot] > 0 ? 0 : faults.ride_m_s;
  const BySlot<double> paths_m = reaches_m(estimates.tracker.graph(), layout, ride_m_s);
  Reaches reaches;
  for (int slot = 1; slot < kSlots; ++slot) {
    (layout.places[slot].placed ? reaches.placed_m : reaches.unplaced_m)[slot] =
        reach_of(layout, slot, paths_m[slot], estimates.link_range_m);
  }
  return reaches;
}

// As a fix has them. While the rotation or the hand is in doubt they are shrunk, and more so across the
// mirror's axis, so the peers that are furthest in the layout need not have the longest.
BySlot<Vec2> offsets_of(const Problem& problem) {
  const auto place_m = [&](int slot) {
    return Vec2(problem.layout().places[slot].position_m +
                problem.lever.after_s * problem.tracker.plain_drift_m_s(slot));
  };
  BySlot<Vec2> offsets_m;
  for (int slot = 0; slot < kSlots; ++slot) {
    offsets_m[slot] = problem.layout().places[slot].placed
                          ? Vec2(problem.rotation.mean * (place_m(slot) - place_m(kSelf)))
                          : Vec2::Zero();
  }
  return offsets_m;
}

Mat2 expected_m2(const Problem& problem, const Adjustment& adjustment) {
  const Rotation& rotation = problem.rotation;
  const Mat2 frame_m2 =
      problem.tracker.residuals().variance_factor * adjustment.respond(problem.lever).covariance_m2;
  return (1 - rotation.mirror_probability) * rotation.best * frame_m2 * rotation.best.transpose() +
         rotation.mirror_probability * rotation.mirror * frame_m2 * rotation.mirror.transpose() +
         rotation.covariance_m2(problem.lever_m);
}

// To fix each of n devices by three others takes 3n - 6 pairs. With fewer, layouts that differ in many places
// at once fit alike, and the searches for other minima, which move one device or fold one group, miss them.
// Such a layout is believed only once this device has kept its place through another epoch's ranges.
bool is_untested(const LayoutTracker& tracker) {
  const RangeGraph& graph = tracker.graph();
  return graph.pairs() + 6 < 3 * graph.connected().count() && !tracker.quality(kSelf).continuous;
}

// The most that can be wrong while a ride counts. One that has lost a device its partners counts as a part of
// the lever, on every rung.
const Faults& beside_a_ride(std::span<const Faults> ladder, const LayoutTracker& tracker) {
  while (ladder.size() > 1 && !ladder.back().bounds_a_ride && !tracker.has_lost_partners())
    ladder = ladder.first(ladder.size() - 1);
  return ladder.back();
}

}  // namespace

GeometryErrors bound_geometry(const Weights& weights, std::span<const Faults> ladder,
                              const Estimates& estimates, const Effort& effort) {
  const LayoutTracker& tracker = estimates.tracker;
  const double link_range_m = estimates.link_range_m;
  const Layout& layout = tracker.layout();
  const SlotSet sound_sky = ladder.front().pool_is_sound
                                ? with_sound_sky(weights, tracker, estimates.orientation.evidence())
                                : SlotSet();
  SlotSet outsiders;
  for (int slot = 1; slot < kSlots; ++slot)
    outsiders[slot] = layout.places[slot].placed && weights.peers[slot] == 0;
  const auto problem_of = [&](const Weights& of, const Faults& faults) {
    const Lever lever = lever_of(of, layout);
    return Problem{estimates.tracker,
                   estimates.orientation.rotation(),
                   estimates.orientation.evidence(),
                   faults,
                   lever,
                   lever.in(layout),
                   sound_sky,
                   outsiders};
  };
  const Problem whole = problem_of(weights, ladder.back());
  const bool has_lever = layout.places[kSelf].placed && whole.lever.coefficients[kSelf] > 0;
  std::optional<LayoutBound> by_layout;
  if (has_lever && tracker.fits() && !is_untested(tracker) && !effort.is_out_of_time())
    by_layout.emplace(whole);
  const UnseenRide ride = has_lever
                              ? unseen_ride(problem_of(weights, beside_a_ride(ladder, tracker)),
                                            estimates.if_repeated, estimates.steadiness, link_range_m, effort)
                              : UnseenRide{};
  GeometryLesson lesson{.most = ladder.back(), .parted_m = ride.calm.parted_m};
  const Mat2 lever_m2 = has_lever ? expected_m2(whole, *tracker.adjustment()) : Mat2::Zero();
  const double ride_m =
      has_lever
          ? std::min(ride.by_fix_m, vouched_ride_m(whole, weights.ride_reaches_m, ride.by_signal_m, effort))
          : 0;
  const Reaches reaches = reaches_of(weights, ladder.back(), estimates);
  const BySlot<Vec2> offsets_m = offsets_of(whole);
  const HeightBound height(estimates);
  // The hypothesis of a ride covers the rest of a climb.
  const double climb_m = std::max(ride.climb_m - ride.by_signal_m, 0.0);
  const double travel_m2 = square(kStepError * weights.walked_m) + square(kStandingErrorM);

  std::vector<GeometryError> errors(ladder.size());
  for (std::size_t rung = ladder.size(); rung-- > 0;) {
    // An error that holds for more wrong peers holds for fewer.
    if (rung + 1 < ladder.size() && effort.is_out_of_time()) {
      errors[rung] = errors[rung + 1];
      continue;
    }
    const Faults& faults = ladder[rung];
    const auto largest_mean_m = [&](const BySlot<double>& values_m, double stranger_m) {
      return with_largest_mean(weights, faults, values_m, stranger_m).mean(values_m, stranger_m);
    };
    const Problem longest = problem_of(with_longest_lever(weights, faults, layout), faults);
    Bound bound{{std::numeric_limits<double>::infinity(), 0}, GeometryCause::kReach};
    if (by_layout && longest.lever.coefficients[kSelf] > 0) bound = by_layout->bound(longest);
    // A layout that has this device among partners whom it has lost has yet to follow its ride, however long
    // ago that was. The search for other minima may miss the true one.
    if (faults.own_signal && tracker.has_lost_partners()) bound.term.offset_m += ride.by_signal_m;
    if (const std::optional<Term> by_sky =
            has_lever ? error_by_sky(longest, weights, reaches.placed_m) : std::nullopt;
        by_sky && !(by_sky->cost_m() >= bound.term.cost_m()))
      bound.term = *by_sky;
    if (!(bound.term.cost_m() < largest_mean_m(reaches.placed_m, 0))) {
      const double reach_m = longest_mean_m(weights, faults, offsets_m, reaches.placed_m, kDirections);
      if (!(bound.term.cost_m() < reach_m)) bound = {{reach_m, 0}, GeometryCause::kReach};
    }
    const double unplaced_m = largest_mean_m(reaches.unplaced_m, link_range_m);
    const double most_m2 = square(bound.term.level_m());
    // A flat layout takes a height that nothing has measured for distance. The shortfall is spread evenly
    // within what the bound allows, along the lever.
    const Vec2 lever_m = has_lever ? whole.estimate_m() : Vec2::Zero();
    const Vec2 shortfall_m = height.unmeasured_share(weights) *
                             std::min(bound.term.offset_m, lever_m.norm()) * lever_m.normalized();
    const Term vertical = height.bound(weights, faults);
    errors[rung] = {
        .expected_m2 =
            (lever_m2.trace() < most_m2 ? lever_m2 : Mat2(most_m2 / 2 * Mat2::Identity())) +
            shortfall_m * shortfall_m.transpose() / 3 +
            (travel_m2 + square(weights.mean(reaches.unplaced_m, link_range_m)) / 4) * Mat2::Identity(),
        .overbound_m2 = (bound.term.variance_m2 + travel_m2) * Mat2::Identity(),
        .ambiguity_m = bound.term.offset_m + unplaced_m,
        .expected_up_m2 = height.expected_m2(weights) + doubted_height_m2(estimates, weights, ride.climb_m),
        .vertical_sigma_m = std::sqrt(vertical.variance_m2),
        .vertical_bias_m = vertical.offset_m + climb_m,
        .ride_m = ride_m,
        .peers_ride_m = ride.by_signal_m,
        .repeated_ride_m = ride.repeated_m,
        .calm_ride_m = ride.calm.by_fix_m,
        .calm_peers_ride_m = ride.calm.by_signal_m,
        .cause = unplaced_m > bound.term.level_m() ? GeometryCause::kReach : bound.cause};
    if (estimates.wants_proof && by_layout && rung + 1 == ladder.size())
      lesson.proven_angle = by_layout->proven_angle(longest);
  }
  return {std::move(errors), lesson};
}

}  // namespace canopy::relative_nav
