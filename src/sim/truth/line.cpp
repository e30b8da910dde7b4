#include "truth/line.h"

#include "world/envelope.h"
#include "world/truth.h"

namespace canopy::truth {
namespace {

// From the device's places, so it holds whatever moves the device.
records::VelocityRange velocity_range(const world::Device& device, std::int64_t second,
                                      const gnss::Geodetic& place) {
  constexpr int kSteps = 10;
  const Mat3 to_enu = gnss::enu_from_ecef(place);
  records::VelocityRange range{Vec3::Constant(INFINITY), Vec3::Constant(-INFINITY)};
  Vec3 from = device.ecef(static_cast<double>(second));
  for (int step = 1; step <= kSteps; ++step) {
    const Vec3 to = device.ecef(static_cast<double>(second) + 1.0 * step / kSteps);
    const Vec3 velocity_m_s = to_enu * (to - from) * kSteps;
    range.extend({velocity_m_s, velocity_m_s});
    from = to;
  }
  return range;
}

void add_floor(const world::World& world, const world::Device& device, std::int64_t second,
               records::TruthLine& line) {
  const world::Scenario& scenario = world.scenario();
  const auto end_s = static_cast<double>(second + 1);
  const double above_m = line.place.height_m - device.site_at(end_s).centre.height_m;
  line.floor = std::to_string(
      std::clamp<long>(std::lround(above_m / world::kFloorM), 0, device.venue_at(end_s).floors - 1));
  // A bulletin that is signed at the end of the window is in time for its fix.
  if (second < scenario.bulletin.issued_s(end_s) + scenario.bulletin.life_s)
    line.signed_floors = std::ranges::max(scenario.venues, {}, &world::Venue::floors).floors;
}

}  // namespace

records::TruthLine line_at(const world::World& world, bool twin_rule, DeviceId id, std::int64_t second,
                           std::int64_t link_bytes) {
  world::Truth truth = world::truth_at(world, id, second, link_bytes);
  records::TruthLine line{
      .device = id,
      .epoch = truth.epoch,
      .venue = std::move(truth.venue),
      .age_s = truth.age_s,
      .running = truth.running,
      .covered = twin_rule ? world::covered_by_twin_rule(world, id, second) : truth.covered,
      .signal = truth.signal,
      .place = {truth.position.lat_deg, truth.position.lon_deg, truth.position.height_m},
      .satellites = {},
      .link_bytes = static_cast<double>(link_bytes),
      .cluster = truth.cluster,
      .peer_power = truth.peer_power};
  line.guest = world.member(id).guest;
  line.velocity = velocity_range(world.device(id), second, truth.position);
  if (line.covered) line.uncovering_peers = world::uncovering_peers(world, id, second);
  if (twin_rule && !line.uncovering_peers.empty() && world::covered_by_first_version(world, id, second))
    line.uncovering_peers.clear();
  if (world.scenario().bulletin.reach > 0) add_floor(world, world.device(id), second, line);
  const auto place_at = [&](std::int64_t time_s) {
    const gnss::Geodetic place = gnss::to_geodetic(world.device(id).ecef(static_cast<double>(time_s)));
    return records::Place{place.lat_deg, place.lon_deg, place.height_m};
  };
  const world::SecondSpan span = world::truth_seconds(world, id);
  if (second == span.first) line.before = place_at(second);
  if (second + 1 == span.end) line.after = place_at(second + 2);
  for (const world::TrueSatellite& satellite : truth.satellites) {
    line.satellites.push_back({.prn = satellite.id.prn,
                               .code_phase_chips = satellite.code_phase_chips,
                               .doppler_hz = satellite.doppler_hz,
                               .cn0_dbhz = satellite.cn0_dbhz,
                               .system = satellite.id.system});
  }
  return line;
}

}  // namespace canopy::truth
