#include "neighbourhood/hints.h"

#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {

Hints by_slot(std::span<const SkyPosition> sky, const Survey& survey) {
  constexpr double kMostM = 1e6;
  constexpr double kLeastM2 = 4;
  constexpr double kFaintRatio = 2.5;
  Hints hints;
  std::vector<double> variances_m2;
  for (const SkyPosition& position : sky) {
    const std::optional<int> slot = survey.slot_of(position.device);
    if (slot && position.sigma_m > 0 && position.sigma_m < kMostM && position.position_m.norm() < kMostM) {
      hints[*slot] = {position.position_m, square(position.sigma_m) + kLeastM2};
      variances_m2.push_back(square(position.sigma_m) + kLeastM2);
    }
  }
  if (variances_m2.empty()) return hints;
  // A grid far fainter than the rest has most likely lost its signal, as it does when it is aimed at the
  // wrong place. It then reports that place, which came from this geometry.
  const auto quartile = variances_m2.begin() + std::ssize(variances_m2) / 4;
  std::nth_element(variances_m2.begin(), quartile, variances_m2.end());
  for (std::optional<Hint>& hint : hints) {
    if (hint && hint->variance_m2 > std::max(square(kFaintRatio) * *quartile, square(kFaintSkyM)))
      hint.reset();
  }
  return hints;
}

FramedHints bring_into_frame(const Hints& sky, const Layout& layout) {
  constexpr std::size_t kLeastMatches = 4;
  std::array<MatchGroup, 1> groups;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<Hint>& seen = sky[slot];
    const Place& place = layout.places[slot];
    if (seen && place.placed) groups[0].push_back({place.position_m, seen->position_m, seen->variance_m2});
  }
  FramedHints framed;
  if (groups[0].size() < kLeastMatches) return framed;
  const TurnFit fit = fit_either_turn(groups);
  framed.loss = fit.loss;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (const std::optional<Hint>& seen = sky[slot]) {
      framed.hints[slot] = {fit.matrix.transpose() * (seen->position_m - fit.shifts_m[0]), seen->variance_m2};
    }
  }
  return framed;
}

}  // namespace canopy::neighbourhood
