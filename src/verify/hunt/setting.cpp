#include "hunt/setting.h"

#include <fmt/format.h>

#include <algorithm>

#include "world/envelope.h"

namespace canopy::hunt {
namespace {

using world::Interval;
using world::Scenario;
using world::Venue;

void draw_sky(Genome& genome, Scenario& scenario) {
  constexpr std::int64_t kFirstUnixS = 1'262'304'000;  // 2010
  scenario.seed = genome.integer("people", 0, 999'999);
  scenario.start_unix_s = kFirstUnixS + genome.integer("start", 0, 900'000'000);
  scenario.origin.lat_deg = genome.uniform("latitude", -88, 88);
  if (genome.chance("has high mask", 0.1)) scenario.elevation_mask_deg = genome.uniform("mask", 7, 25);
}

void draw_link(Genome& genome, world::LinkSettings& link) {
  enum { kUsual, kThin, kStarved, kLossy, kSlow, kShort };
  switch (genome.pick("link", {60, 14, 10, 7, 5, 4})) {
    case kThin:
      link.kbit_s = genome.scale("thin link", 30, 100);
      break;
    case kStarved:
      link.kbit_s = genome.scale("starved link", 2, 30);
      break;
    case kLossy:
      link.loss = genome.uniform("loss", 0.3, 0.97);
      break;
    case kSlow:
      link.delay_ms = {50, genome.scale("delay", 400, 3000)};
      break;
    case kShort:
      link.range_m = genome.scale("link range", 40, 200);
      break;
    default:
      break;
  }
}

void draw_radios(Genome& genome, Scenario& scenario) {
  enum { kIdeal, kDistanceOnly, kSharedAir, kHandsets };
  const int radios = genome.pick("radios", {60, 15, 10, 15});
  scenario.ranging.timestamps = radios == kIdeal || radios == kSharedAir;
  if (radios == kIdeal && genome.chance("has mixed radios", 0.15)) {
    scenario.ranging.distance_only = genome.uniform("distance only", 0, 0.7);
    scenario.ranging.foreign_timestamps = genome.uniform("foreign timestamps", 0, 0.3);
  }
  if (radios == kSharedAir || radios == kHandsets) {
    scenario.link.multicast = genome.chance("multicast", 0.8);
    scenario.link.air_mbit_s = 6;
  }
  if (radios == kHandsets) {
    scenario.link.range_m = 100;
    scenario.ranging.range_m = genome.scale("ranging range", 20, 100);
  }
  draw_link(genome, scenario.link);
  const world::EnvelopeLimits limits = world::envelope_limits(scenario.systems);
  scenario.ranging.sigma_m = genome.up_to("ranging sigma", 0.2, limits.ranging_sigma_m);
  scenario.ranging.blocked_excess_m = genome.up_to("blocked excess", 0, limits.blocked_excess_m);
  scenario.ranging.blocked = genome.uniform("blocked", 0, 1);
  if (genome.chance("has wifi ranging", 0.1)) scenario.ranging.errors = world::RangingErrorKind::kWifi;
  if (genome.chance("has cheap clocks", 0.1)) scenario.clock = {{-20, 20}, {-10, 10}};
  if (genome.chance("has cheap tuners", 0.1)) scenario.clock.carrier_offset_hz = {-500, 500};
}

Interval levels_dbhz(double low) { return {low, low + 5}; }

// All that the hall and the room have in common.
Venue draw_building(Genome& genome, gnss::SystemSet systems) {
  const world::EnvelopeLimits limits = world::envelope_limits(systems);
  Venue venue;
  venue.rician_k_db = genome.up_to("rician", 8, limits.least_rician_k_db);
  venue.echo_delay_m = genome.up_to("echo delay", 5, limits.echo_delay_m);
  venue.shared_excess_m = genome.up_to("shared excess", 0, limits.shared_excess_m);
  if (genome.chance("has blocked sky", 0.15)) {
    const double from_deg = genome.integer("blocked from", 0, 359);
    venue.sky_blocked_deg = {from_deg, from_deg + genome.integer("blocked span", 40, 190)};
  }
  venue.walking = std::array{0.0, 0.6, 1.0}[genome.pick("walking", {4, 4, 2})];
  venue.churn_per_min = genome.chance("has churn", 0.15) ? genome.uniform("churn", 0.1, 2) : 0;
  return venue;
}

int draw_hall_devices(Genome& genome, Shape shape, bool small) {
  if (shape == Shape::kFew) return genome.integer("hall devices", 1, 9);
  if (small) return genome.integer("hall devices", 11, 17);
  return shape == Shape::kCrowd ? genome.integer("hall devices", 70, 170)
                                : static_cast<int>(genome.scale("hall devices", 11, 45));
}

// A platform: the hall and further small venues in a row, where ranges hardly tell a place from its mirror
// image.
std::vector<Venue> line_of(Genome& genome, Venue hall) {
  const int count = genome.integer("line venues", 3, 6);
  const double step_m = genome.scale("line step", 10, 60);
  hall.radius_m = genome.scale("hall radius", 1, 10);
  hall.devices.low = hall.devices.high = std::ceil(hall.devices.low / count);
  std::vector<Venue> venues(count, hall);
  for (int k = 1; k < count; ++k) {
    venues[k].name = fmt::format("{}{}", kHall, k);
    venues[k].east_m = (k % 2 == 0 ? 1 : -1) * step_m * std::ceil(k / 2.0);
  }
  return venues;
}

std::vector<Venue> draw_hall(Genome& genome, Shape shape, Venue hall, int devices) {
  hall.name = kHall;
  hall.devices.low = hall.devices.high = devices;
  // The level at which the hall can just fix falls with its size.
  const double least_dbhz = std::max(3.0, std::round(25 - 7 * std::log10(devices)));
  hall.cn0_dbhz = levels_dbhz(least_dbhz + genome.scale("hall level", 5, 28) - 4);
  hall.floors = shape == Shape::kTower ? genome.integer("floors", 6, 40) : genome.integer("floors", 1, 3);
  if (shape == Shape::kLine) return line_of(genome, hall);
  const bool narrow = shape == Shape::kHuddle || shape == Shape::kTower;
  hall.radius_m = narrow ? genome.scale("hall radius", 1, 20)
                         : genome.uniform("hall radius", 20, shape == Shape::kFarRoom ? 400 : 150);
  if (shape == Shape::kLattice) {
    hall.copies = genome.integer("copies", 2, 4);
    hall.devices.low = hall.devices.high = std::ceil(hall.devices.low / hall.copies);
    hall.radius_m = std::round(hall.radius_m / 3);
    hall.spacing_m = genome.uniform("spacing", 40, 280);
  }
  return {hall};
}

Venue draw_room(Genome& genome, Shape shape, Venue room, int hall_devices, double link_range_m) {
  // Deaf, weak, usual and strong. A single device must be strong to fix at all.
  constexpr std::array<Interval, 4> kLevelsDbhz{{{-10, 3}, {3, 14}, {14, 24}, {24, 42}}};
  const Interval levels =
      kLevelsDbhz[shape == Shape::kSingle ? kLevelsDbhz.size() - 1 : genome.pick("room class", {2, 2, 4, 3})];
  room.name = kRoom;
  room.cn0_dbhz = levels_dbhz(genome.uniform("room level", levels.low, levels.high));
  // The further a room is from the signal that places it, the more an error of geometry counts.
  if (shape == Shape::kFarRoom) room.cn0_dbhz = levels_dbhz(genome.uniform("room level", 0, 14));
  room.devices.low = room.devices.high =
      std::max(1.0, std::floor(genome.up_to("room share", 0, 1) * (hall_devices - 1) / 4));
  room.radius_m = genome.scale("room radius", 1, 60);
  room.floors = 1;
  if (genome.chance("has room below", 0.2)) room.height_m = genome.signed_scale("room height", 5, 60);
  const double distance_m =
      link_range_m * (shape == Shape::kFarRoom ? 0.88 : genome.uniform("room distance", 0, 0.6));
  const double bearing = genome.uniform("room bearing", 0, 2 * kPi);
  room.east_m = std::round(distance_m * std::cos(bearing));
  room.north_m = std::round(distance_m * std::sin(bearing));
  return room;
}

}  // namespace

Scenario draw_setting(Genome& genome, Shape shape, gnss::SystemSet systems, bool small) {
  Scenario scenario;
  scenario.systems = systems;
  scenario.sample_rate_hz = world::usual_sample_rate_hz(scenario);
  draw_sky(genome, scenario);
  draw_radios(genome, scenario);
  if (shape == Shape::kFarRoom) scenario.link.range_m = genome.scale("far range", 1000, 12000);
  const Venue building = draw_building(genome, systems);
  const int hall_devices = shape == Shape::kSingle ? 0 : draw_hall_devices(genome, shape, small);
  if (hall_devices > 0) scenario.venues = draw_hall(genome, shape, building, hall_devices);
  scenario.venues.push_back(draw_room(genome, shape, building, hall_devices, scenario.link.range_m));
  return scenario;
}

}  // namespace canopy::hunt
