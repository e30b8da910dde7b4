#include "relative_nav/bound/ties.h"

#include <utility>

#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// A ride that starts at the worst moment is rare, so the noise beside it need not be at its worst too.
constexpr double kNoiseSigmas = 2;
// Noise does not make a range too short by this many deviations, so the layout has one of its ends wrong.
constexpr double kShortSigmas = 4;

// The same values for the opposite directions.
Ties::ByDirection reversed(const Ties::ByDirection& values) {
  Ties::ByDirection result;
  result << values.tail<Ties::kDirections / 2>(), values.head<Ties::kDirections / 2>();
  return result;
}

// The devices that may be nearer to their peers than the layout has them, since a new range is too short.
SlotSet too_near(const Problem& problem) {
  SlotSet slots;
  if (!problem.tracker.fits()) return slots.set();
  for (const Range& range : problem.graph().ranges()) {
    if (range.dt_s < kNewS || !problem.layout().holds(range)) continue;
    const RangeResidual misfit = problem.layout().misfit(range);
    if (misfit.residual_m < 0 && misfit.sigmas2() > square(kShortSigmas)) slots.set(range.from).set(range.to);
  }
  return slots;
}

}  // namespace

Ties::Ties(const Problem& problem, double until_s, double untied_m)
    : problem_(problem),
      until_s_(until_s),
      untied_m_(static_cast<float>(untied_m)),
      too_near_(too_near(problem)) {
  // Ranges between two distant groups show least of a ride across the lever, so that direction is among
  // these.
  const ByDirection angles =
      ByDirection::LinSpaced(0, static_cast<float>(2 * kPi * (kDirections - 1) / kDirections)) +
      static_cast<float>(std::atan2(problem.lever_m.y(), problem.lever_m.x()));
  cosines_ = angles.cos();
  sines_ = angles.sin();
  partings_m_.fill(Parting::Constant(untied_m_));
  widest_m_.fill(untied_m_);
  partings_m_[kSelf].setZero();
  widest_m_[kSelf] = 0;
}

Ties::ByDirection Ties::along(const Vec2& way_m) const {
  return static_cast<float>(way_m.x()) * cosines_ + static_cast<float>(way_m.y()) * sines_;
}

// When the range was made, one end lay within a ring about the other. A move leaves the ring at its outer or
// its inner circle, and the ride has gone on since.
void Ties::add(const Range& range) {
  const Layout& layout = problem_.layout();
  const auto least_m = static_cast<float>(since_m(range));
  if (!layout.places[range.from].placed || !layout.places[range.to].placed ||
      least_m >= std::max(widest_m_[range.from], widest_m_[range.to])) {
    return;
  }
  const Vec2 away_m = -layout.offset_m(range);
  const double length_m = std::sqrt(away_m.squaredNorm() + layout.height_share * range.height_m2);
  const double tolerance_m = kNoiseSigmas * std::sqrt(range.noise_m2 + layout.spread_m2);
  const ByDirection along_m = along(away_m);
  const auto root_m2 = [&](double radius_m) -> ByDirection {
    return along_m.square() + static_cast<float>(square(radius_m) - square(length_m));
  };
  // Faults only lengthen a range, so the outer circle holds whatever is blocked or biased.
  const ByDirection outer_m =
      least_m - along_m + root_m2(std::max(range.range_m - layout.excess_m, length_m) + tolerance_m).sqrt();
  ByDirection ring_m = outer_m;
  if (!too_near_[range.from] && !too_near_[range.to] && length_m > tolerance_m && layout.holds(range) &&
      std::abs(layout.misfit(range).residual_m) < tolerance_m) {
    const ByDirection inner_m2 = root_m2(length_m - tolerance_m);
    ring_m = (along_m < 0 && inner_m2 > 0).select(least_m - along_m - inner_m2.max(0).sqrt(), outer_m);
  }
  const int blocked = range.pair % kGroups;
  const int forged = can_forge(range.from) ? range.from % kGroups : kGroups;
  ties_.push_back({range.from, range.to, blocked, forged, least_m, ring_m, outer_m});
  ties_.push_back({range.to, range.from, blocked, forged, least_m, reversed(ring_m), reversed(outer_m)});
}

void Ties::tighten(int slot, const Parting& parting_m) {
  if (!((partings_m_[slot] - parting_m).maxCoeff() > 0)) return;
  partings_m_[slot] = partings_m_[slot].min(parting_m);
  widest_m_[slot] = partings_m_[slot].maxCoeff();
  tightened_.set(slot);
}

// Bellman and Ford's method.
void Ties::follow() {
  while (tightened_.any() || followed_ < ties_.size()) {
    const SlotSet before = std::exchange(tightened_, {});
    for (std::size_t i = 0; i < ties_.size(); ++i) {
      const Tie& tie = ties_[i];
      if ((i < followed_ && !before[tie.from]) || tie.least_m >= widest_m_[tie.to]) continue;
      const Parting& from_m = partings_m_[tie.from];
      Parting parting_m;
      for (int group = 0; group < kGroups; ++group)
        parting_m.col(group) = from_m.col(group).max(group == tie.blocked_group ? tie.outer_m : tie.ring_m);
      if (tie.forged_group < kGroups) parting_m.col(tie.forged_group) = untied_m_;
      tighten(tie.to, parting_m);
    }
    followed_ = ties_.size();
  }
}

// A peer's own noise is left out at the far end, since it hides a ride for only half of the peers.
void Ties::follow_sky() {
  const Mat2& turn = problem_.rotation.best;
  const MatchGroup matches = matches_of(problem_.tracker.sky(), problem_.layout());
  const Vec2 shift_m = median_shift_m(matches, turn);
  const auto moved_m = [&](const Match& match) {
    return along(turn.transpose() * (match.target_m - shift_m) - match.source_m);
  };
  Parting from_sky_m = Parting::Constant(untied_m_);
  for (const Match& match : matches) {
    const auto noise_m = static_cast<float>(kNoiseSigmas * std::sqrt(match.variance_m2));
    Parting tie_m = (moved_m(match).max(0) + noise_m).replicate<1, kGroups>();
    if (can_forge(match.slot)) tie_m.col(match.slot % kGroups) = untied_m_;
    from_sky_m = from_sky_m.min(partings_m_[match.slot].max(tie_m));
  }
  for (const Match& match : matches) tighten(match.slot, from_sky_m.colwise() + (-moved_m(match)).max(0));
}

}  // namespace canopy::relative_nav
