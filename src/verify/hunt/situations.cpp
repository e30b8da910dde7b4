// The faults that need a setting of their own: trains, partitions, busy channels, short ranging, restarts,
// overlapping venues and faint repeaters.
#include <algorithm>

#include "hunt/faults.h"
#include "hunt/setting.h"
#include "sweep/random_rooms.h"
#include "world/envelope.h"

namespace canopy::hunt {

using world::Event;
using world::EventKind;
using world::Venue;

void Faults::wrong_fifth(const std::string& name, int weight_of_none) {
  constexpr std::array kFaults{&Faults::nothing, &Faults::liars, &Faults::forgers, &Faults::ranges,
                               &Faults::repeater};
  (this->*kFaults[genome_.pick(name + " wrong fifth", {weight_of_none, 5, 2, 2, 1})])();
}

// The room is a carriage beside the hall. It leaves, arrives, or passes without stopping.
void Faults::train() {
  enum { kLeaves, kArrives, kPasses };
  Venue& car = scenario_.venues.back();
  const double hall_devices = scenario_.venues.front().devices.high;
  car.devices.low = car.devices.high = std::ceil(genome_.scale("riders", 1, std::max(hall_devices, 2.0)));
  car.radius_m = genome_.scale("carriage radius", 2, 25);
  car.east_m = std::round(genome_.uniform("carriage east", -40, 40));
  car.north_m = std::round(genome_.uniform("track", -40, 40));
  if (genome_.chance("train outruns ranging", 0.6))
    scenario_.ranging.range_m = genome_.scale("platform ranging", 25, 150);

  Event carry = event(EventKind::kCarry, "train", {8, 1, 0, 1});
  carry.speed_m_s = genome_.chance("train is fast", 0.3)
                        ? genome_.uniform("train speed", 35, world::kMaxCarryMS)
                        : genome_.uniform("train speed", 3, 35);
  if (genome_.chance("train is smooth", 0.6)) carry.accel_m_s2 = genome_.scale("train acceleration", 0.4, 8);
  const int how = genome_.pick("train's way", {5, 2, 3});
  // Only the first train of a series can come from afar. The later ones go there and back.
  if (how != kLeaves && scenario_.events.empty() && carry.venue == kRoom) {
    const double at_platform_s = std::max(carry.at_s, 12.0);
    car.east_m -= std::round(carry.speed_m_s * at_platform_s);
    carry.at_s = 0;
    carry.for_s = how == kArrives ? at_platform_s : scenario_.duration_s;
  } else if (scenario_.events.size() % 2 == 1) {
    carry.speed_m_s = -carry.speed_m_s;
  }
  add(carry);
}

// The wrong devices stay in reach while most of the sound ones go, so those who are heard are no fair draw.
void Faults::partition() {
  wrong_fifth("partition", 0);
  constexpr std::array kKinds{EventKind::kPartition, EventKind::kIsolate, EventKind::kLink, EventKind::kPause,
                              EventKind::kDisk};
  Event cut = event(kKinds[genome_.pick("cut", {6, 2, 3, 1, 1})], "cut", {0, 1, 0, 0});
  cut.share = genome_.uniform("cut share", 0.3, 0.95);
  cut.at_s = std::max(0.0, cut.at_s + genome_.uniform("cut start", -8, 8));
  if (cut.kind == EventKind::kPartition) cut.one_way = genome_.chance("cut is one way", 0.3);
  if (cut.kind == EventKind::kDisk) cut.sync_ms = genome_.scale("cut sync", 100, 2000);
  if (cut.kind == EventKind::kLink && genome_.chance("cut delays", 0.5)) {
    cut.link.delay_ms = {genome_.scale("cut delay", 200, 690), 700};
  } else if (cut.kind == EventKind::kLink) {
    cut.link.loss = genome_.uniform("cut loss", 0.4, 0.99);
  }
  add(cut);
}

// Airtime, and not the link's budget, limits how many peers are heard.
void Faults::channel() {
  wrong_fifth("channel", 2);
  scenario_.link.air_mbit_s = genome_.scale("air", 0.5, 12);
  scenario_.link.multicast = genome_.chance("air has multicast", 0.35);
}

void Faults::short_ranging() {
  scenario_.ranging.range_m = genome_.scale("short ranging", 10, 80);
  if (genome_.chance("short ranging has a wrong barometer", 0.2)) barometer();
  wrong_fifth("short ranging", 10);
}

// A short ride under short ranging. The riders lose some partners, whose old ranges still hold the old place.
// The lever is claimed again only 10 s after a ride, so a scenario has one, and runs on past that.
void Faults::hop() {
  constexpr double kAfterS = 16;
  if (std::ranges::count(scenario_.events, EventKind::kCarry, &Event::kind) > 0) return;
  const double range_m = genome_.scale("hop ranging", 15, 80);
  scenario_.ranging.range_m = range_m;
  Venue& hall = scenario_.venues.front();
  if (genome_.chance("hop is in a loose hall", 0.7))
    hall.radius_m = std::round(range_m * std::sqrt(hall.devices.high / genome_.uniform("partners", 4, 10)));
  Event carry = event(EventKind::kCarry, "hop", {1, 0, 0, 5});
  const double speed_m_s = genome_.scale("hop speed", 10, world::kMaxCarryMS);
  carry.speed_m_s = genome_.chance("hop is east", 0.5) ? speed_m_s : -speed_m_s;
  carry.at_s = std::max(carry.at_s, 12.0);
  carry.for_s = std::round(100 * genome_.scale("hop length", 15, 120) / speed_m_s) / 100;
  scenario_.duration_s = std::max(scenario_.duration_s, std::ceil(carry.end_s() + kAfterS));
  add(carry);
  wrong_fifth("hop", 30);
}

// Devices that are short of CPU state coarser bounds, from less signal and fewer peers. Those bounds must
// hold against the faults that the fine ones were made for.
void Faults::overload() {
  Event slow = event(EventKind::kSlowCpu, "slow cpu", {1, 1, 4, 2});
  const double early_s = std::min(slow.at_s, std::round(genome_.uniform("slow cpu leads", 0, 8)));
  slow.at_s -= early_s;
  slow.for_s += early_s;
  slow.factor = genome_.scale("cpu factor", 20, 150);
  add(slow);
  constexpr std::array kFaults{&Faults::ride,    &Faults::train,    &Faults::hop,    &Faults::liars,
                               &Faults::forgers, &Faults::repeater, &Faults::ranges, &Faults::time};
  (this->*kFaults[genome_.pick("fault under overload", {4, 2, 1, 3, 2, 2, 1, 2})])();
}

// A ride that stays within the accelerometers' full scale, or that is already steady when a window starts.
// The riders' signal is often too faint to date it, so that their bounds rest on what they feel.
void Faults::felt_ride() {
  scenario_.device.accelerometer = true;
  Event carry = event(EventKind::kCarry, "felt ride", {4, 1, 2, 4});
  carry.speed_m_s = genome_.uniform("felt speed", 10, world::kMaxCarryMS);
  if (std::ranges::count(scenario_.events, EventKind::kCarry, &Event::kind) % 2 == 1)
    carry.speed_m_s = -carry.speed_m_s;
  if (genome_.chance("felt ride is smooth", 0.5))
    carry.accel_m_s2 = genome_.scale("felt acceleration", 2, 22);
  carry.at_s = std::max(carry.at_s, 12.0) + genome_.uniform("felt phase", 0, 1);
  carry.for_s = std::min(carry.for_s, genome_.scale("felt ride lasts", 1, 12));
  carry.group = "felt";
  Event fade = carry;
  fade.kind = EventKind::kFade;
  fade.speed_m_s = 0;
  fade.accel_m_s2.reset();
  fade.db = genome_.scale("felt fade", 3, 60);
  fade.at_s -= 2;
  fade.for_s += 5;
  if (genome_.chance("riders are faint", 0.7)) add(fade);
  add(carry);
}

void Faults::calm_ride() {
  enum { kGentle, kSteady, kOthersStop, kHops, kLift };
  enum { kSound, kRepeater, kLiar, kForgers, kFaint };
  constexpr double kSettledS = 13;
  if (std::ranges::count(scenario_.events, EventKind::kCarry, &Event::kind) > 0) return;
  scenario_.device.accelerometer = true;
  scenario_.ranging.timestamps = genome_.chance("calm has timestamps", 0.3);
  const double range_m = genome_.scale("calm ranging", 35, 150);
  scenario_.ranging.range_m = range_m;
  // Calm narrows only the bounds of a compact crowd with a fair signal.
  Venue& hall = scenario_.venues.front();
  hall.radius_m = std::min(hall.radius_m, std::round(1.3 * range_m));
  const double level_dbhz = genome_.integer("calm level", 16, 24);
  for (Venue& venue : scenario_.venues) venue.cn0_dbhz = {level_dbhz, level_dbhz + 5};
  scenario_.duration_s = std::max(scenario_.duration_s, 2 * kSettledS);

  const int how = genome_.pick("calm way", {5, 3, 2, 3, 1});
  const int cover = genome_.pick("calm cover", {2, 4, 1, 3, 2});
  Event riders = for_a_fifth(EventKind::kCarry, "calm riders");
  if (cover != kRepeater && cover != kLiar && genome_.chance("many ride calmly", 0.6)) {
    riders.venue.clear();
    riders.share = genome_.uniform("calm share", 0.2, 0.8);
  }
  riders.group = "calm";
  riders.heading_deg = genome_.integer("calm heading", 0, 359);
  Event carry = riders;
  carry.at_s = kSettledS + genome_.uniform("calm start", 0, 5);
  carry.for_s = scenario_.duration_s;
  carry.speed_m_s = genome_.scale("calm speed", 4, how == kGentle ? world::kMaxCarryMS : 45);
  if (how == kGentle || how == kLift) carry.accel_m_s2 = genome_.scale("calm acceleration", 0.8, 6);
  carry.vertical = how == kLift;
  if (how == kOthersStop) {
    Event others = event(EventKind::kCarry, "calm crowd", {0, 0, 1, 0});
    others.heading_deg = carry.heading_deg;
    others.speed_m_s = carry.speed_m_s;
    others.at_s = 0;
    others.for_s = carry.at_s;
    add(others);
  }
  if (how == kHops) {
    carry.speed_m_s = genome_.uniform("calm hop speed", 30, world::kMaxCarryMS);
    carry.for_s = genome_.uniform("calm hop lasts", 0.02, 0.09);
    for (int more = genome_.integer("calm hops", 1, 12); more > 0; --more, carry.at_s += 0.1) add(carry);
  }
  add(carry);

  Event hiding = riders;
  hiding.at_s = 0;
  hiding.for_s = scenario_.duration_s;
  hiding.offset_m = genome_.scale("calm offset", 1, 60);
  if (cover == kRepeater || cover == kLiar) {
    hiding.kind = cover == kRepeater ? EventKind::kRepeater : EventKind::kLiar;
    add(hiding);
  } else if (cover == kForgers) {
    Event forge = for_a_fifth(EventKind::kForge, "calm forgers");
    forge.at_s = 0;
    forge.for_s = scenario_.duration_s;
    forge.grids = world::Forgery::kHonest;
    forge.reports = world::Forgery::kShifted;
    forge.offset_m = 0;
    add(forge);
  } else if (cover == kFaint) {
    hiding.kind = EventKind::kFade;
    hiding.offset_m = 0;
    hiding.at_s = carry.at_s - 2;
    hiding.db = genome_.scale("calm fade", 3, 60);
    add(hiding);
  }
}

// Everyone is picked up at once while newcomers keep coming, so that some have no history of the pool's
// power.
void Faults::first_fix() {
  scenario_.venues.front().churn_per_min = genome_.scale("newcomers", 0.5, 4);
  Event carry = event(EventKind::kCarry, "first fix", {0, 1, 6, 0});
  carry.speed_m_s = genome_.uniform("first speed", 50, world::kMaxCarryMS);
  carry.for_s = genome_.scale("first ride lasts", 0.3, 2);
  const double period_s = genome_.uniform("first period", 3, 8);
  for (int k = 1; span_s_.low + k * period_s < span_s_.high; ++k) {
    carry.at_s = span_s_.low + k * period_s;
    carry.speed_m_s = -carry.speed_m_s;
    add(carry);
  }
}

// A restart, with any damage to the disk, shortly before or after a jump of the signal.
void Faults::restart() {
  Event kill = event(EventKind::kKill, "restart", {6, 1, 2, 1});
  if (genome_.chance("restart follows a jump", 0.7)) {
    Event liar = for_a_fifth(EventKind::kLiar, "jump");
    if (genome_.chance("jump is a repeater's", 0.3)) {
      liar.kind = EventKind::kRepeater;
      liar.db = genome_.uniform("jump gain", 0, 25);
    }
    liar.offset_m = genome_.scale("jump offset", 400, 5000);
    kill.at_s = liar.at_s = std::max(liar.at_s, 10.5);
    const double level_dbhz = genome_.uniform("level before the jump", 15, 30);
    scenario_.venues.back().cn0_dbhz = {level_dbhz, level_dbhz + 5};
    if (genome_.chance("jump has no witnesses", 0.7)) scenario_.venues.front().cn0_dbhz = {-5, 0};
    scenario_.assist.position_m = genome_.scale("assistance limit", 300, 5000);
    add_quiet(liar, world::kRepeaterGainDb, "jump");
  }
  kill.at_s = std::max(0.0, kill.at_s + genome_.uniform("restart delay", -3, 8));
  kill.for_s = genome_.scale("restart takes", 0.1, 6);
  kill.disk = static_cast<world::DiskDamage>(genome_.pick("restart disk", {5, 2, 2, 1}));
  if (genome_.chance("restart steps the wall clock", 0.2))
    kill.clock_step_s = genome_.signed_scale("wall clock step", 0.01, 4000);
  add(kill);
}

void Faults::rooms() {
  if (sweep::has_rooms(scenario_)) return;
  sweep::Dice dice(world::Key(genome_.integer("rooms", 0, 999'999)));
  sweep::divide_into_rooms(dice, scenario_);
}

// A second venue, with its own echoes, level and sky, of which the link reaches only a part.
void Faults::overlap() {
  if (std::ranges::find(scenario_.venues, kAnnex, &Venue::name) == scenario_.venues.end()) {
    const world::EnvelopeLimits limits = world::envelope_limits(scenario_.systems);
    Venue annex = scenario_.venues.front();
    annex.name = kAnnex;
    annex.copies = 1;
    annex.devices.low = annex.devices.high = std::round(genome_.scale("annex devices", 2, 30));
    annex.radius_m = genome_.scale("annex radius", 3, 120);
    annex.north_m = std::round(scenario_.link.range_m * genome_.uniform("annex distance", 0.15, 1.1));
    annex.height_m = std::round(genome_.uniform("annex height", -25, 25));
    const double level_dbhz = genome_.uniform("annex level", 0, 38);
    annex.cn0_dbhz = {level_dbhz, level_dbhz + 5};
    annex.rician_k_db = genome_.up_to("annex rician", 15, limits.least_rician_k_db);
    annex.echo_delay_m = genome_.up_to("annex echo delay", 2, limits.echo_delay_m);
    annex.shared_excess_m = genome_.up_to("annex shared excess", 0, limits.shared_excess_m);
    // Up to a fifth of the neighbours may be in a venue that is harsher than the envelope's limits.
    if (genome_.chance("annex is outside the limits", 0.2)) {
      annex.shared_excess_m = genome_.scale("annex excess", 10, 80);
      annex.devices.low = annex.devices.high = std::ceil(scenario_.venues.front().devices.high / 6);
    }
    scenario_.venues.insert(scenario_.venues.end() - 1, annex);
  }
  // Each venue may have its own reflected satellites.
  if (genome_.chance("venues have reflections", 0.3)) {
    for (const std::string& venue : {scenario_.venues.front().name, std::string(kAnnex)}) {
      Event reflection = event(EventKind::kReflection, "venue's reflection", {0, 1, 0, 0});
      reflection.venue = venue;
      reflection.satellites = world::envelope_limits(scenario_.systems).reflections;
      reflection.excess_m = genome_.scale(venue + " reflection", 15, 300);
      add(reflection);
    }
  }
  wrong_fifth("overlap", 10);
}

// A repeater that the envelope only just covers: the crowd is barely wide enough for five that stand apart,
// few of it are strong, and the antenna is so near that many of its devices lie on their layout.
void Faults::faint_repeater() {
  Venue& hall = scenario_.venues.front();
  const bool is_group = genome_.chance("repeater is over a small group", 0.3);
  hall.devices.low = hall.devices.high =
      is_group ? genome_.integer("group", 7, 12) : std::round(genome_.scale("compact crowd", 13, 45));
  hall.copies = 1;
  hall.radius_m =
      is_group ? genome_.uniform("group radius", 110, 200) : genome_.uniform("crowd radius", 65, 130);
  scenario_.link.range_m = std::max(scenario_.link.range_m, 2 * hall.radius_m);
  if (genome_.chance("exposers lose datagrams", 0.4))
    scenario_.link.loss = genome_.uniform("their loss", 0.2, 0.6);

  Event repeater = event(EventKind::kRepeater, "faint repeater", {0, 1, 0, 0});
  repeater.offset_m = genome_.scale("antenna offset", 10, 400);
  repeater.db = genome_.uniform("faint gain", -3, 8);
  if (!is_group && genome_.chance("repeater is over a part", 0.5))
    repeater.share = genome_.uniform("repeater share", 0.3, 0.9);
  add(repeater);

  // The levels are drawn evenly, so this many under the repeater reach the envelope's 25 dB-Hz on average.
  const double strong = genome_.uniform("strong devices", 7, 14);
  const double strong_share = std::min(strong / (hall.devices.high * repeater.share), 1.0);
  const double span_db = genome_.uniform("span of levels", 4, 22);
  const double top_dbhz = 25.5 - repeater.db + strong_share * span_db;
  hall.cn0_dbhz = {top_dbhz - span_db, top_dbhz};

  // Riders look for the antenna's signal at their own velocity, so that it reads as faint.
  if (genome_.chance("repeater has riders", 0.5)) {
    Event carry = event(EventKind::kCarry, "riders", {0, 0, 1, 0});
    carry.at_s = std::max(0.0, carry.at_s + genome_.uniform("ride start", -10, 3));
    carry.for_s = scenario_.duration_s;
    carry.speed_m_s = genome_.scale("ride speed", 3, 40);
    if (genome_.chance("ride is smooth", 0.4)) carry.accel_m_s2 = genome_.scale("ride acceleration", 0.5, 4);
    add(carry);
  }
  if (genome_.chance("repeater has a window", 0.3)) {
    Event window = event(EventKind::kStrongSatellite, "window", {0, 0, 1, 0});
    window.at_s = 0;
    window.for_s = scenario_.duration_s;
    window.satellites = genome_.integer("window satellites", 1, 3);
    window.cn0_dbhz = genome_.uniform("window level", 25, 35);
    add(window);
  }
}

}  // namespace canopy::hunt
