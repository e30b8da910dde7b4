#include "world/witnesses.h"

#include <algorithm>

#include "hal/network.h"
#include "world/world.h"

namespace canopy::world {
namespace {

// The envelope's limits, as docs/integrity.md states them.
constexpr double kWitnessForS = 4;
constexpr double kWitnessDbhz = 10;
constexpr double kWeakestWitnessDbhz = 5;
constexpr double kWitnessKbitS = 30;
constexpr double kWitnessLoss = 0.6;
constexpr double kWitnessDelayMs = 700;
constexpr int kExposingDevices = 5;
constexpr double kExposingDbhz = 25;
constexpr double kExposingApartM = 70;
constexpr double kSeenJumpM = 400;
constexpr double kBeforeJumpS = 10;
constexpr double kBeforeJumpDbhz = 15;

constexpr double kInstantS = 1e-6;

// Conditions change only at the edges of events, and people move slowly, so these instants stand for the
// span.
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

// On a shared channel, the queue is taken to hold one datagram of the largest size.
bool link_carries_evidence(const World& world, const Device& device, const Device& other,
                           std::size_t neighbours, double time_s) {
  constexpr double kBits = 8.0 * (hal::kMaxDatagramBytes + hal::kIpUdpHeaderBytes);
  const LinkSettings link = world.link_settings(device.id(), other.id(), time_s);
  const double queue_ms =
      link.air_mbit_s ? static_cast<double>(neighbours + 1) * (0.2 + kBits / (1000 * *link.air_mbit_s)) : 0;
  const double kbit_s = std::min(world.link_settings(device.id(), device.id(), time_s).kbit_s,
                                 world.link_settings(other.id(), other.id(), time_s).kbit_s);
  return kbit_s >= kWitnessKbitS && queue_ms * kWitnessKbitS <= kBits && link.loss <= kWitnessLoss &&
         link.delay_ms.high + queue_ms <= kWitnessDelayMs;
}

// From 0 to 1, whether or not the other device is sound.
double weight_as_witness(const World& world, const Device& device, const Device& other,
                         std::size_t neighbours, double time_s) {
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

bool sound(const Device& device, double time_s) {
  return !device.latest_event(time_s, moves_signal) && !device.latest_event(EventKind::kBadRanging, time_s) &&
         !device.latest_event(EventKind::kForge, time_s);
}

bool in_reach(const World& world, const Device& device, const Device& other, double time_s) {
  const ProcessConditions process = other.process_conditions(time_s);
  const LinkSettings link = world.link_settings(device.id(), other.id(), time_s);
  return !process.dead && !process.paused && link.loss < 1 && link.kbit_s > 0 &&
         world.reaches(other.id(), device.id(), time_s) && world.reaches(device.id(), other.id(), time_s);
}

double count_witnesses(const World& world, const Device& device, double time_s) {
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  double count = 0;
  for (const DeviceId id : neighbours) {
    const Device& other = world.device(id);
    if (sound(other, time_s)) count += weight_as_witness(world, device, other, neighbours.size(), time_s);
  }
  return count;
}

bool repeater_exposed(const World& world, const Device& device, Repeater repeater, double time_s) {
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  std::vector<Vec3> places;
  for (const DeviceId id : neighbours) {
    const Device& other = world.device(id);
    if (other.latest_event(time_s, moves_signal) != repeater.event || other.member().site != repeater.site ||
        other.latest_event(EventKind::kBadRanging, time_s))
      continue;
    if (other.median_cn0_dbhz(time_s) >= kExposingDbhz &&
        weight_as_witness(world, device, other, neighbours.size(), time_s) == 1) {
      places.push_back(other.ecef(time_s));
    }
  }
  return any_stand_apart(places, kExposingDevices);
}

bool saw_signal_jump(const World& world, const Device& device, int event, double time_s) {
  const double at_s = world.scenario().events[event].at_s;
  const double before_s = at_s - kInstantS;
  if (device.started_s(time_s) > at_s - kBeforeJumpS || !device.runs_throughout(at_s - kBeforeJumpS, at_s))
    return false;
  constexpr double kRoundingM = 1e-3;
  if ((device.antenna(at_s).position - device.antenna(before_s).position).norm() < kSeenJumpM - kRoundingM)
    return false;
  return std::ranges::all_of(instants(world, at_s - kBeforeJumpS, before_s), [&](double earlier_s) {
    return device.median_cn0_dbhz(earlier_s) >= kBeforeJumpDbhz;
  });
}

WitnessRecord::WitnessRecord(const World& world, const Device& device) : device_(device) {
  const Member& member = device.member();
  for (const int index : member.events) {
    const Event& event = world.scenario().events[index];
    if (!moves_signal(event)) continue;
    const double until_s = std::min({event.end_s(), member.leave_s, world.scenario().duration_s});
    for (double time_s = std::max(event.at_s, member.enter_s); time_s < until_s;
         time_s = std::floor(time_s) + 1) {
      const std::pair life(index, device.started_s(time_s));
      if (!first_s_.contains(life) && count_witnesses(world, device, time_s) >= kWitnessesNeeded)
        first_s_[life] = time_s;
    }
  }
}

bool WitnessRecord::had_witnesses(int event, double time_s) const {
  const auto first = first_s_.find({event, device_.started_s(time_s)});
  return first != first_s_.end() && first->second <= time_s;
}

}  // namespace canopy::world
