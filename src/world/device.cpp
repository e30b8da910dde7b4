#include "world/device.h"

#include <algorithm>
#include <limits>

#include "world/world.h"

namespace canopy::world {
namespace {

// Runners work a little past the end, to finish the last epoch.
constexpr double kOverrunS = 5;

double last_s(const World& world, const Member& member) {
  return std::min(member.leave_s, world.scenario().duration_s) + kOverrunS;
}

std::vector<ClockJump> clock_jumps(const World& world, const Member& member) {
  std::vector<ClockJump> jumps;
  for (const int index : member.events) {
    const Event& event = world.scenario().events[index];
    if (event.kind == EventKind::kClockJump)
      jumps.push_back({event.at_s, event.jump_us * 1e-6, event.jump_ppm * 1e-6});
  }
  return jumps;
}

void apply_signal_event(const World& world, int index, int site, SignalConditions& conditions) {
  const Event& event = world.scenario().events[index];
  if (event.kind == EventKind::kFade) conditions.fade_db += event.db;
  if (event.kind == EventKind::kLiar) conditions.liar = true;
  if (event.kind == EventKind::kSampleGap) conditions.sample_gaps = true;
  if (event.kind == EventKind::kJammer) conditions.jammers.push_back({index, event.jn_db, event.offset_hz});
  const bool strong = event.kind == EventKind::kStrongSatellite;
  if (!strong && event.kind != EventKind::kReflection) return;
  const std::uint32_t satellites = world.event_satellites(index, site);
  (strong ? conditions.strong : conditions.reflected) |= satellites;
  for (int prn = 1; prn <= gnss::kMaxPrn; ++prn) {
    if ((satellites >> (prn - 1) & 1) == 0) continue;
    if (strong) {
      conditions.cn0_dbhz[prn] = event.cn0_dbhz;
    } else {
      conditions.reflection_m[prn] += event.excess_m;
    }
  }
}

}  // namespace

Device::Device(const World& world, const Member& member)
    : world_(world),
      member_(member),
      site_(world.population().sites[member.site]),
      venue_(world.scenario().venues[site_.venue]),
      key_(world.key("device").with(member.id)),
      trajectory_(key_.with("trajectory"), venue_, member.enter_s, last_s(world, member)),
      oscillator_(key_.with("oscillator"), world.scenario().clock, member.enter_s, last_s(world, member),
                  clock_jumps(world, member)) {}

const Sky& Device::sky() const { return world_.sky(member_.site); }

Motion Device::motion(double time_s) const {
  Motion motion = trajectory_.at(time_s);
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind != EventKind::kCarry) continue;
    motion.position.x() += event.speed_m_s * std::clamp(time_s - event.at_s, 0.0, event.for_s);
    if (event.active(time_s)) motion.velocity.x() += event.speed_m_s;
  }
  return motion;
}

Motion Device::antenna(double time_s) const {
  Motion antenna = motion(time_s);
  if (const std::optional<int> liar = latest_event(EventKind::kLiar, time_s)) {
    antenna.position += world_.scenario().events[*liar].offset_m * world_.event_direction(*liar);
  }
  return antenna;
}

double Device::drawn_cn0_dbhz(int prn) const { return key_.with("cn0").with(prn).uniform(venue_.cn0_dbhz); }

SignalConditions Device::signal_conditions(double time_s) const {
  SignalConditions conditions;
  conditions.until_s = std::numeric_limits<double>::infinity();
  conditions.from_s = -conditions.until_s;
  for (int prn = 1; prn <= gnss::kMaxPrn; ++prn) conditions.cn0_dbhz[prn] = drawn_cn0_dbhz(prn);
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    for (const double edge_s : {event.at_s, event.end_s()}) {
      if (edge_s <= time_s) conditions.from_s = std::max(conditions.from_s, edge_s);
      if (edge_s > time_s) conditions.until_s = std::min(conditions.until_s, edge_s);
    }
    if (event.active(time_s)) apply_signal_event(world_, index, member_.site, conditions);
  }
  for (double& cn0_dbhz : conditions.cn0_dbhz)
    cn0_dbhz += (conditions.liar ? kLiarGainDb : 0) - conditions.fade_db;
  return conditions;
}

// One gap a second, at a random place in it. A gap that would pass the second's end goes on at its start.
bool Device::sample_dropped(double time_s) const {
  double gap_s = 0;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind == EventKind::kSampleGap && event.active(time_s)) gap_s += event.gap_ms / 1000;
  }
  if (gap_s == 0) return false;
  const auto second = static_cast<std::int64_t>(std::floor(time_s));
  const double since_gap_s = time_s - key_.with("gap").with(second).uniform();
  return since_gap_s - std::floor(since_gap_s) < gap_s;
}

ProcessConditions Device::process_conditions(double time_s) const {
  ProcessConditions conditions;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (!event.active(time_s)) continue;
    if (event.kind == EventKind::kKill) conditions.dead = true;
    if (event.kind == EventKind::kPause) conditions.paused = true;
    if (event.kind == EventKind::kDisk && event.full) conditions.disk_full = true;
    if (event.kind == EventKind::kDisk && event.sync_ms > 0) conditions.sync_ms = event.sync_ms;
  }
  return conditions;
}

bool Device::runs_throughout(double from_s, double to_s) const {
  return std::ranges::none_of(member_.events, [&](int index) {
    const Event& event = world_.scenario().events[index];
    const bool stops = event.kind == EventKind::kKill || event.kind == EventKind::kPause;
    return stops && event.at_s < to_s && (event.end_s() > from_s || event.at_s >= from_s);
  });
}

std::optional<int> Device::latest_event(EventKind kind, double time_s) const {
  std::optional<int> latest;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind == kind && event.active(time_s)) latest = index;
  }
  return latest;
}

bool Device::drawn_by(int event) const {
  return std::ranges::find(member_.events, event) != member_.events.end();
}

}  // namespace canopy::world
