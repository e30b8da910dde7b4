#include "sweep/random_anchors.h"

#include "sweep/random_events.h"

namespace canopy::sweep {

void place_anchors(Dice& dice, world::Scenario& scenario) {
  scenario.bulletin.reach = 1;
  for (world::Venue& venue : scenario.venues) {
    venue.anchors = static_cast<int>(dice.scale(2, 33));
    venue.anchors_wrong = dice.pick({1, 7, 2});
    if (dice.chance(0.4)) venue.anchor_layout = world::AnchorLayout::kFloor;
  }
}

void add_anchor_faults(Dice& dice, world::Scenario& scenario) {
  if (scenario.events.empty()) return;
  if (scenario.venues.front().anchors_wrong > 0)
    add_near_others(dice, world::EventKind::kBadAnchor, scenario);
  if (dice.chance(0.6)) add_near_others(dice, world::EventKind::kDeadAnchor, scenario);
}

}  // namespace canopy::sweep
