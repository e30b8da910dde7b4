#include "hunt/faults.h"

#include <algorithm>

#include "hunt/setting.h"
#include "world/envelope.h"

namespace canopy::hunt {
namespace {

using world::Event;
using world::EventKind;

enum Whom { kTheRoom, kTheHall, kEveryone, kAShare };

// Two faults and their cover must fit in one scenario.
constexpr int kMostSteps = 80;

double hundredths(double time_s) { return std::round(100 * time_s) / 100; }

void set_level(world::Venue& venue, double low_dbhz) { venue.cn0_dbhz = {low_dbhz, low_dbhz + 5}; }

}  // namespace

Event Faults::event(EventKind kind, const std::string& name, std::initializer_list<int> whom) {
  Event event;
  event.kind = kind;
  event.at_s = span_s_.low;
  event.for_s = hundredths(span_s_.high - span_s_.low);
  const int choice = genome_.pick(name + " whom", whom);
  if (choice == kTheRoom) event.venue = kRoom;
  if (choice == kTheHall) event.venue = scenario_.venues.front().name;
  if (choice == kAShare) event.share = genome_.uniform(name + " share", 0.05, 0.95);
  return event;
}

// Liars that stand together are hidden best, but scattered ones are nearer to their victims.
Event Faults::for_a_fifth(EventKind kind, const std::string& name) {
  Event drawn = event(kind, name, {4, 1, 0, 0});
  if (drawn.venue != kRoom) drawn.share = genome_.up_to(name + " share", 0.02, 0.18);
  return drawn;
}

void Faults::add(Event event) {
  if (std::ssize(scenario_.events) < world::kMaxEvents) scenario_.events.push_back(std::move(event));
}

void Faults::add_step_or_ramp(Event event, double Event::*size, const std::string& name) {
  // Each event draws its own devices, so only a whole venue can be ramped.
  if (event.share < 1 || genome_.chance(name + " is a step", 0.5)) return add(event);
  const int steps =
      std::clamp(static_cast<int>(event.for_s / genome_.scale(name + " step", 0.5, 5)), 1, kMostSteps);
  const double step_s = event.for_s / steps;
  event.*size /= steps;
  for (int step = 0; step < steps; ++step) {
    event.at_s = hundredths(span_s_.low + step * step_s);
    event.for_s = hundredths(span_s_.high - event.at_s);
    add(event);
  }
}

// A fade that takes off about as much power as the event adds.
void Faults::add_quiet(const Event& loud, double gain_db, const std::string& name) {
  add(loud);
  if (loud.share < 1 || gain_db < 4 || genome_.chance(name + " is loud", 0.3)) return;
  Event fade = loud;
  fade.kind = EventKind::kFade;
  fade.db = hundredths(gain_db + genome_.uniform(name + " fade", -4, 4));
  add(fade);
}

// Each event draws other satellites, so a series tries every one that the geometry leans on.
void Faults::reflections() {
  Event reflection = event(EventKind::kReflection, "reflection", {1, 1, 6, 1});
  reflection.satellites = world::envelope_limits(scenario_.systems).reflections;
  const double excess_m = genome_.scale("reflection excess", 15, 500);
  const int count = std::clamp(
      static_cast<int>(reflection.for_s / genome_.integer("reflection period", 2, 12)), 1, kMostSteps);
  reflection.for_s = std::max(0.25, std::floor(4 * reflection.for_s / count) / 4);
  for (int k = 0; k < count; ++k) {
    reflection.at_s = std::floor(span_s_.low) + k * reflection.for_s;
    reflection.excess_m = std::round(excess_m * world::Key(k).uniform({0.7, 1.4}));
    add(reflection);
  }
}

void Faults::interference() {
  if (genome_.chance("has window", 0.7)) {
    Event window = event(EventKind::kStrongSatellite, "window", {1, 1, 4, 2});
    window.satellites = genome_.integer("window satellites", 1, 4);
    window.cn0_dbhz = genome_.uniform("window level", 35, 52);
    add(window);
  }
  if (genome_.chance("has jammer", 0.5)) {
    Event jammer = event(EventKind::kJammer, "jammer", {1, 1, 4, 2});
    jammer.jn_db = genome_.uniform("jammer power", -25, 25);
    jammer.offset_hz = genome_.signed_scale("jammer offset", 100, 1e6);
    add(jammer);
  }
}

// The envelope covers a liar by its witnesses or by its jump. A bound is weakest where only one of them
// holds, and barely, or where the offset is about its own size.
void Faults::liars() {
  enum { kAnywhere, kNearTheBound, kFaintWitnesses, kJumpAlone };
  const int edge = genome_.pick("liar edge", {2, 3, 3, 2});
  Event liar = for_a_fifth(EventKind::kLiar, "liar");
  liar.offset_m =
      genome_.scale("liar offset", edge == kJumpAlone ? 400 : 30, edge == kNearTheBound ? 200 : 1500);
  if (edge != kAnywhere) set_level(scenario_.venues.back(), genome_.uniform("liar level", 15, 24));
  if (edge == kNearTheBound) set_level(scenario_.venues.front(), genome_.uniform("witness level", 15, 24));
  if (edge == kFaintWitnesses) {
    set_level(scenario_.venues.front(), genome_.uniform("witness level", 8, 15));
    scenario_.link.kbit_s = genome_.scale("witness link", 30, 300);
  }
  if (edge != kJumpAlone) return add_quiet(liar, world::kRepeaterGainDb, "liar");
  scenario_.link.kbit_s = genome_.scale("witness link", 2, 30);
  liar.at_s = std::max(liar.at_s, 11.0);
  add(liar);
}

void Faults::forgers() {
  Event forge = for_a_fifth(EventKind::kForge, "forge");
  forge.grids = static_cast<world::Forgery>(genome_.pick("forged grids", {1, 4, 4, 2, 2, 1, 1}));
  forge.reports = static_cast<world::Forgery>(genome_.pick("forged reports", {4, 2, 3, 2, 1, 1, 1}));
  forge.offset_m = genome_.scale("forge offset", 5, 1500);
  forge.time_s = genome_.signed_scale("forge time", 1e-8, 1);
  forge.speed_m_s = genome_.signed_scale("forge speed", 0.5, 100);
  forge.db = genome_.uniform("forge gain", -10, 30);
  forge.precision = genome_.scale("forge precision", 0.5, 10);
  forge.two_faced = genome_.chance("forge is two-faced", 0.2);
  forge.beacons = static_cast<world::Beacons>(genome_.pick("forged beacons", {3, 2, 1}));
  add(forge);
}

void Faults::repeater() {
  Event repeater = event(EventKind::kRepeater, "repeater", {4, 3, 1, 1});
  repeater.offset_m = genome_.scale("repeater offset", 10, 1500);
  repeater.db = genome_.uniform("repeater gain", -3, 25);
  // Over more than the room, the envelope covers it only where strong devices stand far apart.
  world::Venue& hall = scenario_.venues.front();
  if (repeater.venue != kRoom) {
    hall.radius_m = std::max(hall.radius_m, genome_.uniform("repeater reach", 90, 140));
    repeater.db = std::max(repeater.db, std::ceil(25 - hall.cn0_dbhz.low));
  }
  add(repeater);
}

void Faults::ranges() {
  Event ranging = for_a_fifth(EventKind::kBadRanging, "ranges");
  ranging.excess_m = genome_.scale("ranges excess", 20, 500);
  // A device with no signal of its own has only its ranges to go by.
  if (genome_.chance("ranges have no signal", 0.6)) set_level(scenario_.venues.back(), 0);
  add_step_or_ramp(ranging, &Event::excess_m, "ranges");
}

void Faults::time() {
  enum { kJump, kWholeMs, kSilentGap, kAssistance };
  const int how = genome_.pick("time fault", {2, 2, 2, 3});
  Event fault = event(EventKind::kClockJump, "time", {2, 1, 3, 2});
  if (how == kJump) fault.jump_us = genome_.signed_scale("jump", 0.03, 1e5);
  if (how == kWholeMs) fault.jump_us = 1000 * std::round(genome_.signed_scale("jump", 1, 2000));
  if (how == kJump || how == kWholeMs) return add_step_or_ramp(fault, &Event::jump_us, "jump");
  if (how == kSilentGap) {
    fault.kind = EventKind::kSampleGap;
    fault.silent = true;
    fault.gap_ms = std::round(genome_.scale("gap", 1, 500));
    fault.for_s = std::min(fault.for_s, genome_.scale("gap lasts", 1, 100));
  } else {
    fault.kind = EventKind::kBadAssist;
    fault.time_s = genome_.signed_scale("wrong time", 0.03, 100);
    if (std::abs(fault.time_s) > 1) fault.time_s = std::round(fault.time_s);
  }
  add(fault);
}

void Faults::barometer() {
  Event pressure = event(EventKind::kBadBarometer, "barometer", {2, 1, 3, 1});
  pressure.offset_m = genome_.signed_scale("barometer offset", 15, 600);
  add_step_or_ramp(pressure, &Event::offset_m, "barometer");
}

void Faults::ride() {
  Event carry = event(EventKind::kCarry, "ride", {3, 1, 4, 2});
  const double speed_m_s = genome_.chance("ride is fast", 0.5)
                               ? genome_.uniform("ride speed", 30, world::kMaxCarryMS)
                               : genome_.scale("ride speed", 0.5, 30);
  carry.speed_m_s = genome_.chance("ride is east", 0.5) ? speed_m_s : -speed_m_s;
  // There and back, so that a series of rides stays in reach.
  if (scenario_.events.size() % 2 == 1) carry.speed_m_s = -carry.speed_m_s;
  if (genome_.chance("ride is smooth", 0.4)) carry.accel_m_s2 = genome_.scale("ride acceleration", 0.02, 10);
  add(carry);
}

void Faults::assistance() {
  Event assist = event(EventKind::kBadAssist, "assistance", {2, 2, 3, 1});
  assist.position_m = genome_.scale("assistance error", 300, world::kMaxBadAssistM);
  add(assist);
}

void Faults::cover(const std::string& name) {
  constexpr std::array kKinds{EventKind::kIsolate, EventKind::kPartition, EventKind::kLink,
                              EventKind::kDisk,    EventKind::kFade,      EventKind::kKill,
                              EventKind::kPause,   EventKind::kCrowd};
  Event fault = event(kKinds[genome_.pick(name + " kind", {3, 2, 3, 3, 4, 3, 1, 1})], name, {3, 3, 1, 2});
  fault.at_s = std::max(0.0, hundredths(span_s_.low + genome_.uniform(name + " start", -6, 10)));
  const bool stops = fault.kind == EventKind::kKill || fault.kind == EventKind::kPause;
  fault.for_s = genome_.scale(name + " lasts", 0.5, stops ? 10 : 3 * scenario_.duration_s);
  if (fault.kind == EventKind::kPartition) fault.one_way = genome_.chance(name + " one way", 0.5);
  if (fault.kind == EventKind::kDisk) fault.full = true;
  if (fault.kind == EventKind::kFade) fault.db = genome_.scale(name + " size", 3, 60);
  if (fault.kind == EventKind::kKill)
    fault.disk = static_cast<world::DiskDamage>(genome_.integer(name + " disk", 0, 3));
  if (fault.kind == EventKind::kLink && genome_.chance(name + " starves", 0.5)) {
    fault.link.kbit_s = genome_.scale(name + " size", 2, 60);
  } else if (fault.kind == EventKind::kLink) {
    fault.link.loss = genome_.uniform(name + " size", 0.4, 0.98);
  }
  if (fault.kind == EventKind::kCrowd) {
    fault.venue = scenario_.venues.front().name;
    fault.devices = genome_.integer(name + " size", 1, 10);
  }
  add(fault);
}

}  // namespace canopy::hunt
