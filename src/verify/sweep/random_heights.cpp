#include "sweep/random_heights.h"

namespace canopy::sweep {

void add_lift(Dice& dice, world::Scenario& scenario) {
  using world::EventKind;
  constexpr double kMostRiseM = 300;
  if (std::ssize(scenario.events) + 3 > world::kMaxEvents) return;
  world::Event riders;
  riders.venue = scenario.venues[dice.integer(0, static_cast<int>(scenario.venues.size()) - 1)].name;
  riders.group = "lift";
  riders.share = dice.chance(0.15) ? 1 : dice.uniform(0.03, 0.4);
  riders.at_s = dice.uniform(0.3, 0.7) * scenario.duration_s;

  world::Event lift = riders;
  lift.kind = EventKind::kCarry;
  lift.vertical = true;
  lift.speed_m_s = dice.signed_scale(1, 18);
  lift.accel_m_s2 = dice.uniform(0.6, 1.5);
  lift.for_s = std::min(dice.uniform(4, 30), kMostRiseM / std::abs(lift.speed_m_s));
  scenario.events.push_back(lift);

  riders.for_s = lift.for_s + dice.uniform(0, 20);
  if (dice.chance(0.5)) {
    world::Event& barometers = scenario.events.emplace_back(riders);
    barometers.kind = EventKind::kBadBarometer;
    (dice.chance(0.6) ? barometers.stuck : barometers.silent) = true;
  }
  if (dice.chance(0.5)) {
    world::Event& fade = scenario.events.emplace_back(riders);
    fade.kind = EventKind::kFade;
    fade.db = dice.chance(0.5) ? 99 : dice.uniform(5, 25);
  }
}

void remove_barometers(Dice& dice, world::Scenario& scenario) {
  for (world::Venue& venue : scenario.venues) {
    if (dice.chance(0.7)) venue.barometers = dice.chance(0.4) ? 0 : dice.uniform(0.1, 0.9);
  }
}

}  // namespace canopy::sweep
