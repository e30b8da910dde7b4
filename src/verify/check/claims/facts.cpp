#include "check/claims/facts.h"

#include <fmt/format.h>

#include <algorithm>

#include "hal/ring.h"
#include "world/envelope.h"

namespace canopy::check {
namespace {

using hal::Premise;
using hal::Quantity;
using world::EventKind;

constexpr double kInstantS = 1e-6;
// The truth is asked for no further from the window than this, whatever a file says.
constexpr double kMostAwayS = 1e6;

bool is_moved(const world::Device& device, double time_s) {
  return device.latest_event(time_s, world::moves_signal).has_value();
}

Vec3 carried_m_s(const world::Device& device, double time_s) {
  return device.motion(time_s).velocity - device.walk(time_s).velocity;
}

using Satellites = decltype(gnss::SatelliteSet().ids());
using Group = std::pair<Satellites, int>;  // peers with the same reflected satellites, and how many they are

// The size of the smallest union of `kept` with the groups' satellites, if `spare` peers may be left out.
int fewest_reflected(const gnss::SatelliteSet& kept, std::span<const Group> groups, int spare) {
  if (groups.empty()) return static_cast<int>(kept.size());
  const auto& [satellites, peers] = groups.front();
  gnss::SatelliteSet with = kept;
  for (const gnss::SatelliteId satellite : satellites) with.insert(satellite);
  const int fewest = fewest_reflected(with, groups.subspan(1), spare);
  if (peers > spare || with.size() == kept.size()) return fewest;
  return std::min(fewest, fewest_reflected(kept, groups.subspan(1), spare - peers));
}

}  // namespace

Facts::Facts(const world::World& world, DeviceId device, Epoch epoch, const hal::Claims& claims)
    : world_(world),
      device_(world.device(device)),
      claims_(claims),
      from_s_(static_cast<double>(epoch - world.first_epoch())),
      instants_s_(world::instants(world, from_s_, from_s_ + 1 - kInstantS)),
      enu_from_ecef_(gnss::enu_from_ecef(gnss::to_geodetic(device_.ecef(from_s_ + 1)))) {}

const world::Device& Facts::device_named(DeviceId id) const {
  if (id == 0) return device_;
  if (!world_.has_device(id))
    throw InputError(
        fmt::format("a claim of device {} names device {}, which does not exist", device_.id(), id));
  return world_.device(id);
}

std::span<const DeviceId> Facts::peers_of(const hal::Claim& claim) const {
  return claim.peers.empty() ? claims_.peers : claim.peers;
}

bool Facts::is_in_harsher_venue(DeviceId peer, double time_s) const {
  const int site = device_named(peer).member().site_at(time_s);
  return site != device_.member().site_at(time_s) && !world::venue_within_limits(world_, site, time_s) &&
         std::ranges::find(claims_.peers, peer) != claims_.peers.end();
}

bool Facts::is_wrong(DeviceId peer, double time_s) const {
  return !world::sound(device_named(peer), time_s) || is_in_harsher_venue(peer, time_s);
}

bool Facts::has_one_source(const world::Device& device) const {
  const std::optional<int> first = device.latest_event(from_s_, world::moves_signal);
  return std::ranges::all_of(
      instants_s_, [&](double time_s) { return device.latest_event(time_s, world::moves_signal) == first; });
}

bool Facts::has_ride(const hal::Claim& claim) const {
  const double to_s = from_s_ + 1 - kInstantS;
  const auto rides = [&](DeviceId id) {
    const world::Device& device = device_named(id);
    const auto changes_speed = [&](int index) {
      const world::Event& event = world_.scenario().events[index];
      if (event.kind != EventKind::kCarry) return false;
      const double ramp_s = event.accel_m_s2 ? std::abs(event.speed_m_s) / *event.accel_m_s2 : 0;
      const auto is_recent = [&](double edge_s) {
        return edge_s < to_s && edge_s + ramp_s >= to_s - claim.premise.ride_s;
      };
      return is_recent(event.at_s) || is_recent(event.end_s());
    };
    constexpr double kRoundingMS = 1e-6;
    return std::ranges::any_of(device.member().events, changes_speed) ||
           (carried_m_s(device, to_s) - carried_m_s(device_, to_s)).norm() > kRoundingMS;
  };
  const auto is_carry = [](const world::Event& event) { return event.kind == EventKind::kCarry; };
  return std::ranges::any_of(world_.scenario().events, is_carry) &&
         (rides(0) || std::ranges::any_of(peers_of(claim), rides));
}

// A device can take its time from peers, so a step counts in any venue that its links can reach.
bool Facts::has_clock_step() const {
  const auto is_near = [&](DeviceId id) {
    const int site = world_.member(id).site;
    return site == device_.member().site || std::ranges::count(device_.site().nearby, site) > 0;
  };
  const std::vector<world::Event>& events = world_.scenario().events;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const world::Event& event = events[index];
    const bool steps =
        event.kind == EventKind::kClockJump || (event.kind == EventKind::kSampleGap && event.silent);
    if (steps && event.at_s < from_s_ + 1 && std::ranges::any_of(world_.population().drawn[index], is_near))
      return true;
  }
  return false;
}

bool Facts::has_storm() const {
  const world::IonosphereSettings& usual = world_.scenario().ionosphere;
  return usual.extra_m != 0 || usual.east_m_deg != 0 || usual.north_m_deg != 0 ||
         std::ranges::any_of(world_.scenario().events, [&](const world::Event& event) {
           return event.kind == EventKind::kStorm && event.at_s < from_s_ + 1;
         });
}

bool Facts::premise_holds(const hal::Claim& claim) const {
  return (claim.premise.own_signal == Premise::OwnSignal::kAny || has_one_source(device_)) &&
         premise_holds_through(claim, instants_s_);
}

bool Facts::premise_ever_holds(const hal::Claim& claim) const {
  return std::ranges::any_of(instants_s_, [&](const double& time_s) {
    return premise_holds_through(claim, {&time_s, 1});
  });
}

// The own signal is judged at the first of the instants.
bool Facts::premise_holds_through(const hal::Claim& claim, std::span<const double> instants_s) const {
  const Premise& premise = claim.premise;
  if (premise.own_signal != Premise::OwnSignal::kAny &&
      is_moved(device_, instants_s.front()) != (premise.own_signal == Premise::OwnSignal::kMoved))
    return false;
  if (premise.no_clock_step && has_clock_step()) return false;
  if (premise.no_storm && has_storm()) return false;
  if (premise.ride != Premise::Ride::kAny && has_ride(claim) != (premise.ride == Premise::Ride::kSome))
    return false;
  if (!premise.wrong_peers) return true;
  const auto is_ever_wrong = [&](DeviceId id) {
    return std::ranges::any_of(instants_s, [&](double time_s) { return is_wrong(id, time_s); });
  };
  return static_cast<std::size_t>(std::ranges::count_if(peers_of(claim), is_ever_wrong)) <=
         *premise.wrong_peers;
}

double Facts::time_of(const hal::Place& place) const {
  return from_s_ + std::clamp(place.at_s, -kMostAwayS, kMostAwayS);
}

std::optional<Vec3> Facts::error_of_offsets_m(const hal::Region& region) const {
  Vec3 sum_m = Vec3::Zero();
  double weights = 0;
  for (const hal::Place& place : region.places) {
    const world::Device& device = device_named(place.device);
    // The device's own ranges do not enter its own grid.
    const auto is_left_out = [&](double time_s) {
      return &device == &device_ ? is_moved(device, time_s) : is_wrong(place.device, time_s);
    };
    if (std::ranges::any_of(instants_s_, is_left_out)) continue;
    sum_m += place.weight * (device.ecef(time_of(place)) - device_.ecef(time_of(place)) - place.offset_m);
    weights += place.weight;
  }
  if (weights == 0) return std::nullopt;
  return enu_from_ecef_ * sum_m / weights;
}

std::optional<Vec3> Facts::error_m(const hal::Region& region) const {
  if (region.of_offsets) return error_of_offsets_m(region);
  // The places are summed about the device's own, so that the rounding of their weights is not multiplied by
  // the Earth's radius. The weights add up to a whole number.
  const Vec3 origin = device_.ecef(from_s_ + 1);
  Vec3 sum_m = Vec3::Zero();
  double weights = 0;
  for (const hal::Place& place : region.places) {
    const world::Device& device = device_named(place.device);
    if (place.of_signal && !has_one_source(device)) return std::nullopt;
    const double time_s = time_of(place);
    const Vec3 ecef =
        place.of_signal ? device.site().to_ecef(device.antenna(time_s).position) : device.ecef(time_s);
    sum_m += place.weight * (ecef - origin);
    weights += place.weight;
  }
  return enu_from_ecef_ * (sum_m + std::round(weights) * origin - region.ecef_m);
}

// Overlapping venues can each have their own reflections. The premise's allowance of wrong peers goes first
// to those who are wrong, and then to the groups whose absence leaves the fewest reflected satellites.
int Facts::reflected_satellites(const hal::Claim& claim, double time_s) const {
  const auto is_reflection = [&](const world::Event& event) {
    return event.kind == EventKind::kReflection && event.active(time_s);
  };
  if (std::ranges::none_of(world_.scenario().events, is_reflection)) return 0;
  const auto reflected_at = [&](DeviceId id) {
    return device_named(id).signal_conditions(time_s).reflected.ids();
  };
  auto spare = static_cast<int>(std::min(claim.premise.wrong_peers.value_or(0), peers_of(claim).size()));
  std::map<Satellites, int> groups;
  for (const DeviceId id : peers_of(claim)) {
    if (is_wrong(id, time_s)) {
      --spare;
    } else {
      ++groups[reflected_at(id)];
    }
  }
  gnss::SatelliteSet own;
  for (const gnss::SatelliteId satellite : reflected_at(0)) own.insert(satellite);
  return fewest_reflected(own, std::vector<Group>(groups.begin(), groups.end()), spare);
}

// A link's past is dear to look up, so all neighbours count as audible if the limit holds even then.
double Facts::hidden_neighbours(const hal::Limit& limit, double time_s) const {
  std::vector<DeviceId> hidden = world_.neighbours(device_.id(), time_s);
  const std::size_t neighbours = hidden.size();
  std::erase_if(hidden, [&](DeviceId id) {
    return hal::ring_distance(device_.id(), id) > limit.ring_distance ||
           std::ranges::count(limit.peers, id) > 0;
  });
  if (static_cast<double>(hidden.size()) > limit.most) {
    std::erase_if(hidden, [&](DeviceId id) {
      return !world::is_audible(world_, device_, world_.device(id), neighbours, limit.for_s, time_s);
    });
  }
  return static_cast<double>(hidden.size());
}

// A device also looks for satellites under the world's mask. No fix rests on those, since they have no
// signal.
double Facts::ionosphere_error_m(const hal::Limit& limit, double time_s) const {
  std::array<double, 2> delays_m{};
  for (std::size_t k = 0; k < delays_m.size(); ++k) {
    if (limit.satellites[k] >= gnss::kSatelliteIndices) throw InputError("a claim names no satellite");
    const auto id = gnss::SatelliteId::from_index(limit.satellites[k]);
    if (!device_.sky().visible(id, time_s)) return 0;
    delays_m[k] = device_.sky().path(id, time_s, device_.motion(time_s)).ionosphere_m;
  }
  return std::abs(delays_m[0] - delays_m[1] - limit.delay_m);
}

double Facts::value_at(const hal::Limit& limit, double time_s) const {
  const auto count = [](std::span<const DeviceId> ids, const auto& counts) {
    return static_cast<double>(std::ranges::count_if(ids, counts));
  };
  switch (limit.quantity) {
    case Quantity::kOwnSignalOffsetM:
      return (device_.antenna(time_s).position - device_.motion(time_s).position).norm();
    case Quantity::kWrongPeers:
      return count(peers_of(limit), [&](DeviceId id) { return is_wrong(id, time_s); });
    case Quantity::kWrongBeyondFifth: {
      const std::vector<DeviceId> neighbours = world_.neighbours(device_.id(), time_s);
      return count(neighbours, [&](DeviceId id) { return !world::sound(world_.device(id), time_s); }) -
             static_cast<double>(world::most_wrong(std::ssize(neighbours)));
    }
    case Quantity::kNeighbours:
      return static_cast<double>(world_.neighbours(device_.id(), time_s).size());
    case Quantity::kHiddenNeighbours:
      return hidden_neighbours(limit, time_s);
    case Quantity::kWitnesses:
      // Witnesses decide whether the envelope covers a moved signal, so there the claim must hold by its
      // count.
      return world::sound(device_, time_s) ? world::count_prompt_witnesses(world_, device_, time_s)
                                           : world::count_witnesses(world_, device_, time_s);
    case Quantity::kReflectedSatellites:
      return reflected_satellites(limit, time_s);
    case Quantity::kIonosphereErrorM:
      return ionosphere_error_m(limit, time_s);
    case Quantity::kTimeErrorS:  // a step at the very end of the window belongs to the next one
      return 1e-9 * std::abs(static_cast<double>(claims_.fix_instant) -
                             static_cast<double>(device_.oscillator().local_ns(from_s_ + 1 - kInstantS)));
  }
  return 0;
}

world::Interval Facts::value(const hal::Limit& limit) const {
  world::Interval range{hal::kNoLimit, -hal::kNoLimit};
  for (const double time_s : instants_s_) {
    const double value = value_at(limit, time_s);
    range = {std::min(range.low, value), std::max(range.high, value)};
    // One instant at which the limit holds settles it, and witnesses are dear to count.
    if (value >= limit.least && value <= limit.most) break;
  }
  return range;
}

}  // namespace canopy::check
