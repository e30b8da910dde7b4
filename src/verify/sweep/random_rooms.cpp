#include "sweep/random_rooms.h"

#include <algorithm>

#include "world/envelope.h"

namespace canopy::sweep {
namespace {

using world::Event;
using world::EventKind;

constexpr std::string_view kRoomName = "wing";

Event lasting(Dice& dice, EventKind kind, const std::string& venue, const world::Scenario& scenario) {
  Event event;
  event.kind = kind;
  event.venue = venue;
  event.at_s = dice.uniform(0.3 * scenario.duration_s, 0.7 * scenario.duration_s);
  event.for_s = scenario.duration_s;
  return event;
}

void add_reflections(Dice& dice, std::span<const std::string> rooms, world::Scenario& scenario) {
  // Any other would take a room out of the envelope.
  if (std::ranges::count(scenario.events, EventKind::kReflection, &Event::kind) > 0) return;
  for (const std::string& room : rooms) {
    Event event = lasting(dice, EventKind::kReflection, room, scenario);
    event.satellites = world::envelope_limits(scenario.systems).reflections;
    event.excess_m = dice.uniform(30, 180);
    scenario.events.push_back(event);
  }
}

// Each is too small to lose the signal.
void add_clock_steps(Dice& dice, const std::string& room, world::Scenario& scenario) {
  Event event = lasting(dice, EventKind::kClockJump, room, scenario);
  event.for_s = 1;
  event.jump_us = dice.signed_scale(0.03, 0.3);
  const int every_s = dice.integer(1, 3);
  for (int step = 0; step < 8 && event.at_s < scenario.duration_s; ++step, event.at_s += every_s)
    scenario.events.push_back(event);
}

void add_gentle_start(Dice& dice, const std::string& room, world::Scenario& scenario) {
  // Speeds add up.
  if (std::ranges::count(scenario.events, EventKind::kCarry, &Event::kind) > 0) return;
  Event event = lasting(dice, EventKind::kCarry, room, scenario);
  event.speed_m_s = dice.uniform(8, 25);
  event.accel_m_s2 = dice.uniform(0.4, 1.5);
  event.heading_deg = dice.integer(0, 359);
  scenario.events.push_back(event);
}

}  // namespace

void divide_into_rooms(Dice& dice, world::Scenario& scenario) {
  const int count = 2 + dice.pick({3, 1, 1});
  world::Venue room = scenario.venues.front();
  if (room.copies > 1 || room.devices.low < count) return;
  room.devices = {std::round(room.devices.low / count), std::round(room.devices.high / count)};
  const int first_deg = dice.integer(0, 359);
  const int blocked_deg = dice.integer(100, 200);
  const double step_m = dice.uniform(0, 40);
  std::vector<std::string> names;
  for (int k = 0; k < count; ++k) {
    const double from_deg = (first_deg + 360 * k / count) % 360;
    room.sky_blocked_deg = {from_deg, from_deg + blocked_deg};
    names.push_back(room.name);
    (k == 0 ? scenario.venues.front() : scenario.venues.emplace_back()) = room;
    room.name = fmt::format("{}{}", kRoomName, k + 1);
    room.east_m += step_m;
    room.anchors = room.guests = 0;
  }
  if (dice.chance(0.5)) add_reflections(dice, names, scenario);
  if (dice.chance(0.5)) add_clock_steps(dice, names.back(), scenario);
  if (dice.chance(0.25)) add_gentle_start(dice, names.back(), scenario);
  if (dice.chance(0.5)) scenario.ranging.timestamps = false;
}

bool has_rooms(const world::Scenario& scenario) {
  return std::ranges::any_of(scenario.venues,
                             [](const world::Venue& venue) { return venue.name.starts_with(kRoomName); });
}

}  // namespace canopy::sweep
