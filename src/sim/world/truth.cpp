#include "world/truth.h"

#include <algorithm>
#include <limits>

#include "world/envelope.h"

namespace canopy::world {
namespace {

constexpr double kDeadlineS = 1.25;

bool has_signal(const Device& device, double from_s) {
  for (double time_s = from_s; time_s < from_s + 1;) {
    const SignalConditions conditions = device.signal_conditions(time_s);
    if (!conditions.is_tunnel()) return true;
    time_s = conditions.until_s;
  }
  return false;
}

// At the device's true place, even while a repeater gives it another's signals.
std::vector<TrueSatellite> true_satellites(const Device& device, double from_s) {
  const Sky& sky = device.sky();
  const Motion first = device.motion(from_s);
  const Motion last = device.motion(from_s + 1);
  const SignalConditions conditions = device.signal_conditions(from_s + 0.5);
  std::vector<TrueSatellite> satellites;
  satellites.reserve(device.satellites().size());
  const auto add = [&](gnss::SatelliteId id, double cn0_dbhz) {
    const DirectPath early = sky.path(id, from_s, first);
    const DirectPath late = sky.path(id, from_s + 1, last);
    const double pseudorange_m = late.pseudorange_m;
    // Of the carrier, which a storm advances by as much as it delays the code. A calm day adds millihertz.
    const double change_m = pseudorange_m - early.pseudorange_m - 2 * (late.storm_m - early.storm_m);
    const int code_chips = gnss::signal_of(id).code_chips;
    const double periods = -pseudorange_m / (gnss::kChipM * code_chips);
    satellites.push_back(
        {id, (periods - std::floor(periods)) * code_chips, -change_m / gnss::kWavelengthM, cn0_dbhz});
  };
  for (const gnss::SatelliteId id : device.satellites()) {
    if (device.sees(id, from_s)) add(id, conditions.cn0_dbhz[id.index()]);
  }
  for (const gnss::SatelliteId id : device.blocked(from_s)) add(id, -std::numeric_limits<double>::infinity());
  return satellites;
}

double peer_power(const World& world, const Device& device, std::span<const DeviceId> neighbours,
                  double time_s) {
  const auto level_dbhz = [&](const Device& which) {
    const Interval cn0_dbhz = which.venue_at(time_s).cn0_dbhz;
    return (cn0_dbhz.low + cn0_dbhz.high) / 2 - which.sum_of(EventKind::kFade, &Event::db, time_s);
  };
  constexpr double kMostDb = 60;
  const double own_dbhz = level_dbhz(device);
  double power = 0;
  for (const DeviceId id : neighbours) {
    const Device& other = world.device(id);
    if (!other.runs_throughout(time_s, time_s) || !world.reaches(id, device.id(), time_s)) continue;
    power += std::pow(10, std::min(level_dbhz(other) - own_dbhz, kMostDb) / 10);
  }
  return power;
}

}  // namespace

SecondSpan truth_seconds(const World& world, DeviceId id) {
  const Member& member = world.member(id);
  const auto first = static_cast<std::int64_t>(std::ceil(member.enter_s));
  const auto end = static_cast<std::int64_t>(std::min(member.leave_s, world.scenario().duration_s));
  return {first, std::max(first, end)};
}

Truth truth_at(const World& world, DeviceId id, std::int64_t second, std::int64_t link_bytes) {
  const Device& device = world.device(id);
  const auto from_s = static_cast<double>(second);
  Truth truth;
  truth.epoch = world.first_epoch() + second;
  truth.venue = device.site_at(from_s + 0.5).name;
  truth.age_s = from_s - device.member().enter_s;
  truth.running = device.runs_throughout(from_s, from_s + kDeadlineS);
  truth.covered = covered(world, id, second);
  truth.signal = has_signal(device, from_s);
  truth.position = gnss::to_geodetic(device.ecef(from_s + 1));
  truth.satellites = true_satellites(device, from_s);
  truth.link_bytes = link_bytes;
  const std::vector<DeviceId> neighbours = world.neighbours(id, from_s);
  truth.cluster = 1 + static_cast<int>(neighbours.size());
  truth.peer_power = peer_power(world, device, neighbours, from_s + 1);
  return truth;
}

}  // namespace canopy::world
