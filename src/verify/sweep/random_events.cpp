#include "sweep/random_events.h"

#include <algorithm>

#include "sweep/random_storms.h"
#include "world/envelope.h"

namespace canopy::sweep {
namespace {

using world::Event;
using world::EventKind;

void draw_kill(Dice& dice, Event& event) {
  event.for_s = dice.scale(0.1, 15);
  event.disk = static_cast<world::DiskDamage>(dice.integer(0, 3));
  if (dice.chance(0.5)) event.clock_step_s = dice.signed_scale(0.5, 4000);
}

void draw_link(Dice& dice, Event& event) {
  if (dice.chance(0.6)) event.link.loss = dice.uniform(0.05, 0.9);
  if (dice.chance(0.3)) event.link.duplicate = dice.uniform(0.05, 1);
  if (dice.chance(0.3)) event.link.range_m = dice.scale(10, 600);
  if (dice.chance(0.2)) event.link.kbit_s = dice.scale(20, 300);
  if (dice.chance(0.4)) event.link.delay_ms = {0, dice.scale(20, 5000)};
}

// A part of a chip, many code periods, or enough to move the edges of an epoch.
double draw_jump_us(Dice& dice) {
  constexpr std::array<world::Interval, 3> kSizesUs{{{0.02, 5}, {5, 3e4}, {3e4, 2e6}}};
  const world::Interval size_us = kSizesUs[dice.pick({5, 2, 3})];
  return dice.signed_scale(size_us.low, size_us.high);
}

// Mostly within the fifth of the neighbours that the envelope allows, and often right at it.
double wrong_share(Dice& dice) {
  const int choice = dice.pick({5, 4, 1});
  if (choice == 0) return dice.uniform(0.01, 0.15);
  return choice == 1 ? dice.uniform(0.15, 0.19) : dice.uniform(0.2, 1);
}

void draw_extra_keys(Dice& dice, int most_devices, Event& event) {
  switch (event.kind) {
    case EventKind::kKill:
      draw_kill(dice, event);
      break;
    case EventKind::kPause:
      event.for_s = dice.scale(0.05, 15);
      break;
    case EventKind::kPartition:
      event.share = dice.uniform(0.05, 0.95);
      event.one_way = dice.chance(0.4);
      break;
    case EventKind::kIsolate:
      break;
    case EventKind::kLink:
      draw_link(dice, event);
      break;
    case EventKind::kDisk:
      event.full = dice.chance(0.4);
      if (!event.full) event.sync_ms = dice.scale(10, 5000);
      break;
    case EventKind::kClockJump:
      if (dice.chance(0.8)) event.jump_us = draw_jump_us(dice);
      if (event.jump_us == 0 || dice.chance(0.4)) event.jump_ppm = dice.signed_scale(0.003, 2);
      break;
    case EventKind::kFade:
      event.db = dice.chance(0.3) ? 99 : dice.uniform(2, 25);
      event.for_s = dice.scale(0.5, 20);
      break;
    case EventKind::kSampleGap:
      event.gap_ms = dice.scale(1, 900);
      event.silent = dice.chance(0.4);
      break;
    case EventKind::kStrongSatellite:
      event.satellites = 1 + dice.pick({5, 3, 1, 1});
      event.cn0_dbhz = dice.uniform(32, 50);
      break;
    case EventKind::kReflection:
      event.excess_m = dice.scale(8, dice.chance(0.8) ? 400 : 5000);
      break;
    case EventKind::kJammer:
      event.jn_db = dice.uniform(-20, 30);
      event.offset_hz = dice.signed_scale(100, 9e5);
      break;
    case EventKind::kBadRanging:
      event.share = wrong_share(dice);
      event.excess_m = dice.scale(3, 500);
      break;
    case EventKind::kBadAssist:
      if (dice.chance(0.4)) event.time_s = dice.signed_scale(0.03, dice.chance(0.8) ? 30 : 1e6);
      if (event.time_s == 0 || dice.chance(0.3))
        event.position_m = dice.chance(0.3) ? 10000 : dice.scale(300, 10000);
      break;
    case EventKind::kBadBarometer:
      event.offset_m = dice.signed_scale(5, 1000);
      break;
    case EventKind::kRepeater:
      event.share = dice.chance(0.4) ? 1 : wrong_share(dice);
      event.offset_m = dice.scale(10, dice.chance(0.8) ? 400 : 5000);
      event.db = dice.chance(0.4) ? world::kRepeaterGainDb : dice.uniform(-3, 30);
      break;
    case EventKind::kLiar:
      event.share = wrong_share(dice);
      event.offset_m = dice.scale(10, dice.chance(0.8) ? 400 : 5000);
      break;
    case EventKind::kForge:
      event.share = wrong_share(dice);
      event.grids = static_cast<world::Forgery>(dice.pick({1, 4, 4, 2, 2, 1, 1}));
      event.reports = static_cast<world::Forgery>(dice.pick({4, 2, 3, 2, 1, 1, 1}));
      event.offset_m = dice.scale(5, dice.chance(0.8) ? 400 : 5000);
      event.time_s = dice.signed_scale(1e-8, 1);
      event.speed_m_s = dice.signed_scale(0.5, 100);
      event.db = dice.uniform(-10, 30);
      event.precision = dice.scale(0.5, 10);
      event.two_faced = dice.chance(0.2);
      break;
    case EventKind::kCarry:
      event.speed_m_s = dice.signed_scale(0.5, 100);
      if (dice.chance(0.6)) event.accel_m_s2 = dice.scale(0.02, 5);
      break;
    case EventKind::kStorm:
      draw_storm(dice, event);
      break;
    case EventKind::kSlowCpu:
      event.factor = dice.scale(5, 300);
      break;
    case EventKind::kBadAnchor:
      event.share = 0;  // which draws one
      event.offset_m = dice.scale(5, dice.chance(0.8) ? 200 : 5000);
      break;
    case EventKind::kDeadAnchor:
    case EventKind::kTransfer:
      break;
    case EventKind::kCrowd:
      event.devices = dice.integer(1, most_devices);
      event.share = 1;
      break;
  }
}

}  // namespace

// A transfer needs a venue to go to, so draw_riders_day() draws it. add_near_others() draws the later kinds.
EventKind random_kind(Dice& dice) {
  return static_cast<EventKind>(dice.integer(0, static_cast<int>(EventKind::kForge)));
}

Event random_event(Dice& dice, const world::Scenario& scenario, EventKind kind, double around_s,
                   double spread_s) {
  Event event;
  event.kind = kind;
  event.at_s = std::max(0.0, std::round((around_s + dice.uniform(-spread_s, spread_s)) * 100) / 100);
  event.for_s = dice.scale(2, 50);
  event.share = dice.chance(0.35) ? 1 : dice.uniform(0.03, 0.95);
  const world::Venue& venue = scenario.venues[dice.integer(0, static_cast<int>(scenario.venues.size()) - 1)];
  if (kind == EventKind::kCrowd || dice.chance(0.2)) event.venue = venue.name;
  if (kind == EventKind::kTransfer) event.to = venue.name;
  if (kind == EventKind::kReflection)
    event.satellites = dice.integer(1, world::envelope_limits(scenario.systems).reflections);
  draw_extra_keys(dice, std::max(1, static_cast<int>(venue.devices.high)), event);
  return event;
}

std::vector<Event> random_events(Dice& dice, const world::Scenario& scenario) {
  // Faults gather around a few instants, so that they overlap. One of these may be the cold start.
  std::vector<double> bursts_s(dice.integer(1, 3));
  for (double& burst_s : bursts_s)
    burst_s = dice.chance(0.1) ? 0 : dice.uniform(10, scenario.duration_s - 10);

  std::vector<Event> events(dice.chance(0.04) ? 0 : dice.integer(2, 12));
  for (Event& event : events) {
    const EventKind kind = random_kind(dice);
    const double burst_s = bursts_s[dice.integer(0, static_cast<int>(bursts_s.size()) - 1)];
    event = random_event(dice, scenario, kind, burst_s, 10);
  }
  std::ranges::stable_sort(events, {}, &Event::at_s);
  return events;
}

void add_near_others(Dice& dice, EventKind kind, world::Scenario& scenario) {
  std::vector<Event>& events = scenario.events;
  for (int left = dice.integer(1, 3); left > 0 && std::ssize(events) < world::kMaxEvents; --left) {
    const double around_s = events[dice.integer(0, static_cast<int>(events.size()) - 1)].at_s;
    const Event added = random_event(dice, scenario, kind, around_s, 10);
    events.insert(std::ranges::find_if(events, [&](const Event& event) { return event.at_s > added.at_s; }),
                  added);
  }
}

std::vector<Event> focused_events(Dice& dice, const world::Scenario& scenario,
                                  std::span<const EventKind> kinds) {
  constexpr double kBurstEveryS = 30;
  constexpr double kLongestS = 22;
  constexpr int kMostOthers = 3;
  const double first_s = dice.chance(0.15) ? 0 : dice.uniform(8, 20);
  const int most_bursts = world::kMaxEvents / (static_cast<int>(kinds.size()) + kMostOthers);
  const int bursts =
      std::min(most_bursts, 1 + static_cast<int>((scenario.duration_s - 10 - first_s) / kBurstEveryS));
  std::vector<Event> events;
  for (int burst = 0; burst < bursts; ++burst) {
    const double burst_s = first_s + burst * kBurstEveryS;
    for (const EventKind kind : kinds) events.push_back(random_event(dice, scenario, kind, burst_s, 3));
    for (int others = dice.integer(0, kMostOthers); others > 0; --others) {
      const EventKind kind = random_kind(dice);
      events.push_back(random_event(dice, scenario, kind, burst_s, 5));
    }
  }
  // Faults that ran on into the next burst would add up to more than the envelope allows.
  for (Event& event : events) event.for_s = std::min(event.for_s, kLongestS);
  std::ranges::stable_sort(events, {}, &Event::at_s);
  return events;
}

}  // namespace canopy::sweep
