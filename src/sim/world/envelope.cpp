#include "world/envelope.h"

#include <algorithm>
#include <set>

#include "world/jump.h"
#include "world/witnesses.h"

namespace canopy::world {
namespace {

constexpr EnvelopeLimits kOneSystem{0, 30, 4, 2, 8, 1};
constexpr EnvelopeLimits kSeveralSystems{-20, 50, 10, 2, 15, 2};

struct Rules {
  EnvelopeLimits limits;
  bool first_version = false;  // it knew no witnesses, no repeaters and no limit of speed
};

bool settings_covered(const Venue& venue, const RangingSettings& ranging, const EnvelopeLimits& limits) {
  const bool ranges_well =
      ranging.errors == RangingErrorKind::kWifi ||
      (ranging.sigma_m <= limits.ranging_sigma_m && ranging.blocked_excess_m <= limits.blocked_excess_m);
  return venue.rician_k_db >= limits.least_rician_k_db && venue.echo_delay_m <= limits.echo_delay_m &&
         venue.shared_excess_m <= limits.shared_excess_m && ranges_well;
}

// Version 0.1 counted them over the device's own signal and all its neighbours'.
int reflected_satellites(const World& world, DeviceId id, std::span<const DeviceId> neighbours,
                         double time_s) {
  std::vector<std::pair<int, int>> seen;  // event and site
  gnss::SatelliteSet satellites;
  const auto add = [&](const Member& member) {
    for (const int index : member.events) {
      const Event& event = world.scenario().events[index];
      if (event.kind != EventKind::kReflection || !event.active(time_s)) continue;
      const int site = member.site_at(event.at_s);
      if (std::ranges::find(seen, std::pair(index, site)) != seen.end()) continue;
      seen.emplace_back(index, site);
      for (const gnss::SatelliteId each : world.event_satellites(index, site).ids()) satellites.insert(each);
    }
  };
  add(world.member(id));
  for (const DeviceId other : neighbours) add(world.member(other));
  return static_cast<int>(satellites.size());
}

// The satellites that are a reflection for any device that is present at the site.
int reflected_at_site(const World& world, int site, double time_s) {
  const std::vector<Event>& events = world.scenario().events;
  gnss::SatelliteSet satellites;
  for (int index = 0; index < std::ssize(events); ++index) {
    if (events[index].kind != EventKind::kReflection || !events[index].active(time_s)) continue;
    std::set<int> drawn_in;  // a device that has walked over keeps the satellites of its old site
    for (const DeviceId id : world.population().drawn[index]) {
      const Member& member = world.member(id);
      if (member.site_at(time_s) == site && member.present(time_s))
        drawn_in.insert(member.site_at(events[index].at_s));
    }
    for (const int source : drawn_in) {
      for (const gnss::SatelliteId each : world.event_satellites(index, source).ids())
        satellites.insert(each);
    }
  }
  return static_cast<int>(satellites.size());
}

// The repeaters in force whose own devices give them away to this one.
std::set<Repeater> exposed_repeaters(const World& world, const Device& device,
                                     std::span<const DeviceId> neighbours, double time_s) {
  std::set<Repeater> repeaters;
  for (const DeviceId id : neighbours) {
    const std::optional<int> event = world.device(id).latest_event(EventKind::kRepeater, time_s);
    if (event) repeaters.insert({*event, world.device(id).site_of(*event)});
  }
  std::erase_if(repeaters,
                [&](Repeater repeater) { return !repeater_exposed(world, device, repeater, time_s); });
  return repeaters;
}

bool peers_covered(const World& world, const Device& device, std::span<const DeviceId> neighbours,
                   const Rules& rules, double time_s) {
  const std::set<Repeater> exposed = exposed_repeaters(world, device, neighbours, time_s);
  const auto hidden_move = [&](const Device& drawn) {
    const std::optional<int> event = drawn.latest_event(time_s, moves_signal);
    return event && !exposed.contains({*event, drawn.site_of(*event)}) ? event : std::nullopt;
  };
  const auto wrong = [&](const Device& drawn) {
    return hidden_move(drawn) || drawn.latest_event(EventKind::kBadRanging, time_s);
  };
  // A forger's own inputs are true.
  const auto misleads = [&](DeviceId id) {
    return wrong(world.device(id)) || world.device(id).latest_event(time_s, forges_messages);
  };
  if (std::ranges::count_if(neighbours, misleads) > most_wrong(std::ssize(neighbours))) return false;
  if (!wrong(device)) return true;
  const auto sound_in_reach = std::ranges::count_if(neighbours, [&](DeviceId id) {
    return sound(world.device(id), time_s) && in_reach(world, device, world.device(id), time_s);
  });
  if (sound_in_reach < kWitnessesNeeded) return false;
  const std::optional<int> event = hidden_move(device);
  return !event || rules.first_version || can_know_of_jump(world, device, *event, time_s) ||
         world.witness_record(device.id()).had_witnesses(*event, time_s) ||
         count_witnesses(world, device, time_s) >= kWitnessesNeeded;
}

// A ride counts at its full speed for as long as it moves the device at all.
double carry_speed_m_s(const World& world, const Device& device, double time_s) {
  Vec3 sum_m_s = Vec3::Zero();
  for (const int index : device.member().events) {
    const Event& event = world.scenario().events[index];
    if (event.kind == EventKind::kCarry &&
        (event.active(time_s) || !carried(event, time_s).velocity.isZero(0)))
      sum_m_s += event.speed_m_s * heading_of(event);
  }
  // A heading's rounding must not take a ride at the limit out of the envelope.
  constexpr double kRoundingMS = 1e-9;
  return sum_m_s.norm() - kRoundingMS;
}

// Beyond its usual error: by wrong assistance, and by the device's way if it does not follow that.
double assistance_off_m(const World& world, const Device& device, double time_s) {
  const std::optional<int> bad = device.latest_event(time_s, moves_assistance);
  const double wrong_m = bad ? world.scenario().events[*bad].position_m : 0;
  if (world.scenario().assist.follows) return wrong_m;
  return wrong_m + (device.motion(time_s).position - device.motion(device.member().enter_s).position).norm();
}

// An all-clear allows for a storm's usual rise, and one that was signed before a faster storm outlives its
// start.
bool outruns_all_clear(const World& world, double time_s) {
  const BulletinSettings& bulletin = world.scenario().bulletin;
  return bulletin.has_all_clear() && time_s - kAllClearLifeS < bulletin.until_s &&
         Ionosphere(world.scenario()).moves_faster_than(kLeastStormRiseS, {time_s - kAllClearLifeS, time_s});
}

bool covered_at(const World& world, const Device& device, const Rules& rules, double time_s) {
  const std::vector<Event>& events = world.scenario().events;
  if (assistance_off_m(world, device, time_s) > kMaxBadAssistM) return false;
  if (outruns_all_clear(world, time_s)) return false;
  const auto in_force = [&](EventKind kind) {
    return std::ranges::any_of(
        events, [&](const Event& event) { return event.kind == kind && event.active(time_s); });
  };
  if (rules.first_version ? in_force(EventKind::kRepeater)
                          : carry_speed_m_s(world, device, time_s) > kMaxCarryMS)
    return false;
  constexpr std::array kOfNeighbours{EventKind::kReflection, EventKind::kLiar, EventKind::kRepeater,
                                     EventKind::kBadRanging, EventKind::kForge};
  if (std::ranges::none_of(kOfNeighbours, in_force)) return true;
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  const int reflected = rules.first_version
                            ? reflected_satellites(world, device.id(), neighbours, time_s)
                            : reflected_at_site(world, device.member().site_at(time_s), time_s);
  return reflected <= rules.limits.reflections && peers_covered(world, device, neighbours, rules, time_s);
}

// Both ends of the window, and every edge of an event inside it.
std::vector<double> instants_of(const World& world, std::int64_t second) {
  constexpr double kInstantS = 1e-6;
  return instants(world, static_cast<double>(second), static_cast<double>(second) + 1 - kInstantS);
}

// The sites whose conditions a neighbour can ever have.
std::set<int> sites_of_neighbours(const World& world, const Device& device) {
  std::set<int> sites(device.site().nearby.begin(), device.site().nearby.end());
  if (std::ranges::count(world.scenario().events, EventKind::kTransfer, &Event::kind) == 0) return sites;
  for (const int site : device.site().nearby) {
    for (const Member& member : world.population().members_at(site)) {
      for (const Move& move : member.moves) sites.insert(move.site);
    }
  }
  return sites;
}

// A fix may rest on ranges from the seconds before its window, so the anchors must have kept their limit then
// too.
bool anchors_covered(const World& world, const Device& device, std::int64_t second) {
  constexpr double kRangeLifeS = 4;
  if (world.anchors().all().empty()) return true;
  const auto fix_s = static_cast<double>(second + 1);
  const double from_s = std::max(fix_s - kRangeLifeS, device.member().enter_s);
  return std::ranges::all_of(instants(world, from_s, fix_s),
                             [&](double time_s) { return anchors_within_limits(world, device, time_s); });
}

bool covered_by(const Rules& rules, const World& world, DeviceId id, std::int64_t second) {
  const Device& device = world.device(id);
  if (!anchors_covered(world, device, second)) return false;
  return std::ranges::all_of(instants_of(world, second), [&](double time_s) {
    return settings_covered(device.venue_at(time_s), world.scenario().ranging, rules.limits) &&
           covered_at(world, device, rules, time_s);
  });
}

}  // namespace

std::vector<double> instants(const World& world, double from_s, double to_s) {
  std::vector<double> times_s{to_s, from_s};
  for (int back = 1; to_s - back > from_s; ++back) times_s.push_back(to_s - back);
  for (const Event& event : world.scenario().events) {
    for (const double edge_s : {event.at_s, event.end_s()}) {
      if (edge_s > from_s && edge_s < to_s) times_s.push_back(edge_s);
    }
  }
  return times_s;
}

bool venue_within_limits(const World& world, int site, double time_s) {
  const Scenario& scenario = world.scenario();
  const EnvelopeLimits limits = envelope_limits(scenario.systems);
  return settings_covered(scenario.venues[world.population().sites[site].venue], scenario.ranging, limits) &&
         reflected_at_site(world, site, time_s) <= limits.reflections;
}

std::vector<DeviceId> uncovering_peers(const World& world, DeviceId id, std::int64_t second) {
  const Device& device = world.device(id);
  const std::set<int> sites = sites_of_neighbours(world, device);
  std::set<DeviceId> peers;
  for (const double time_s : instants_of(world, second)) {
    std::set<int> outside;
    std::ranges::copy_if(sites, std::inserter(outside, outside.end()), [&](int site) {
      return site != device.member().site_at(time_s) && !venue_within_limits(world, site, time_s);
    });
    if (outside.empty()) continue;
    const std::vector<DeviceId> neighbours = world.neighbours(id, time_s);
    const auto is_outside = [&](DeviceId other) {
      return outside.contains(world.member(other).site_at(time_s));
    };
    const auto counts = [&](DeviceId other) {
      return is_outside(other) || !sound(world.device(other), time_s);
    };
    if (std::ranges::count_if(neighbours, counts) > most_wrong(std::ssize(neighbours)))
      std::ranges::copy_if(neighbours, std::inserter(peers, peers.end()), is_outside);
  }
  return {peers.begin(), peers.end()};
}

EnvelopeLimits envelope_limits(gnss::SystemSet systems) {
  return systems.size() > 1 ? kSeveralSystems : kOneSystem;
}

bool covered(const World& world, DeviceId id, std::int64_t second) {
  return covered_by({envelope_limits(world.scenario().systems)}, world, id, second);
}

bool covered_by_first_version(const World& world, DeviceId id, std::int64_t second) {
  return covered_by({kOneSystem, true}, world, id, second);
}

bool covered_by_twin_rule(const World& world, DeviceId id, std::int64_t second) {
  return covered_by_first_version(world, id, second) || covered(world, id, second);
}

}  // namespace canopy::world
