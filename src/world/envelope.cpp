#include "world/envelope.h"

#include <algorithm>
#include <bit>

namespace canopy::world {
namespace {

constexpr double kMaxBadAssistM = 10000;
constexpr int kSoundNeighboursNeeded = 10;

bool settings_covered(const Venue& venue, const RangingSettings& ranging) {
  return venue.rician_k_db >= 0 && venue.echo_delay_m <= 30 && venue.shared_excess_m <= 4 &&
         ranging.sigma_m <= 2 && ranging.blocked_excess_m <= 8;
}

bool unsound(const Device& device, double time_s) {
  return device.latest_event(EventKind::kLiar, time_s) || device.latest_event(EventKind::kBadRanging, time_s);
}

// Among the signals that the device can pool: its own and its neighbours'.
int reflected_satellites(const World& world, DeviceId id, std::span<const DeviceId> neighbours,
                         double time_s) {
  std::vector<std::pair<int, int>> seen;  // event and site
  std::uint32_t satellites = 0;
  const auto add = [&](const Member& member) {
    for (const int index : member.events) {
      const Event& event = world.scenario().events[index];
      if (event.kind != EventKind::kReflection || !event.active(time_s)) continue;
      if (std::ranges::find(seen, std::pair(index, member.site)) != seen.end()) continue;
      seen.emplace_back(index, member.site);
      satellites |= world.event_satellites(index, member.site);
    }
  };
  add(world.member(id));
  for (const DeviceId other : neighbours) add(world.member(other));
  return std::popcount(satellites);
}

bool peers_covered(const World& world, const Device& device, std::span<const DeviceId> neighbours,
                   double time_s) {
  const auto wrong =
      std::ranges::count_if(neighbours, [&](DeviceId id) { return unsound(world.device(id), time_s); });
  if (5 * wrong > std::ssize(neighbours)) return false;
  if (!unsound(device, time_s)) return true;
  const auto sound_in_reach = std::ranges::count_if(neighbours, [&](DeviceId id) {
    const Device& other = world.device(id);
    const ProcessConditions process = other.process_conditions(time_s);
    const LinkSettings link = world.link_settings(device.id(), id, time_s);
    return !unsound(other, time_s) && !process.dead && !process.paused && link.loss < 1 && link.kbit_s > 0 &&
           world.reaches(id, device.id(), time_s) && world.reaches(device.id(), id, time_s);
  });
  return sound_in_reach >= kSoundNeighboursNeeded;
}

bool covered_at(const World& world, const Device& device, double time_s) {
  const std::vector<Event>& events = world.scenario().events;
  const std::optional<int> bad_assist = device.latest_event(EventKind::kBadAssist, time_s);
  if (bad_assist && events[*bad_assist].position_m > kMaxBadAssistM) return false;
  const bool neighbours_matter = std::ranges::any_of(events, [&](const Event& event) {
    return event.active(time_s) && (event.kind == EventKind::kReflection || event.kind == EventKind::kLiar ||
                                    event.kind == EventKind::kBadRanging);
  });
  if (!neighbours_matter) return true;
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  return reflected_satellites(world, device.id(), neighbours, time_s) <= 1 &&
         peers_covered(world, device, neighbours, time_s);
}

}  // namespace

// Looks at both ends of the window and at every start of an event inside it.
bool covered(const World& world, DeviceId id, std::int64_t second) {
  const Device& device = world.device(id);
  if (!settings_covered(device.venue(), world.scenario().ranging)) return false;
  const auto from_s = static_cast<double>(second);
  const double last_s = from_s + 1 - 1e-6;
  if (!covered_at(world, device, from_s) || !covered_at(world, device, last_s)) return false;
  return std::ranges::all_of(world.scenario().events, [&](const Event& event) {
    return event.at_s <= from_s || event.at_s >= last_s || covered_at(world, device, event.at_s);
  });
}

}  // namespace canopy::world
