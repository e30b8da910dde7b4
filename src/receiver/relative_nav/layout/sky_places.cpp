#include "relative_nav/layout/sky_places.h"

#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// Further off or vaguer than this is no position.
constexpr double kMostM = 1e6;
// What a device's own delays and height add to its position's variance.
constexpr double kLeastM2 = 4;
// Beyond both this deviation and this ratio to the best quarter, a grid is too faint to show where it is.
constexpr double kFaintSkyM = 15;
constexpr double kFaintRatio = 2.5;
// Fewer can be fitted by a rotation and a shift whatever they are.
constexpr std::size_t kLeastMatches = 4;

}  // namespace

SkyPlaces by_slot(std::span<const SkyPosition> positions, const Survey& survey) {
  SkyPlaces sky;
  std::vector<double> variances_m2;
  for (const SkyPosition& position : positions) {
    const std::optional<int> slot = survey.slot_of(position.device);
    const std::optional<SkyError>& error = position.error;
    if (!slot || !error || !(error->overbound_m < kMostM && position.position_m.norm() < kMostM)) continue;
    variances_m2.push_back(square(error->overbound_m) / kSkyOverbound + kLeastM2);
    sky[*slot] = {position.position_m,
                  variances_m2.back(),
                  square(error->lasting_m) / kSkyOverbound,
                  error->venue_m,
                  std::min((square(position.sigma_m) + kLeastM2) / variances_m2.back(), 1.0),
                  position.velocity_m_s};
  }
  if (variances_m2.empty()) return sky;
  // A grid far fainter than the rest has most likely lost its signal, as it does when it is aimed at the
  // wrong place. It then reports that place, which came from this geometry.
  const auto quartile = variances_m2.begin() + std::ssize(variances_m2) / 4;
  std::nth_element(variances_m2.begin(), quartile, variances_m2.end());
  for (std::optional<SkyPlace>& place : sky) {
    if (place && place->variance_m2 > std::max(square(kFaintRatio) * *quartile, square(kFaintSkyM)))
      place.reset();
  }
  // The best fifth may be under a repeater, whose power must not let them outweigh the rest.
  const auto fifth = variances_m2.begin() + std::ssize(variances_m2) / kPeersPerWrong;
  std::nth_element(variances_m2.begin(), fifth, variances_m2.end());
  for (std::optional<SkyPlace>& place : sky) {
    if (place) place->variance_m2 = std::max(place->variance_m2, *fifth);
  }
  return sky;
}

MatchGroup matches_of(const SkyPlaces& sky, const Layout& layout) {
  MatchGroup group;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky[slot];
    const Place& place = layout.places[slot];
    if (seen && place.placed) group.push_back({place.position_m, seen->position_m, seen->variance_m2, slot});
  }
  return group;
}

FramedSky bring_into_frame(const SkyPlaces& sky, const Layout& layout) {
  const std::array groups{matches_of(sky, layout)};
  FramedSky framed;
  if (groups[0].size() < kLeastMatches) return framed;
  const RotationFit fit = fit_either_hand(groups);
  framed.loss = fit.loss;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (std::optional<SkyPlace>& seen = framed.sky[slot] = sky[slot])
      seen->position_m = fit.matrix.transpose() * (seen->position_m - fit.shifts_m[0]);
  }
  return framed;
}

bool sky_has_extent(const SkyPlaces& sky, const RangeGraph& graph) {
  int balance = 0;
  for (const Range& range : graph.ranges()) {
    const std::optional<SkyPlace>& from = sky[range.from];
    const std::optional<SkyPlace>& to = sky[range.to];
    if (from && to) balance += 2 * (to->position_m - from->position_m).norm() > range.flat_m() ? 1 : -1;
  }
  return balance > 0;
}

}  // namespace canopy::relative_nav
