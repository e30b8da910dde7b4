#include "world/device.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "world/transfer.h"
#include "world/world.h"

namespace canopy::world {
namespace {

// Runners work a little past the end, to finish the last epoch.
constexpr double kOverrunS = 5;
constexpr double kBeidouWeakerDb = 1.5;
constexpr double kSignalDelaySigmaM = 1;

double last_s(const World& world, const Member& member) {
  return std::min(member.leave_s, world.scenario().duration_s) + kOverrunS;
}

// The count stands still for the length of a gap, once in each second.
void add_silent_gaps(const Event& event, Key key, Interval present_s, std::vector<ClockJump>& jumps) {
  const double gap_s = event.gap_ms / 1000;
  const double from_s = std::max(event.at_s, present_s.low);
  const double until_s = std::min(event.end_s(), present_s.high);
  for (auto second = static_cast<std::int64_t>(from_s); static_cast<double>(second) < until_s; ++second) {
    const double at_s = static_cast<double>(second) + key.with(second).uniform({0, 1 - gap_s});
    if (at_s >= from_s && at_s < until_s) jumps.push_back({at_s, -gap_s, 0});
  }
}

std::vector<ClockJump> clock_jumps(const World& world, const Member& member) {
  std::vector<ClockJump> jumps;
  for (const int index : member.events) {
    const Event& event = world.scenario().events[index];
    if (event.kind == EventKind::kClockJump)
      jumps.push_back({event.at_s, event.jump_us * 1e-6, event.jump_ppm * 1e-6});
    if (event.kind == EventKind::kSampleGap && event.silent) {
      add_silent_gaps(event, world.key("silent gap").with(member.id).with(index),
                      {member.enter_s, last_s(world, member)}, jumps);
    }
  }
  return jumps;
}

void apply_signal_event(const World& world, int index, int site, SignalConditions& conditions) {
  const Event& event = world.scenario().events[index];
  if (event.kind == EventKind::kFade) conditions.fade_db += event.db;
  if (event.kind == EventKind::kLiar) conditions.gain_db = kRepeaterGainDb;
  if (event.kind == EventKind::kRepeater) conditions.gain_db = event.db;
  if (event.kind == EventKind::kSampleGap && !event.silent) conditions.sample_gaps = true;
  if (event.kind == EventKind::kJammer) conditions.jammers.push_back({index, event.jn_db, event.offset_hz});
  const bool strong = event.kind == EventKind::kStrongSatellite;
  if (!strong && event.kind != EventKind::kReflection) return;
  for (const gnss::SatelliteId satellite : world.event_satellites(index, site).ids()) {
    (strong ? conditions.strong : conditions.reflected).insert(satellite);
    if (strong) {
      conditions.cn0_dbhz[satellite.index()] = event.cn0_dbhz;
    } else {
      conditions.reflection_m[satellite.index()] += event.excess_m;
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
      hardware_key_(Key(world.scenario().hardware_seed()).with("device").with(member.id)),
      trajectory_(walk_of(world.scenario(), world.population().sites, member, last_s(world, member))),
      oscillator_(hardware_key_.with("oscillator"), world.scenario().clock, member.enter_s,
                  last_s(world, member), clock_jumps(world, member),
                  world.scenario().owners ? std::optional(key_.with("oscillator")) : std::nullopt) {
  if (member.moves.empty()) return;
  gnss::SatelliteSet seen;
  for (const gnss::SatelliteId satellite : sky().satellites()) seen.insert(satellite);
  for (const Move& move : member.moves) {
    for (const gnss::SatelliteId satellite : world.sky(move.site).satellites()) {
      if (sky().has_path(satellite)) seen.insert(satellite);
    }
  }
  for (const gnss::SatelliteId satellite : seen.ids()) satellites_.push_back(satellite);
}

const Sky& Device::sky() const { return world_.sky(member_.site); }

const Site& Device::site_at(double time_s) const {
  return world_.population().sites[member_.site_at(time_s)];
}

const Venue& Device::venue_at(double time_s) const { return world_.scenario().venues[site_at(time_s).venue]; }

int Device::site_of(int event) const { return member_.site_at(world_.scenario().events[event].at_s); }

bool Device::sees(gnss::SatelliteId satellite, double time_s) const {
  return world_.sky(member_.site_at(time_s)).visible(satellite, time_s) && sky().has_path(satellite);
}

std::vector<gnss::SatelliteId> Device::blocked(double time_s) const {
  std::vector<gnss::SatelliteId> ids = world_.sky(member_.site_at(time_s)).blocked(time_s);
  std::erase_if(ids, [&](gnss::SatelliteId id) { return !sky().has_path(id); });
  return ids;
}

Motion Device::motion(double time_s) const {
  Motion motion = trajectory_.at(time_s);
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind != EventKind::kCarry) continue;
    const Motion ride = carried(event, time_s);
    motion.position += ride.position;
    motion.velocity += ride.velocity;
  }
  return motion;
}

bool Device::is_jolted(Interval time_s, double over_m_s2) const {
  return std::ranges::any_of(member_.events, [&](int index) {
    const Event& event = world_.scenario().events[index];
    const auto is_within = [&](double edge_s) { return edge_s > time_s.low && edge_s <= time_s.high; };
    return event.kind == EventKind::kCarry && event.speed_m_s != 0 && !event.vertical &&
           event.accel_m_s2.value_or(INFINITY) > over_m_s2 &&
           (is_within(event.at_s) || is_within(event.end_s()));
  });
}

Antenna Device::antenna(double time_s) const {
  const Motion own = motion(time_s);
  const std::optional<int> index = latest_event(time_s, moves_signal);
  if (!index) return {own};
  const Event& event = world_.scenario().events[*index];
  const Vec3 offset = event.offset_m * world_.event_direction(*index);
  if (event.kind == EventKind::kLiar) return {{own.position + offset, own.velocity}};
  const Vec3 centre = site_.centre_of(world_.population().sites[site_of(*index)]);
  return {{centre + offset, Vec3::Zero()}, (own.position - centre).norm()};
}

double Device::drawn_cn0_dbhz(gnss::SatelliteId satellite, double time_s) const {
  return key_.with("cn0").with(satellite).uniform(venue_at(time_s).cn0_dbhz) -
         (satellite.system == gnss::System::kBeidou ? kBeidouWeakerDb : 0);
}

double Device::signal_delay_m(gnss::System system) const {
  return kSignalDelaySigmaM * hardware_key_.with("signal delay").with(gnss::index_of(system)).normal();
}

SignalConditions Device::signal_conditions(double time_s) const {
  SignalConditions conditions;
  conditions.until_s = std::numeric_limits<double>::infinity();
  conditions.from_s = -conditions.until_s;
  for (const gnss::SatelliteId satellite : satellites())
    conditions.cn0_dbhz[satellite.index()] = drawn_cn0_dbhz(satellite, time_s);
  const auto add_edge = [&](double edge_s) {
    if (edge_s <= time_s) conditions.from_s = std::max(conditions.from_s, edge_s);
    if (edge_s > time_s) conditions.until_s = std::min(conditions.until_s, edge_s);
  };
  for (const Move& move : member_.moves) add_edge(move.arrival_s);
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    add_edge(event.at_s);
    add_edge(event.end_s());
    if (event.active(time_s)) apply_signal_event(world_, index, site_of(index), conditions);
  }
  for (double& cn0_dbhz : conditions.cn0_dbhz) cn0_dbhz += conditions.gain_db - conditions.fade_db;
  return conditions;
}

double Device::median_cn0_dbhz(double time_s) const {
  const SignalConditions conditions = signal_conditions(time_s);
  std::vector<double> levels_dbhz;
  for (const gnss::SatelliteId satellite : satellites()) {
    if (sees(satellite, time_s)) levels_dbhz.push_back(conditions.cn0_dbhz[satellite.index()]);
  }
  if (levels_dbhz.empty()) return -std::numeric_limits<double>::infinity();
  std::ranges::sort(levels_dbhz);
  return std::midpoint(levels_dbhz[(levels_dbhz.size() - 1) / 2], levels_dbhz[levels_dbhz.size() / 2]);
}

// One gap a second, at a random place in it. A gap that would pass the second's end goes on at its start.
bool Device::sample_dropped(double time_s) const {
  double gap_s = 0;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind == EventKind::kSampleGap && !event.silent && event.active(time_s))
      gap_s += event.gap_ms / 1000;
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
    if (event.kind == EventKind::kSlowCpu) conditions.cpu_factor = event.factor;
  }
  return conditions;
}

double Device::started_s(double time_s) const {
  double started_s = member_.enter_s;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind == EventKind::kKill && event.end_s() <= time_s)
      started_s = std::max(started_s, event.end_s());
  }
  for (const Mishaps::Outage& outage : world_.mishaps().outages) {
    if (outage.restart_s <= time_s) started_s = std::max(started_s, outage.restart_s);
  }
  return started_s;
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

std::optional<int> Device::latest_event(double time_s, bool (*counts)(const Event&)) const {
  std::optional<int> latest;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.active(time_s) && counts(event)) latest = index;
  }
  return latest;
}

double Device::sum_of(EventKind kind, double Event::*key, double time_s) const {
  double sum = 0;
  for (const int index : member_.events) {
    const Event& event = world_.scenario().events[index];
    if (event.kind == kind && event.active(time_s)) sum += event.*key;
  }
  return sum;
}

bool Device::drawn_by(int event) const {
  return std::ranges::find(member_.events, event) != member_.events.end();
}

}  // namespace canopy::world
