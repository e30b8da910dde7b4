#include "relative_nav/layout/alternative.h"

#include <numeric>

#include "relative_nav/layout/place_search.h"
#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

BySlot<Vec2> moves_between(const Layout& from, const Layout& to) {
  BySlot<Vec2> moves_m;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Vec2 move_m = to.places[slot].position_m - from.places[slot].position_m;
    const bool apart = from.places[slot].placed && move_m.norm() > kSamePlaceM;
    moves_m[slot] = apart ? move_m : Vec2::Zero();
  }
  return moves_m;
}

Alternative Alternative::of(Layout other, Layout layout, std::span<const Range> ranges,
                            const SkyPlaces& sky) {
  other.guides = layout.guides = nullptr;
  Alternative alternative;
  alternative.ranges_loss = other.loss(ranges) - layout.loss(ranges);
  std::ranges::transform(bring_into_frame(sky, other).losses, bring_into_frame(sky, layout).losses,
                         alternative.sky_leads.begin(), std::minus());
  alternative.moves_m = moves_between(layout, other);
  return alternative;
}

double Alternative::loss() const { return std::reduce(sky_leads.begin(), sky_leads.end(), ranges_loss); }

void Alternative::reverse() {
  ranges_loss = -ranges_loss;
  for (double& lead : sky_leads) lead = -lead;
  for (Vec2& move_m : moves_m) move_m = -move_m;
}

SkyPlaces without(const SlotSet& slots, SkyPlaces sky) {
  for (int slot = 0; slot < kSlots; ++slot) {
    if (slots[slot]) sky[slot].reset();
  }
  return sky;
}

}  // namespace canopy::relative_nav
