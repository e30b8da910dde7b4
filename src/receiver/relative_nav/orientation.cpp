#include "relative_nav/orientation.h"

#include <Eigen/LU>
#include <utility>

#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

// Evidence fades over this long: less than a heading sensor's error lasts, and enough to average a faint sky.
constexpr double kLongestMemoryS = 20;
constexpr double kShortestMemoryS = 2;
// The bound must do without the fifth of the devices that show the angle best. Where those are a far room,
// the rest show it about this much worse.
constexpr double kWithoutSharpest = 4;
// Of the memory: a gap that lost grids make, and that adds little to a mean's age.
constexpr double kMostUnseenShare = 0.25;
// What the noise of a motion sensor adds to a step.
constexpr double kOdometerNoiseM2 = 0.02;
// Memory gives way when this epoch's sky is against it by this many deviations.
constexpr double kSurpriseSigmas = 3.5;

double angle_between_rad(const Mat2& a, const Mat2& b) {
  return std::acos(std::clamp(a.col(0).dot(b.col(0)), -1.0, 1.0));
}

}  // namespace

// A vehicle moves its riders without turning them. If two groups pass each other and the frame turns by an
// angle to suit them, each group seems to turn back by it, which moves its members by that angle times their
// distance from its middle. However the layout is divided, that distance is at least sqrt(2) times its
// narrowest deviation. So the motion that sensors do not explain limits the angle.
double slip_rad(const Layout& layout, const MatchGroup& steps, const Mat2& matrix) {
  if (steps.size() < 2) return kPi;
  const Vec2 shift_m = median_shift_m(steps, matrix);
  double weights = 0;
  double unexplained = 0;
  for (const Match& match : steps) {
    weights += 1 / match.variance_m2;
    unexplained += (match.target_m - matrix * match.source_m - shift_m).squaredNorm() / match.variance_m2;
  }
  const double narrowest_m2 = std::max(minor_variance(extent_m2(layout, false)), 1e-6);
  return std::min(kPi, std::sqrt((unexplained + 1) / weights / (2 * narrowest_m2)));
}

void Orientation::Means::add(const Match& match, double match_weight) {
  weight += match_weight;
  const double share = match_weight / weight;
  frame_m += share * (match.source_m - frame_m);
  seen_m += share * (match.target_m - seen_m);
  squared_weights_m2 += square(match_weight) * match.variance_m2;
}

void Orientation::Means::fade(double factor) {
  weight *= factor;
  squared_weights_m2 *= square(factor);
}

void Orientation::solve(const Survey& survey, const LayoutTracker& tracker, const SkyPlaces& latest_sky,
                        std::span<const SkyPosition> positions, const SlotSet& renewed, LocalNs instant) {
  evidence_.latest_sky = latest_sky;
  // Memory is worth keeping only while the frame slips by less than one epoch's sky errs.
  const double fresh_rad = kWithoutSharpest * std::sqrt(fresh_variance_rad2_);
  const double memory_s =
      std::clamp(kLongestMemoryS * fresh_rad / evidence_.slip_rad, kShortestMemoryS, kLongestMemoryS);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!tracker.quality(slot).continuous) sky_means_[slot] = step_means_[slot] = {};
    sky_means_[slot].fade(1 - 1 / memory_s);
    step_means_[slot].fade(1 - 1 / memory_s);
  }
  const MatchGroup fresh = matches_of(latest_sky, tracker.layout());
  forget_if_contradicted(fresh);
  take_satellites(positions, take_sky(fresh), survey);
  evidence_.groups = {sky_matches(tracker), take_steps(survey, tracker, instant)};
  decide();
  evidence_.shape = shape_.update(survey, tracker, rotation_.best, renewed, instant);
  for (int slot = 0; slot < kSlots; ++slot)
    unseen_epochs_[slot] = latest_sky[slot] ? 0 : unseen_epochs_[slot] + 1;
  // A mean that has not been renewed is older than the steps that limit the slip. And the limit on wrong
  // neighbours does not count a peer that has left.
  std::erase_if(evidence_.groups[RotationEvidence::kSky], [&](const Match& match) {
    return survey.may_have_left(match.slot, instant) ||
           unseen_epochs_[match.slot] > kMostUnseenShare * memory_s;
  });
  evidence_.slip_rad = slip_rad(tracker.layout(), evidence_.groups[RotationEvidence::kSteps], rotation_.best);
}

// Past evidence is wrong by any rotation or flip that the frame has made unseen, but this epoch's is not.
void Orientation::forget_if_contradicted(const MatchGroup& fresh) {
  const std::array groups{fresh};
  const bool mirrored = rotation_.best.determinant() < 0;
  const RotationFit fit = fit_rotation(groups, mirrored, rotation_.best);
  fresh_variance_rad2_ = std::max(1.0, fit.misfit) / (fit.concentration + 1e-4);
  const bool turned = square(angle_between_rad(fit.matrix, rotation_.best) / kSurpriseSigmas) >
                      fresh_variance_rad2_ + rotation_.variance_rad2;
  if (turned ||
      fit.loss - fit_rotation(groups, !mirrored, rotation_.mirror).loss > square(kSurpriseSigmas) / 2) {
    sky_means_ = {};
    step_means_ = {};
  }
}

// Each epoch's positions are first rid of their shared translation. Returns each one's share of its mean.
BySlot<double> Orientation::take_sky(const MatchGroup& fresh) {
  BySlot<double> shares{};
  if (fresh.size() < 2) return shares;
  MatchGroup changes;
  for (const Match& match : fresh) {
    const Means& means = sky_means_[match.slot];
    if (means.weight > 0)
      changes.push_back({match.source_m - means.frame_m, match.target_m - means.seen_m, 0});
  }
  if (changes.empty()) sky_means_ = {};
  const Vec2 shift_m = median_shift_m(changes.empty() ? fresh : changes, rotation_.mean);
  for (Match match : fresh) {
    Means& means = sky_means_[match.slot];
    match.target_m -= shift_m;
    if (means.weight > 0) {
      // Only the devices that are wrong in this epoch are limited in number, so no mean may stay wrong once
      // its device is sound. One that a position contradicts is set aside, and a second such position
      // replaces it.
      const Vec2 way_m = match.source_m - means.frame_m;
      const Vec2 surprise_m = match.target_m - means.seen_m - rotation_.mean * way_m;
      const double variance_m2 =
          match.variance_m2 + rotation_.covariance_m2(way_m).trace() + 1 / means.weight;
      const bool contradicts = surprise_m.squaredNorm() > square(kSurpriseSigmas) * variance_m2;
      if (std::exchange(means.is_contradicted, contradicts) && contradicts) means = {};
      if (means.is_contradicted) continue;
    }
    means.add(match, 1 / match.variance_m2);
    shares[match.slot] = 1 / match.variance_m2 / means.weight;
    means.lasting.add(evidence_.latest_sky[match.slot].value_or(SkyPlace{}), shares[match.slot]);
    evidence_.venue_m[match.slot] = means.lasting.venue_m;
    evidence_.single_m2[match.slot] =
        std::lerp(evidence_.single_m2[match.slot], match.variance_m2, shares[match.slot]);
  }
  return shares;
}

// With the shares of the positions, so that these means err as those do.
void Orientation::take_satellites(std::span<const SkyPosition> positions, const BySlot<double>& shares,
                                  const Survey& survey) {
  for (const SkyPosition& position : positions) {
    const std::optional<int> slot = survey.slot_of(position.device);
    if (!slot || !position.error) continue;
    SatelliteErrors& mean = evidence_.satellites[*slot];
    const auto share = static_cast<float>(shares[*slot]);
    mean.shown_m += share * (position.error->satellites.shown_m - mean.shown_m);
    mean.excess_m += share * (position.error->satellites.excess_m - mean.excess_m);
  }
}

MatchGroup Orientation::sky_matches(const LayoutTracker& tracker) const {
  constexpr double kLeastWeight = 1e-7;
  MatchGroup group;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Means& means = sky_means_[slot];
    if (means.weight < kLeastWeight || means.is_contradicted) continue;
    // A mean that nothing renews grows vaguer as its weight fades.
    const double noise_m2 = (means.squared_weights_m2 / means.weight + 1) / 2 / means.weight;
    group.push_back({means.frame_m, means.seen_m,
                     noise_m2 + means.lasting.variance_m2() + tracker.quality(slot).variance_m2 / 2, slot});
  }
  return group;
}

// Each device's way from where it has lately been to where it is, by ranges and by its sensors.
MatchGroup Orientation::take_steps(const Survey& survey, const LayoutTracker& tracker, LocalNs instant) {
  MatchGroup group;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = tracker.layout().places[slot];
    Means& means = step_means_[slot];
    if (!place.placed || place.drifting) {
      means = {};
      continue;
    }
    // A place at the instant rests partly on steps turned by the last rotation, which it would then confirm.
    // In the middle of its ranges it does not.
    const Node& node = survey.node(slot);
    const Vec2 middle_m =
        node.walked_m(instant + static_cast<LocalNs>(1e9 * tracker.findings().tests[slot].middle_s));
    const Match now{place.position_m + tracker.to_frame() * (middle_m - node.walked_m(instant)), middle_m,
                    tracker.quality(slot).variance_m2 / 2 + kOdometerNoiseM2};
    if (means.weight > 0) {
      const Vec2 walked_m = now.target_m - means.seen_m;
      const double variance_m2 = now.variance_m2 + 2 * means.squared_weights_m2 / square(means.weight) +
                                 square(kHeadingSigmaRad) * walked_m.squaredNorm();
      group.push_back({now.source_m - means.frame_m, walked_m, variance_m2, slot});
    }
    means.add(now, 1 / now.variance_m2);
  }
  return group;
}

void Orientation::decide() {
  const auto fit = [&](bool mirrored) {
    return fit_rotation(evidence_.groups, mirrored,
                        (rotation_.best.determinant() < 0) == mirrored ? rotation_.best : rotation_.mirror);
  };
  RotationFit best = fit(false);
  RotationFit mirror = fit(true);
  if (mirror.loss < best.loss) std::swap(best, mirror);
  const double misfit = std::max(1.0, best.misfit);
  rotation_.best = best.matrix;
  rotation_.mirror = mirror.matrix;
  rotation_.mirror_probability = 1 / (1 + std::exp(std::min((mirror.loss - best.loss) / misfit, 50.0)));
  rotation_.variance_rad2 = misfit / (best.concentration + 1e-4);
  rotation_.mean = mean_cosine(rotation_.variance_rad2) *
                   (rotation_.best + rotation_.mirror_probability * (rotation_.mirror - rotation_.best));
}

}  // namespace canopy::relative_nav
