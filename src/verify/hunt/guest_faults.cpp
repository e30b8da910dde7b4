// Guests have only their ranges and their hosts' word, so the threats to those two are aimed at them.
#include "hunt/faults.h"

namespace canopy::hunt {

void Faults::guests() {
  for (world::Venue& venue : scenario_.venues)
    venue.guests = genome_.integer("guests in " + venue.name, 1, 6);
  scenario_.link.multicast |= genome_.chance("guests hear multicasts", 0.6);
  // A link whose two directions seem alike leaves a guest's clock a margin that no promise gives it.
  if (genome_.chance("has a prompt link", 0.4))
    scenario_.link.delay_ms = {2, genome_.scale("prompt delay", 5, 300)};

  constexpr std::array kFaults{
      &Faults::liars,  &Faults::forgers,   &Faults::repeater, &Faults::faint_repeater,
      &Faults::ranges, &Faults::ride,      &Faults::hop,      &Faults::train,
      &Faults::time,   &Faults::barometer, &Faults::partition};
  const std::size_t first = scenario_.events.size();
  (this->*kFaults[genome_.pick("guests' threat", {2, 3, 2, 1, 3, 5, 2, 1, 4, 1, 1})])();
  const auto among = static_cast<world::Among>(genome_.pick("guests' threat draws", {2, 1, 2}));
  for (world::Event& event : std::span(scenario_.events).subspan(first)) {
    const bool needs_signal =
        event.kind == world::EventKind::kLiar || event.kind == world::EventKind::kRepeater;
    if (!needs_signal && event.kind != world::EventKind::kFade) event.among = among;
  }

  if (!genome_.chance("guests forge", 0.25)) return;
  world::Event forge = event(world::EventKind::kForge, "forging guests", {0, 0, 1, 1});
  forge.among = world::Among::kGuests;
  add(forge);
}

}  // namespace canopy::hunt
