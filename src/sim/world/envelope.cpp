#include "world/envelope.h"

#include <algorithm>
#include <set>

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
  return venue.rician_k_db >= limits.least_rician_k_db && venue.echo_delay_m <= limits.echo_delay_m &&
         venue.shared_excess_m <= limits.shared_excess_m && ranging.sigma_m <= limits.ranging_sigma_m &&
         ranging.blocked_excess_m <= limits.blocked_excess_m;
}

// The repeaters in force whose own devices give them away to this one.
std::set<Repeater> exposed_repeaters(const World& world, const Device& device,
                                     std::span<const DeviceId> neighbours, double time_s) {
  std::set<Repeater> repeaters;
  for (const DeviceId id : neighbours) {
    const std::optional<int> event = world.device(id).latest_event(EventKind::kRepeater, time_s);
    if (event) repeaters.insert({*event, world.member(id).site});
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
    return event && !exposed.contains({*event, drawn.member().site}) ? event : std::nullopt;
  };
  const auto wrong = [&](const Device& drawn) {
    return hidden_move(drawn) || drawn.latest_event(EventKind::kBadRanging, time_s);
  };
  // A forger's own inputs are true.
  const auto misleads = [&](DeviceId id) {
    return wrong(world.device(id)) || world.device(id).latest_event(EventKind::kForge, time_s);
  };
  if (5 * std::ranges::count_if(neighbours, misleads) > std::ssize(neighbours)) return false;
  if (!wrong(device)) return true;
  const auto sound_in_reach = std::ranges::count_if(neighbours, [&](DeviceId id) {
    return sound(world.device(id), time_s) && in_reach(world, device, world.device(id), time_s);
  });
  if (sound_in_reach < kWitnessesNeeded) return false;
  const std::optional<int> event = hidden_move(device);
  return !event || rules.first_version || saw_signal_jump(world, device, *event, time_s) ||
         world.witness_record(device.id()).had_witnesses(*event, time_s);
}

// A ride counts at its full speed for as long as it moves the device at all.
double carry_speed_m_s(const World& world, const Device& device, double time_s) {
  double sum_m_s = 0;
  for (const int index : device.member().events) {
    const Event& event = world.scenario().events[index];
    if (event.kind == EventKind::kCarry && (event.active(time_s) || carried(event, time_s).velocity.x() != 0))
      sum_m_s += event.speed_m_s;
  }
  return std::abs(sum_m_s);
}

bool covered_at(const World& world, const Device& device, const Rules& rules, double time_s) {
  const std::vector<Event>& events = world.scenario().events;
  const std::optional<int> bad_assist = device.latest_event(time_s, moves_assistance);
  if (bad_assist && events[*bad_assist].position_m > kMaxBadAssistM) return false;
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
  return reflected_satellites(world, device.id(), neighbours, time_s) <= rules.limits.reflections &&
         peers_covered(world, device, neighbours, rules, time_s);
}

// Looks at both ends of the window and at every start of an event inside it.
bool covered_by(const Rules& rules, const World& world, DeviceId id, std::int64_t second) {
  const Device& device = world.device(id);
  if (!settings_covered(device.venue(), world.scenario().ranging, rules.limits)) return false;
  const auto from_s = static_cast<double>(second);
  const double last_s = from_s + 1 - 1e-6;
  if (!covered_at(world, device, rules, from_s) || !covered_at(world, device, rules, last_s)) return false;
  return std::ranges::all_of(world.scenario().events, [&](const Event& event) {
    return event.at_s <= from_s || event.at_s >= last_s || covered_at(world, device, rules, event.at_s);
  });
}

}  // namespace

int reflected_satellites(const World& world, DeviceId id, std::span<const DeviceId> neighbours,
                         double time_s) {
  std::vector<std::pair<int, int>> seen;  // event and site
  gnss::SatelliteSet satellites;
  const auto add = [&](const Member& member) {
    for (const int index : member.events) {
      const Event& event = world.scenario().events[index];
      if (event.kind != EventKind::kReflection || !event.active(time_s)) continue;
      if (std::ranges::find(seen, std::pair(index, member.site)) != seen.end()) continue;
      seen.emplace_back(index, member.site);
      for (const gnss::SatelliteId each : world.event_satellites(index, member.site).ids())
        satellites.insert(each);
    }
  };
  add(world.member(id));
  for (const DeviceId other : neighbours) add(world.member(other));
  return static_cast<int>(satellites.size());
}

EnvelopeLimits envelope_limits(gnss::SystemSet systems) {
  return systems.size() > 1 ? kSeveralSystems : kOneSystem;
}

bool covered(const World& world, DeviceId id, std::int64_t second) {
  return covered_by({envelope_limits(world.scenario().systems)}, world, id, second);
}

bool covered_by_twin_rule(const World& world, DeviceId id, std::int64_t second) {
  return covered_by({kOneSystem, true}, world, id, second) || covered(world, id, second);
}

}  // namespace canopy::world
