#include "world/earlier_day.h"

#include <set>

namespace canopy::world {
namespace {

constexpr Interval kHoursBefore{10, 30};
// On both sides of what `bad_assist` allows for.
constexpr Interval kAwayM{2000, 30000};

Venue train(Random& random) {
  const double away_m = kAwayM.low * std::pow(kAwayM.high / kAwayM.low, random.uniform());
  const double angle = random.angle_rad();
  Venue venue;
  venue.east_m = away_m * std::cos(angle);
  venue.north_m = away_m * std::sin(angle);
  venue.radius_m = 35;
  venue.floors = 1;
  venue.devices.low = venue.devices.high = kEarlierCrowd;
  venue.cn0_dbhz = {24, 29};  // a short day, with fixes before its tunnel and after
  venue.walking = 0.1;
  venue.churn_per_min = 0;
  return venue;
}

std::vector<Event> tunnel(Random& random) {
  Event ride;
  ride.kind = EventKind::kCarry;
  ride.at_s = 14;
  ride.for_s = 8;
  ride.speed_m_s = 10;
  ride.accel_m_s2 = 1.2;
  ride.heading_deg = random.uniform(0, 360);
  Event fade;
  fade.kind = EventKind::kFade;
  fade.at_s = 18;
  fade.for_s = 10;
  fade.db = 99;
  return {ride, fade};
}

}  // namespace

// The orbits are the built-in ones, since a navigation file covers only its own day.
Scenario earlier_day(const World& world, std::span<const DeviceId> used) {
  const Scenario& today = world.scenario();
  Random random(world.key("earlier day").with(used.front()));
  std::set<DeviceId> ids(used.begin(), used.end());
  while (ids.size() < kEarlierCrowd) {
    const auto stranger = static_cast<DeviceId>(1 + random.next().bits() % 1'000'000'000);
    if (!world.has_device(stranger)) ids.insert(stranger);
  }
  Scenario day;
  day.seed = random.next().bits();
  day.owners = {today.seed, {ids.begin(), ids.end()}};
  day.duration_s = 36;
  day.start_unix_s = today.start_unix_s - std::llround(3600 * random.next().uniform(kHoursBefore));
  day.origin = world.population().sites[world.member(used.front()).site].centre;
  day.systems = today.systems;
  day.sample_rate_hz = today.sample_rate_hz;
  day.clock = today.clock;
  day.venues = {train(random)};
  day.events = tunnel(random);
  return day;
}

}  // namespace canopy::world
