#include "neighbourhood/orientation.h"

#include <Eigen/LU>
#include <numeric>

#include "neighbourhood/outposts.h"
#include "neighbourhood/trust.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kLongestMemoryS = 30;
constexpr double kStepMemoryS = 12;
// The part of a sky position's error that averaging does not remove: mostly the echoes of one place.
constexpr double kPersistentSkyM = 5;
constexpr double kHeadingSigmaRad = 10 * kRadPerDeg;
constexpr double kOdometerNoiseM2 = 0.02;

constexpr double kSigmas = 5.6;
constexpr double kOverboundFactor = 3;
// A layout this narrow, as a standard deviation, has no handedness that devices leaving it must keep to.
constexpr double kNarrowM = 15;

// The lead of `best` over `other` without the fifth of the matches that favour it most, which may all be
// wrong.
double safe_lead(const TurnFit& best, const TurnFit& other) {
  std::vector<double> leads(best.losses.size());
  std::ranges::transform(other.losses, best.losses, leads.begin(), std::minus());
  std::ranges::sort(leads, std::greater());
  const auto telling = std::ranges::count_if(leads, [](double lead) { return std::abs(lead) > 1; });
  return std::reduce(leads.begin() + (telling + 2) / 5, leads.end());
}

double place_variance_m2(const Standing& standing) {
  return standing.variance_m2 / 2 + square(standing.rival_m) / 8;
}

// Ranges cannot tell a turn of the frame from devices being carried past each other, except by the strain
// that this causes across the layout's narrow axis.
double shear_rad(const Shape& shape, const MatchGroup& steps, const Mat2& turn) {
  constexpr double kStrainShare = 0.5;
  constexpr double kPriorStrainM2 = 4;
  const Vec2 shift_m = median_shift_m(steps, turn);
  double weights = 1 / kPriorStrainM2;
  double strain = 1;
  for (const Match& match : steps) {
    weights += 1 / match.variance_m2;
    strain += (match.target_m - turn * match.source_m - shift_m).squaredNorm() / match.variance_m2 / 2;
  }
  const double narrow_m2 = minor_variance(extent_m2(shape.layout(), false));
  return kStrainShare * std::sqrt(strain / weights / (std::max(narrow_m2, 0.0) + 0.01));
}

// The two ends of a long layout may be two venues, and the sky positions of a venue share an error.
double venue_turn_rad2(const Layout& layout) {
  constexpr double kSharedM = 4;
  const Mat2 extent = extent_m2(layout, true);
  if (9 * minor_variance(extent) > major_variance(extent)) return 0;
  return square(kSharedM) / 2 / (major_variance(extent) + square(kSharedM));
}

double angle_between_rad(const Mat2& a, const Mat2& b) {
  return std::acos(std::clamp(a.col(0).dot(b.col(0)), -1.0, 1.0));
}

}  // namespace

void Orientation::Trail::add(const Match& match, double match_weight) {
  weight += match_weight;
  const double share = match_weight / weight;
  frame_m += share * (match.source_m - frame_m);
  seen_m += share * (match.target_m - seen_m);

  squared_weights_m2 += square(match_weight) * match.variance_m2;
}

void Orientation::Trail::fade(double factor) {
  weight *= factor;
  squared_weights_m2 *= square(factor);
}

void Orientation::solve(const Survey& survey, const Shape& shape, const Hints& sky, LocalNs instant,
                        const Witnesses& witnesses) {
  // Evidence is kept about as long as the frame takes to slip by the angle's error.
  const double memory_s =
      std::clamp(std::sqrt(bearing_.variance_rad2) / shape.slip_rad() / 2, 2.0, kLongestMemoryS);
  bool remembers = false;
  SlotSet hinted;
  for (int slot = 0; slot < kSlots; ++slot) {
    hinted[slot] = sky[slot].has_value();
    if (!shape.standing(slot).continuous) sky_trails_[slot] = step_trails_[slot] = {};
    sky_trails_[slot].fade(1 - 1 / memory_s);
    step_trails_[slot].fade(1 - 1 / std::min(memory_s, kStepMemoryS));
    remembers |= sky_trails_[slot].weight > 0 || step_trails_[slot].weight > 0;
  }
  // The errors of one epoch's steps are much like the last one's, so slips add up in full.
  slipped_rad_ = remembers ? (slipped_rad_ + shape.slip_rad()) * (1 - 1 / memory_s) : 0;
  const std::array fresh{take_sky(shape, sky)};
  const std::array groups{sky_matches(shape, SlotSet().set()), take_steps(survey, shape, instant)};
  decide(groups);
  const TurnFit fresh_fit = fit_turn(fresh, bearing_.best.determinant() < 0, bearing_.best);
  guard_against_shear(fresh_fit, shear_rad(shape, groups[1], bearing_.best));
  guard_against_flip(fresh, fresh_fit, shape.layout());
  if (has_strayed(shape)) bearing_.mirror_ruled_out = false;
  guard_against_outposts(groups[0], sky_matches(shape, hinted), groups[1], shape, witnesses, bearing_);
  bearing_.overbound_rad2 += venue_turn_rad2(shape.layout());
  bearing_.mean = mean_cosine(bearing_.variance_rad2) *
                  (bearing_.best + bearing_.mirror_probability * (bearing_.mirror - bearing_.best));
}

// Each epoch's positions are first rid of their shared translation.
MatchGroup Orientation::take_sky(const Shape& shape, const Hints& sky) {
  MatchGroup fresh;
  MatchGroup changes;
  std::vector<int> slots;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<Hint>& seen = sky[slot];
    const Place& place = shape.layout().places[slot];
    if (!seen || !place.placed) continue;
    slots.push_back(slot);
    fresh.push_back({place.position_m, seen->position_m, seen->variance_m2});
    if (const Trail& trail = sky_trails_[slot]; trail.weight > 0) {
      changes.push_back({place.position_m - trail.frame_m, seen->position_m - trail.seen_m, 0});
    }
  }
  if (fresh.size() < 2) return {};
  if (changes.empty()) sky_trails_ = {};
  const Vec2 shift_m = median_shift_m(changes.empty() ? fresh : changes, bearing_.mean);
  for (std::size_t i = 0; i < fresh.size(); ++i) {
    Trail& trail = sky_trails_[slots[i]];
    Match match = fresh[i];
    match.target_m -= shift_m;
    if (trail.weight > 0) {
      // One that disagrees with its own past counts for little, until that has faded.
      const Vec2 surprise_m =
          match.target_m - trail.seen_m - bearing_.mean * (match.source_m - trail.frame_m);
      const double unknown_m2 = bearing_.covariance_m2(match.source_m - trail.frame_m).trace();
      match.variance_m2 *=
          1 + square(surprise_m.squaredNorm() / (16 * (match.variance_m2 + unknown_m2 + 1 / trail.weight)));
    }
    trail.add(match, 1 / match.variance_m2);
  }
  return fresh;
}

MatchGroup Orientation::sky_matches(const Shape& shape, const SlotSet& slots) const {
  constexpr double kLeastWeight = 1e-7;
  MatchGroup group;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Trail& trail = sky_trails_[slot];
    if (!slots[slot] || trail.weight < kLeastWeight) continue;
    const double noise_m2 = (trail.squared_weights_m2 / trail.weight + 1) / 2 / trail.weight;
    group.push_back({trail.frame_m, trail.seen_m,
                     noise_m2 + square(kPersistentSkyM) + place_variance_m2(shape.standing(slot))});
  }
  return group;
}

// Each device's way from where it has lately been to where it is, by ranges and by its sensors.
MatchGroup Orientation::take_steps(const Survey& survey, const Shape& shape, LocalNs instant) {
  MatchGroup group;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = shape.layout().places[slot];
    Trail& trail = step_trails_[slot];
    if (!place.placed || place.drifting) {
      trail = {};
      continue;
    }
    // A place at the instant rests partly on steps turned by the last bearing, which it would then confirm.
    // In the
    // middle of its ranges it does not.
    const Node& node = survey.node(slot);
    const Vec2 middle_m =
        node.walked_m(instant + static_cast<LocalNs>(1e9 * shape.standing(slot).suspicion.middle_s));
    const Match now{place.position_m + shape.to_frame() * (middle_m - node.walked_m(instant)), middle_m,
                    place_variance_m2(shape.standing(slot))};
    if (trail.weight > 0) {
      const Vec2 walked_m = now.target_m - trail.seen_m;
      const double variance_m2 = now.variance_m2 + 2 * trail.squared_weights_m2 / square(trail.weight) +
                                 square(kHeadingSigmaRad) * walked_m.squaredNorm() + kOdometerNoiseM2;
      group.push_back({now.source_m - trail.frame_m, walked_m, variance_m2});
    }
    trail.add(now, 1 / (now.variance_m2 + 0.1));
  }
  return group;
}

void Orientation::decide(std::span<const MatchGroup> groups) {
  const auto fit = [&](bool mirrored) {
    return fit_turn(groups, mirrored,
                    (bearing_.best.determinant() < 0) == mirrored ? bearing_.best : bearing_.mirror);
  };
  TurnFit best = fit(false);
  TurnFit mirror = fit(true);
  if (mirror.loss < best.loss) std::swap(best, mirror);
  const double misfit = std::max(1.0, best.misfit);
  const auto variance_rad2 = [&](const TurnFit& turn) {
    return misfit / (turn.concentration + 1e-4) + square(slipped_rad_);
  };

  bearing_.best = best.matrix;
  bearing_.mirror = mirror.matrix;
  bearing_.mirror_probability = 1 / (1 + std::exp(std::min((mirror.loss - best.loss) / misfit, 50.0)));
  bearing_.mirror_ruled_out = safe_lead(best, mirror) / misfit > kDecisiveLoss;
  bearing_.variance_rad2 = variance_rad2(best);
  bearing_.overbound_rad2 = kOverboundFactor * variance_rad2(best);
  bearing_.mirror_overbound_rad2 = kOverboundFactor * variance_rad2(mirror);
}

// Past evidence is wrong by any turn that the frame has made unseen, but this epoch's is not.
void Orientation::guard_against_shear(const TurnFit& fit, double shear_rad) {
  constexpr double kFreshFactor = 1.5;
  constexpr double kSurpriseSigmas = 3.5;

  const double fresh_rad2 = std::max(1.0, fit.misfit) / (fit.concentration + 1e-4);
  const double apart_rad = angle_between_rad(fit.matrix, bearing_.best);
  const double surprise2 = square(apart_rad / kSurpriseSigmas) / (fresh_rad2 + bearing_.variance_rad2);

  const double by_fresh_rad2 = square(std::sqrt(kFreshFactor * fresh_rad2) + apart_rad / kSigmas);
  const double by_memory_rad2 = bearing_.overbound_rad2 + square(shear_rad);
  bearing_.overbound_rad2 = std::max(bearing_.overbound_rad2,
                                     surprise2 > 1 ? by_fresh_rad2 : std::min(by_fresh_rad2, by_memory_rad2));
  if (surprise2 <= 1) return;
  bearing_.variance_rad2 += square(apart_rad);
  for (Trail& trail : sky_trails_) trail.fade(0.1 / surprise2);
  step_trails_ = {};
}

// Devices that are carried off a line can be followed to either side of it. The line then turns over to suit
// them, in steps too small to notice, and past evidence is of the wrong handedness.
void Orientation::guard_against_flip(std::span<const MatchGroup> fresh, const TurnFit& fit,
                                     const Layout& layout) {
  constexpr double kOpposingLoss = 6;
  const TurnFit other = fit_turn(fresh, bearing_.mirror.determinant() < 0, bearing_.mirror);
  const bool opposed = other.loss < fit.loss - kOpposingLoss;
  const bool at_risk = std::ranges::any_of(layout.places, &Place::drifting) &&
                       minor_variance(extent_m2(layout, false)) < square(kNarrowM);
  if (opposed || at_risk) bearing_.mirror_ruled_out = false;
  if (!opposed) return;
  bearing_.mirror_probability = 0.5;
  for (Trail& trail : sky_trails_) trail.fade(0.1);
  step_trails_ = {};
}

// Whether this device has left a narrow layout, or it has widened, with no clear sky position of its own
// since. On the wrong side of the line its grids are aimed wrong, and so are those of any that went with it.
bool Orientation::has_strayed(const Shape& shape) {
  constexpr double kMatchChi2 = 16;
  constexpr std::ptrdiff_t kLeastInLine = 3;
  const Place& self = shape.layout().places[kSelf];
  if (minor_variance(extent_m2(shape.layout(), true)) < square(kNarrowM)) {
    // Only a layout that has lasted counts: the first few devices that a newcomer hears are no line.
    narrow_epochs_ += shape.is_trusted() && shape.layout().count() >= kLeastInLine ? 1 : 0;
    narrow_count_ = shape.layout().count();
    return false;
  }
  const std::optional<Hint>& hint = shape.hint(kSelf);
  const bool confirmed =
      hint && hint->variance_m2 < square(kFaintSkyM) && hint->chi2(self.position_m) < kMatchChi2;
  const bool wide = minor_variance(extent_m2(shape.layout(), true)) > square(2 * kNarrowM);
  const bool outnumbered = shape.layout().count() > 2 * narrow_count_;
  if (!self.placed || outnumbered || (confirmed && wide && !self.drifting)) narrow_epochs_ = 0;
  return narrow_epochs_ > 1 && !confirmed;
}

}  // namespace canopy::neighbourhood
