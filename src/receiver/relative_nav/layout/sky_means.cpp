#include "relative_nav/layout/sky_means.h"

#include <utility>

#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

// A position keeps this share of its weight after a second. A longer memory would lose more to unseen motion
// than it took from the noise.
constexpr double kKeptEachS = 0.7;
// A mean with less of one position's weight than this is forgotten.
constexpr double kLeastWeightShare = 0.1;
// Ranges show a drift from about 5 m/s on. A slower one, and the error of a walker's steps, move the device
// away from its mean.
constexpr double kUnseenSigmaMS = 5 / kSigmas;
// A position that lies this many deviations from its mean replaces it.
constexpr double kSurpriseSigmas = 3.5;

}  // namespace

void LastingError::add(const SkyPlace& place, double share) {
  lasting_m2 = std::lerp(lasting_m2, place.lasting_m2, share);
  standing_m = std::lerp(standing_m, place.standing_m, share);
  venue_m = std::lerp(venue_m, place.venue_m, share);
}

double SkyMeans::Mean::variance_m2() const {
  return noise_m2 + lasting.variance_m2() + square(kUnseenSigmaMS * age_s) / kSkyOverbound;
}

void SkyMeans::Mean::add(const SkyPlace& place) {
  weight += 1 / place.variance_m2;
  const double share = 1 / place.variance_m2 / weight;
  const double new_m2 = std::max(place.variance_m2 - place.lasting_m2 - square(place.standing_m), 0.0);
  position_m += share * (place.position_m - position_m);
  noise_m2 = square(1 - share) * noise_m2 + square(share) * new_m2;
  lasting.add(place, share);
  age_s *= 1 - share;
  steady_epochs = place.steady_epochs > 0 ? steady_epochs + 1 : 0;
}

SkyPlaces SkyMeans::update(const SkyPlaces& latest, const Survey& survey, const Layout& layout,
                           const SlotSet& renewed, LocalNs instant) {
  const double step_s = std::abs(seconds(instant - std::exchange(instant_, instant)));
  const double kept = std::pow(kKeptEachS, step_s);
  MatchGroup changes;
  for (int slot = 0; slot < kSlots; ++slot) {
    Mean& mean = means_[slot];
    const Vec2 walked_m = survey.node(slot).walked_m(instant);
    mean.position_m += walked_m - std::exchange(mean.walked_m, walked_m);
    mean.weight *= renewed[slot] || layout.places[slot].drifting ? 0 : kept;
    mean.age_s += step_s;
    const std::optional<SkyPlace>& seen = latest[slot];
    if (seen && mean.weight * seen->variance_m2 >= kLeastWeightShare)
      changes.push_back({mean.position_m, seen->position_m, seen->variance_m2, slot});
  }
  const Vec2 shift_m = median_shift_m(changes, Mat2::Identity());

  SkyPlaces sky = latest;
  for (int slot = 0; slot < kSlots; ++slot) {
    Mean& mean = means_[slot];
    mean.position_m += shift_m;
    std::optional<SkyPlace>& seen = sky[slot];
    if (!seen) continue;
    const bool is_surprise = (seen->position_m - mean.position_m).squaredNorm() >
                             square(kSurpriseSigmas) * (seen->variance_m2 + mean.noise_m2);
    if (is_surprise || mean.weight * seen->variance_m2 < kLeastWeightShare) {
      // A drift in the ranges is no sign of a false lock, so a position that stays in place stays steady.
      const bool is_steady = layout.places[slot].drifting && !is_surprise && !renewed[slot];
      mean = {.walked_m = mean.walked_m, .steady_epochs = is_steady ? mean.steady_epochs : 0};
    }
    mean.add(*seen);
    seen->position_m = mean.position_m;
    seen->variance_m2 = mean.variance_m2();
    seen->steady_epochs = mean.steady_epochs;
  }
  return sky;
}

}  // namespace canopy::relative_nav
