#include "relative_nav/layout/sky_places.h"

#include "base/statistics.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// Further off or vaguer than this is no position.
constexpr double kMostM = 1e6;
// What a device's own delays and height add to its position's variance.
constexpr double kLeastM2 = 4;
// The part of the lasting error that a usual venue's echoes cause. They stay as they are while a device
// stands, and turn several times a second while it walks. A poorer sky or a reflection lasts either way.
constexpr double kUsualEchoM = 4.6;
// In an epoch at this speed, a device moves by more than a carrier's wavelength.
constexpr double kWalkingMS = 0.3;
// A device whose lock is not confirmed may have its pilots on their side peaks, which lie so far off.
constexpr double kSidePeakM = 190;
// Under a whole sky, the worst two satellites and the worst echoes widen a variance by up to this factor.
constexpr double kMostUsualWidening = 3;
// Fewer can be fitted by a rotation and a shift whatever they are.
constexpr std::size_t kLeastMatches = 4;

// The factor by which all stated errors may be narrowed. Each allows for the worst that its own sender can
// meet. But the bound also scales them by their misfit to the layout, and a crowd's misfit measures their
// usual size. It does so within Student's factor for the crowd's degrees of freedom.
double relief_of(std::vector<double> widenings) {
  if (widenings.size() < kLeastMatches) return 1;
  const double student = student_factor(2 * static_cast<double>(widenings.size()) - 3);
  const double usual = std::min(median(widenings), kMostUsualWidening);
  return std::max(1.0, usual / std::max(1.0, student / kSkyOverbound));
}

// So that its level also holds an error of this size, which lasts.
void widen(SkyPlace& place, double moved_m) {
  const double added_m2 = square(std::sqrt(place.variance_m2) + moved_m / kSigmas) - place.variance_m2;
  place.variance_m2 += added_m2;
  place.lasting_m2 += added_m2;
}

// The height at which a grid is aimed, over that of its sender's barometer.
struct Aim {
  int slot;
  double above_m;
  double by_height;  // as in SkyError
};

// A grid that is aimed far too high can seem to fit there: its few low satellites are then on side peaks, and
// late echoes flatten the other peaks. So where the aims and the barometers disagree, either may be right.
void widen_for_aims(std::span<const Aim> aims, SkyPlaces& sky) {
  if (aims.empty()) return;
  std::vector<double> above_m;
  std::ranges::transform(aims, std::back_inserter(above_m), &Aim::above_m);
  const double lower_m = ranked(above_m, (aims.size() - 1) / 2);
  const double upper_m = ranked(above_m, aims.size() / 2);
  for (const Aim& aim : aims) {
    std::optional<SkyPlace>& place = sky[aim.slot];
    if (!place) continue;
    const double moved_m = aim.by_height * std::max(aim.above_m - lower_m, upper_m - aim.above_m);
    widen(*place, moved_m);
  }
}

}  // namespace

SkyPlaces by_slot(std::span<const SkyPosition> positions, const Survey& survey,
                  const BySlot<std::optional<double>>& heights_m, LocalNs instant) {
  SkyPlaces sky;
  std::vector<Aim> aims;
  std::vector<double> widenings;
  for (const SkyPosition& position : positions) {
    const std::optional<int> slot = survey.slot_of(position.device);
    const std::optional<SkyError>& error = position.error;
    if (!slot || !error ||
        !(position.sigma_m > 0 && error->overbound_m + position.position_m.norm() < kMostM))
      continue;
    const double variance_m2 = square(error->overbound_m) / kSkyOverbound;
    widenings.push_back(variance_m2 / square(position.sigma_m));
    if (const std::optional<double>& height_m = heights_m[*slot])
      aims.push_back({*slot, position.up_m - *height_m, error->by_height});
    const Node& node = survey.node(*slot);
    const bool stands = node.track.velocity_m_s(instant + node.time_base_ns(), 1).norm() < kWalkingMS;
    sky[*slot] = {.position_m = position.position_m,
                  .variance_m2 = variance_m2,
                  .lasting_m2 = square(error->lasting_m) / kSkyOverbound,
                  .standing_m = stands ? kUsualEchoM : 0,
                  .venue_m = error->venue_m,
                  .has_lost_signal = error->has_lost_signal,
                  .usual_share = 1 / widenings.back(),
                  .velocity_m_s = position.velocity_m_s,
                  .steady_epochs = position.is_confirmed ? 1 : 0};
  }
  if (widenings.empty()) return sky;
  const double relief = relief_of(std::move(widenings));
  std::vector<double> variances_m2;
  for (std::optional<SkyPlace>& place : sky) {
    if (!place) continue;
    place->variance_m2 = variances_m2.emplace_back(place->variance_m2 / relief + kLeastM2);
    place->lasting_m2 = std::max(place->lasting_m2 / relief - square(kUsualEchoM), 0.0) + kLeastM2;
    place->relief = relief;
    if (place->steady_epochs == 0) widen(*place, kSidePeakM);
    place->usual_share = std::min(place->usual_share * relief, 1.0);
  }
  widen_for_aims(aims, sky);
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
  group.reserve(layout.count());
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
  for (std::size_t i = 0; i < groups[0].size(); ++i) framed.losses[groups[0][i].slot] = fit.losses[i];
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
