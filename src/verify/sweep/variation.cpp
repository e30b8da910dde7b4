#include "sweep/variation.h"

#include <algorithm>

#include "sweep/random_events.h"

namespace canopy::sweep {
namespace {

using world::Event;

// Half the time, multiplies a size by up to 1.6 either way. It grows no further than `most`.
void nudge(Dice& dice, double& size, double most) {
  if (dice.chance(0.5)) return;
  const double limit = std::max(most, std::abs(size));
  size = std::clamp(Dice::rounded(size * dice.scale(1 / 1.6, 1.6)), -limit, limit);
}

void vary(Dice& dice, Event& event) {
  if (dice.chance(0.5))
    event.at_s = std::max(0.0, std::round((event.at_s + dice.uniform(-2, 2)) * 100) / 100);
  nudge(dice, event.for_s, 60);
  if (event.share < 1) nudge(dice, event.share, 1);
  nudge(dice, event.sync_ms, 5000);
  nudge(dice, event.jump_us, 2e6);
  nudge(dice, event.jump_ppm, 2);
  nudge(dice, event.db, event.kind == world::EventKind::kFade ? 99 : 30);
  nudge(dice, event.gap_ms, 900);
  nudge(dice, event.excess_m, 5000);
  nudge(dice, event.jn_db, 30);
  nudge(dice, event.position_m, 10000);
  nudge(dice, event.offset_m, 5000);
  nudge(dice, event.speed_m_s, 100);
  nudge(dice, event.time_s, 1e6);
}

void vary_faults(Dice& dice, world::Scenario& scenario) {
  std::vector<Event>& events = scenario.events;
  if (events.empty()) return;
  const auto any = [&] { return events.begin() + dice.integer(0, static_cast<int>(events.size()) - 1); };
  for (Event& event : events) vary(dice, event);
  const double around_s = any()->at_s;
  if (dice.chance(0.2)) events.erase(any());
  if (dice.chance(0.3) && std::ssize(events) < world::kMaxEvents) {
    const world::EventKind kind = random_kind(dice);
    events.push_back(random_event(dice, scenario, kind, around_s, 5));
  }
}

}  // namespace

world::Scenario variation_of(world::Scenario scenario, std::uint64_t seed) {
  Dice dice(world::Key(seed).with("variation"));
  // A close call may owe most to where its people stand, so half the variations keep them.
  const bool same_people = dice.chance(0.5);
  if (!same_people) scenario.seed = seed;
  // A navigation file covers only its own day.
  if (scenario.navigation.empty() && dice.chance(0.6)) scenario.start_unix_s += dice.integer(1, 86400);
  vary_faults(dice, scenario);
  return scenario;
}

}  // namespace canopy::sweep
