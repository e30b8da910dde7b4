#include "world/witnesses.h"

#include <algorithm>

#include "hal/network.h"
#include "world/envelope.h"

namespace canopy::world {
namespace {

// The envelope's limits, as docs/integrity.md states them.
constexpr double kWitnessDbhz = 10;
constexpr double kWeakestWitnessDbhz = 5;
constexpr double kWitnessKbitS = 30;
constexpr double kWitnessLoss = 0.6;
constexpr double kWitnessDelayMs = 700;
constexpr int kExposingDevices = 5;
constexpr double kExposingDbhz = 25;
constexpr double kExposingApartM = 70;
// A witness whose link falls early remains one within these limits.
constexpr double kLastingWitnessDbhz = 25;
constexpr double kLastingWitnessKbitS = 8;

constexpr double kInstantS = 1e-6;

// On a shared channel, the queue is taken to hold one datagram of the largest size.
constexpr double kBits = 8.0 * (hal::kMaxDatagramBytes + hal::kIpUdpHeaderBytes);
double queue_ms(const LinkSettings& link, std::size_t neighbours) {
  return link.air_mbit_s ? static_cast<double>(neighbours + 1) * (0.2 + kBits / (1000 * *link.air_mbit_s))
                         : 0;
}

bool link_carries_evidence(const World& world, const Device& device, const Device& other,
                           std::size_t neighbours, double time_s, double least_kbit_s = kWitnessKbitS) {
  const LinkSettings link = world.link_settings(device.id(), other.id(), time_s);
  const double wait_ms = queue_ms(link, neighbours);
  const double kbit_s = std::min(world.link_settings(device.id(), device.id(), time_s).kbit_s,
                                 world.link_settings(other.id(), other.id(), time_s).kbit_s);
  return kbit_s >= least_kbit_s && wait_ms * least_kbit_s <= kBits && link.loss <= kWitnessLoss &&
         link.delay_ms.high + wait_ms <= kWitnessDelayMs;
}

// From 0 to 1, by the last 4 s, or by the time since the device's process started.
double recent_weight(const World& world, const Device& device, const Device& other, std::size_t neighbours,
                     double time_s) {
  const double from_s = std::max(time_s - kWitnessForS, device.started_s(time_s));
  double least_dbhz = kWitnessDbhz;
  for (const double at_s : instants(world, from_s, time_s)) {
    if (!in_reach(world, device, other, at_s) ||
        !link_carries_evidence(world, device, other, neighbours, at_s))
      return 0;
    least_dbhz = std::min(least_dbhz, other.median_cn0_dbhz(at_s));
    if (least_dbhz < kWeakestWitnessDbhz) return 0;
  }
  return std::pow(10, (least_dbhz - kWitnessDbhz) / 10);
}

// Whether the other device was a witness when its link fell below 30 kbit/s in the first 4 s of this device's
// process, and has been strong and in reach on a link of 8 kbit/s ever since.
bool outlasts_its_link(const World& world, const Device& device, const Device& other, std::size_t neighbours,
                       double time_s) {
  const double started_s = device.started_s(time_s);
  const auto is_early_fall = [&](double edge_s) {
    return edge_s > started_s && edge_s < started_s + kWitnessForS && edge_s <= time_s &&
           !link_carries_evidence(world, device, other, neighbours, edge_s) &&
           recent_weight(world, device, other, neighbours, std::max(started_s, edge_s - kInstantS)) > 0 &&
           std::ranges::all_of(instants(world, edge_s, time_s), [&](double at_s) {
             return in_reach(world, device, other, at_s) &&
                    link_carries_evidence(world, device, other, neighbours, at_s, kLastingWitnessKbitS) &&
                    other.median_cn0_dbhz(at_s) >= kLastingWitnessDbhz;
           });
  };
  return std::ranges::any_of(world.scenario().events, [&](const Event& event) {
    return event.kind == EventKind::kLink && (is_early_fall(event.at_s) || is_early_fall(event.end_s()));
  });
}

// From 0 to 1, whether or not the other device is sound.
double weight_as_witness(const World& world, const Device& device, const Device& other,
                         std::size_t neighbours, double time_s) {
  const double weight = recent_weight(world, device, other, neighbours, time_s);
  return weight == 0 && outlasts_its_link(world, device, other, neighbours, time_s) ? 1 : weight;
}

bool any_stand_apart(std::span<const Vec3> places, int count) {
  if (count == 0) return true;
  for (; std::ssize(places) >= count; places = places.subspan(1)) {
    std::vector<Vec3> far;
    std::ranges::copy_if(places.subspan(1), std::back_inserter(far),
                         [&](const Vec3& place) { return (place - places[0]).norm() >= kExposingApartM; });
    if (any_stand_apart(far, count - 1)) return true;
  }
  return false;
}

}  // namespace

bool sound(const Device& device, double time_s) { return !device.latest_event(time_s, corrupts); }

bool in_reach(const World& world, const Device& device, const Device& other, double time_s) {
  const auto silences_it = [&](const Mishaps::Silence& silence) {
    return silence.from_s < time_s && time_s < silence.to_s &&
           std::ranges::binary_search(silence.devices, other.id());
  };
  if (std::ranges::any_of(world.mishaps().silences, silences_it)) return false;
  const ProcessConditions process = other.process_conditions(time_s);
  const LinkSettings link = world.link_settings(device.id(), other.id(), time_s);
  return !process.dead && !process.paused && link.loss < 1 && link.kbit_s > 0 &&
         world.reaches(other.id(), device.id(), time_s) && world.reaches(device.id(), other.id(), time_s);
}

double count_witnesses(const World& world, const Device& device, double time_s,
                       const std::function<bool(const Device&)>& only) {
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  double count = 0;
  for (const DeviceId id : neighbours) {
    const Device& other = world.device(id);
    if (sound(other, time_s) && (!only || only(other)))
      count += weight_as_witness(world, device, other, neighbours.size(), time_s);
  }
  return count;
}

double count_prompt_witnesses(const World& world, const Device& device, double time_s) {
  return count_witnesses(world, device, time_s, [&](const Device& other) {
    const LinkSettings link = world.link_settings(device.id(), other.id(), time_s);
    return !link.air_mbit_s ||
           link.delay_ms.high + queue_ms(link, world.neighbours(other.id(), time_s).size()) <=
               kWitnessDelayMs;
  });
}

bool is_audible(const World& world, const Device& device, const Device& other, std::size_t neighbours,
                double for_s, double time_s) {
  const double from_s = std::max(time_s - for_s, device.started_s(time_s));
  return std::ranges::all_of(instants(world, from_s, time_s), [&](double at_s) {
    const std::optional<int> forge = other.latest_event(EventKind::kForge, at_s);
    return (!forge || world.scenario().events[*forge].beacons == Beacons::kHonest) &&
           other.member().present(at_s) && in_reach(world, device, other, at_s) &&
           link_carries_evidence(world, device, other, neighbours, at_s);
  });
}

bool repeater_exposed(const World& world, const Device& device, Repeater repeater, double time_s) {
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  std::vector<Vec3> places;
  for (const DeviceId id : neighbours) {
    const Device& other = world.device(id);
    if (other.latest_event(time_s, moves_signal) != repeater.event ||
        other.site_of(repeater.event) != repeater.site || other.latest_event(EventKind::kBadRanging, time_s))
      continue;
    if (other.median_cn0_dbhz(time_s) >= kExposingDbhz &&
        weight_as_witness(world, device, other, neighbours.size(), time_s) == 1) {
      places.push_back(other.ecef(time_s));
    }
  }
  return any_stand_apart(places, kExposingDevices);
}

WitnessRecord::WitnessRecord(const World& world, const Device& device) : world_(world), device_(device) {
  const Member& member = device.member();
  const auto is_drawn_by = [&](const auto& counts) {
    return std::ranges::any_of(member.events,
                               [&](int index) { return counts(world.scenario().events[index]); });
  };
  // Only such a device can lose the cover of past witnesses. For any other, the first time settles it.
  const bool may_lose_them = is_drawn_by(moves_assistance) &&
                             is_drawn_by([](const Event& event) { return event.kind == EventKind::kCarry; });
  for (const int index : member.events) {
    const Event& event = world.scenario().events[index];
    if (!moves_signal(event)) continue;
    const double until_s = std::min({event.end_s(), member.leave_s, world.scenario().duration_s});
    std::vector<double> times_s = instants(world, std::max(event.at_s, member.enter_s), until_s);
    std::ranges::sort(times_s);
    for (const double time_s : times_s) {
      const double started_s = device.started_s(time_s);
      const std::pair life(index, started_s);
      if (time_s < started_s + kWitnessForS || (times_s_.contains(life) && !may_lose_them)) continue;
      if (count_witnesses(world, device, time_s) >= kWitnessesNeeded) times_s_[life].push_back(time_s);
    }
  }
}

bool WitnessRecord::had_witnesses(int event, double time_s) const {
  const auto life = times_s_.find({event, device_.started_s(time_s)});
  if (life == times_s_.end() || life->second.front() > time_s) return false;
  const std::vector<Event>& events = world_.scenario().events;
  if (events[event].kind != EventKind::kRepeater) return true;
  // A repeater's signal does not follow a ride, so only the assistance could show where the device has gone.
  const double last_s = *std::prev(std::ranges::upper_bound(life->second, time_s));
  const auto is_since = [&](double edge_s) { return edge_s > last_s && edge_s <= time_s; };
  bool was_carried = false;
  bool assistance_moved = false;
  for (const int index : device_.member().events) {
    const Event& other = events[index];
    if (other.kind == EventKind::kCarry && carried(other, time_s).position != carried(other, last_s).position)
      was_carried = true;
    if (moves_assistance(other) && (is_since(other.at_s) || is_since(other.end_s()))) assistance_moved = true;
  }
  return !(was_carried && assistance_moved);
}

}  // namespace canopy::world
