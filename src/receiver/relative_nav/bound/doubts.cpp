#include "relative_nav/bound/doubts.h"

#include "relative_nav/layout/sky_disputes.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// Half a chip. A grid that is aimed this far from its signal has pilots that seem to confirm its aim.
constexpr double kSidePeakM = 146;
// Their main peak ends at a third of a chip.
constexpr double kMainPeakM = 98;
// Noise and echoes delay no sound signal by this much.
constexpr double kLongDelayM = 100;

// Every sky tie rests on the own position. The own window must therefore hold the signal, and either the last
// epoch's reach or the position's whole overbound must exclude the pilots' side peak.
bool is_on_main_peak(const Problem& problem, const Vec2& residual_m) {
  const std::optional<SkyPlace>& own = problem.evidence.latest_sky[kSelf];
  if (!own || problem.faults.older_ride_before_s) return false;
  return problem.faults.last_parted_m < kMainPeakM ||
         residual_m.norm() + kSigmas * std::sqrt(kSkyOverbound * own->variance_m2) < kSidePeakM;
}

void read_sky(const Problem& problem, bool is_delayed, Doubts& doubts) {
  const Mat2& turn = problem.rotation.best;
  const MatchGroup matches = matches_of(problem.evidence.latest_sky, problem.layout());
  const Vec2 shift_m = median_shift_m(matches, turn);
  const std::optional<SkyPlace>& own = problem.evidence.latest_sky[kSelf];
  const bool may_have_left_antenna =
      problem.faults.own_signal &&
      (is_delayed || problem.tracker.is_deserted() || problem.tracker.is_disputed(kSelf));
  doubts.sky_residuals_m.fill(Vec2::Zero());
  for (const Match& match : matches) {
    const SkyPlace seen{turn.transpose() * (match.target_m - shift_m),
                        kSkyOverbound * match.variance_m2 + problem.tracker.quality(match.slot).variance_m2};
    // A grid that is aimed far from its signal finds a side peak, and shows only a part of the way. Its
    // slices then disagree, which widens its overbound, so only its usual noise may explain a residual.
    const SkyPlace latest = problem.evidence.latest_sky[match.slot].value_or(SkyPlace{});
    SkyPlace usual = seen;
    usual.variance_m2 -= kSkyOverbound * (1 - latest.usual_share) * match.variance_m2;
    doubts.elsewhere[match.slot] = seen.is_elsewhere(match.source_m);
    doubts.confirmed[match.slot] = !usual.is_elsewhere(match.source_m) && !latest.has_lost_signal;
    doubts.at_own_antenna[match.slot] = may_have_left_antenna && own && may_be_one_antenna(*own, latest);
    doubts.sky_residuals_m[match.slot] = seen.position_m - match.source_m;
  }
  if (!is_on_main_peak(problem, doubts.sky_residuals_m[kSelf])) doubts.confirmed.reset(kSelf);
}

// Without timestamps the repeater may be any distance away, and its signal then shows no ride at all.
double repeated_ride_m(const Faults& faults, const IfRepeated& if_repeated) {
  if (!faults.own_signal) return 0;
  return if_repeated.distance_m ? IfRepeated::ride_m(faults.own_ride_m, *if_repeated.distance_m)
                                : kUnknownReachM;
}

}  // namespace

std::optional<SkyPlace> own_sky_residual(const LayoutTracker& tracker, const Orientation& orientation) {
  const SkyPlaces& sky = orientation.evidence().latest_sky;
  const std::optional<SkyPlace>& own = sky[kSelf];
  if (!own || !tracker.quality(kSelf).continuous) return std::nullopt;
  const Mat2& turn = orientation.rotation().best;
  return SkyPlace{own->position_m - median_shift_m(matches_of(sky, tracker.layout()), turn) -
                      turn * tracker.layout().places[kSelf].position_m,
                  own->usual_share * own->variance_m2};
}

Doubts doubts_of(const Problem& problem, const IfRepeated& if_repeated) {
  Doubts doubts;
  doubts.too_near = problem.tracker.fits() ? problem.tracker.residuals().too_short : SlotSet().set();
  doubts.excess_m = problem.tracker.residuals().rare_excess_m;
  read_sky(problem, if_repeated.distance_m > kLongDelayM, doubts);
  doubts.from_antenna_m = if_repeated.way_m;
  doubts.repeated_ride_m = repeated_ride_m(problem.faults, if_repeated);
  for (int slot = 1; slot < kSlots; ++slot) {
    doubts.unsettled[slot] =
        doubts.too_near[slot] || doubts.elsewhere[slot] || problem.layout().places[slot].suspect() ||
        problem.tracker.findings().tests[slot].lost() || !problem.tracker.quality(slot).continuous;
  }
  return doubts;
}

}  // namespace canopy::relative_nav
