#include "sweep/random_scenario.h"

#include <algorithm>

#include "gnss/time.h"
#include "sweep/daemon_inputs.h"
#include "sweep/random_anchors.h"
#include "sweep/random_events.h"
#include "sweep/random_heights.h"
#include "sweep/random_rooms.h"
#include "sweep/riders_day.h"
#include "world/envelope.h"

namespace canopy::sweep {
namespace {

using world::Interval;
using world::Scenario;
using world::Venue;

constexpr double kShortestS = 40;
constexpr int kFirstWeek = 1043;  // 2000
constexpr int kLastWeek = 3650;   // 2049

enum Shape { kHall, kGroups, kLine, kTower, kLattice, kHuddle, kInterchange };

void draw_place_and_time(Dice& dice, Scenario& scenario) {
  const double sine = dice.uniform(-1, 1);
  const double polar_deg = std::copysign(dice.uniform(70, 90), sine);
  scenario.origin.lat_deg = dice.chance(0.08) ? polar_deg : Dice::rounded(std::asin(sine) / kRadPerDeg);
  scenario.origin.lon_deg = dice.chance(0.03) ? 180 : dice.uniform(-180, 180);
  scenario.origin.height_m = dice.uniform(-100, dice.chance(0.2) ? 4000 : 300);
  if (dice.chance(0.3)) scenario.elevation_mask_deg = dice.uniform(3, 22);

  // Some runs cross the end of a week, and some the odd hour at which the ephemeris changes.
  const std::int64_t week_s = dice.integer(kFirstWeek, kLastWeek) * gnss::kSecondsPerWeek;
  const int lead_s = dice.integer(0, static_cast<int>(scenario.duration_s));
  const int odd_hour_s = 3600 + 7200 * dice.integer(0, 83);
  const int any_s = dice.integer(0, gnss::kSecondsPerWeek - 1);
  const std::array<int, 3> into_week_s{-lead_s, odd_hour_s - lead_s, any_s};
  const gnss::GpsTime start{week_s + into_week_s[dice.pick({1, 2, 17})], 0};
  scenario.start_unix_s = std::llround(gnss::unix_from_gps(start));
}

void draw_hardware(Dice& dice, const world::EnvelopeLimits& limits, Scenario& scenario) {
  if (dice.chance(0.35)) scenario.link.range_m = dice.scale(25, 400);
  if (dice.chance(0.15)) scenario.link.kbit_s = dice.scale(40, 1000);
  if (dice.chance(0.25)) scenario.link.loss = dice.uniform(0, 0.3);
  if (dice.chance(0.15)) scenario.link.duplicate = dice.uniform(0, 0.2);
  if (dice.chance(0.15)) scenario.link.delay_ms = {5, dice.scale(20, 700)};
  if (dice.chance(0.15)) scenario.clock = {{-10, 10}, {-5, 5}};
  if (dice.chance(0.1)) scenario.sample_rate_hz = std::array{2046000, 2600000, 4000000}[dice.integer(0, 2)];
  scenario.ranging.sigma_m = dice.up_to_limit(1, 0.1, limits.ranging_sigma_m);
  scenario.ranging.blocked_excess_m = dice.up_to_limit(4, 0, limits.blocked_excess_m);
  if (dice.chance(0.5)) scenario.ranging.blocked = dice.uniform(0, 1);
  if (dice.chance(0.15)) scenario.assist.position_m = dice.scale(30, 3000);
  if (dice.chance(0.15)) scenario.assist.time_ms = dice.scale(1, 2000);
  if (dice.chance(0.1)) scenario.assist.frequency_ppm = dice.scale(0.02, 0.3);
  scenario.ranging.timestamps = dice.chance(0.75);
  if (dice.chance(0.15)) scenario.ranging.range_m = dice.scale(20, 200);
  if (dice.chance(0.1)) scenario.ranging.distance_only = dice.uniform(0, 1);
  if (dice.chance(0.05)) scenario.ranging.foreign_timestamps = dice.uniform(0, 0.5);
  if (dice.chance(0.1)) scenario.clock.carrier_offset_hz = {-500, 500};
  scenario.link.multicast = dice.chance(0.25);
  if (dice.chance(scenario.link.multicast ? 0.7 : 0.05)) scenario.link.air_mbit_s = dice.scale(2, 54);
}

Interval draw_cn0(Dice& dice) {
  constexpr std::array<Interval, 5> kLowest{{{15, 15}, {9, 15}, {15, 30}, {30, 45}, {2, 9}}};
  const Interval lowest = kLowest[dice.pick({40, 20, 28, 8, 4})];
  const double low = dice.uniform(lowest.low, lowest.high);
  return {low, Dice::rounded(std::min(50.0, low + (dice.chance(0.7) ? 5 : dice.uniform(0, 20))))};
}

// Everything but the venue's place and shape.
Venue draw_conditions(Dice& dice, const world::EnvelopeLimits& limits) {
  Venue venue;
  venue.cn0_dbhz = draw_cn0(dice);
  venue.rician_k_db = dice.up_to_limit(3, 12, limits.least_rician_k_db);
  venue.echo_delay_m = dice.up_to_limit(15, 2, limits.echo_delay_m);
  venue.shared_excess_m = dice.up_to_limit(3, 0, limits.shared_excess_m);
  if (dice.chance(0.3)) {
    const int from_deg = dice.integer(0, 359);
    venue.sky_blocked_deg = {static_cast<double>(from_deg), std::fmod(from_deg + dice.integer(30, 190), 360)};
  }
  const std::array<double, 4> walking{0.6, 0, 1, dice.uniform(0, 1)};
  venue.walking = walking[dice.pick({3, 2, 1, 4})];
  venue.churn_per_min = dice.chance(0.7) ? 0.1 : dice.uniform(0, 1);
  return venue;
}

// A corridor or platform: small venues in a row, where ranges hardly tell a place from its mirror image.
std::vector<Venue> line_of(Dice& dice, Venue venue, int devices) {
  const int count = std::clamp(dice.integer(4, 12), 1, devices);
  const double step_m = dice.scale(10, 130);
  const double bearing = dice.uniform(0, kPi);
  venue.radius_m = dice.scale(1, 12);
  venue.floors = 1;
  venue.devices.low = venue.devices.high = std::round(static_cast<double>(devices) / count);
  std::vector<Venue> venues(count, venue);
  for (int k = 0; k < count; ++k) {
    venues[k].name = fmt::format("line{}", k);
    venues[k].east_m = std::round(k * step_m * std::sin(bearing));
    venues[k].north_m = std::round(k * step_m * std::cos(bearing));
  }
  return venues;
}

std::vector<Venue> draw_venues(Dice& dice, const world::EnvelopeLimits& limits, Shape shape, int devices) {
  Venue venue = draw_conditions(dice, limits);
  venue.devices.low = venue.devices.high = devices;
  venue.radius_m = dice.uniform(20, 200);
  venue.floors = dice.integer(1, 4);
  switch (shape) {
    case kHall:
      venue.name = "hall";
      break;
    case kInterchange:
      venue.name = "interchange";
      break;
    case kGroups:
      venue.name = "group";
      venue.devices = {1, 5};
      venue.copies = std::max(1, devices / 3);
      venue.radius_m = dice.scale(3, 140);
      break;
    case kLine:
      return line_of(dice, venue, devices);
    case kTower:
      venue.name = "tower";
      venue.radius_m = dice.scale(3, 40);
      venue.floors = dice.integer(8, 60);
      break;
    case kLattice:
      venue.name = "lattice";
      venue.copies = dice.integer(2, 9);
      venue.devices = {1, std::max(1.0, std::round(2.0 * devices / venue.copies) - 1)};
      venue.spacing_m = dice.uniform(100, 450);
      break;
    case kHuddle:
      venue.name = "huddle";
      venue.radius_m = dice.scale(1, 15);
      venue.floors = 1;
      break;
  }
  return {venue};
}

// Independent draws would reach all five limits together in one scenario of 400.
void go_to_corner(const world::EnvelopeLimits& limits, Scenario& scenario) {
  scenario.ranging.sigma_m = limits.ranging_sigma_m;
  scenario.ranging.blocked_excess_m = limits.blocked_excess_m;
  for (Venue& venue : scenario.venues) {
    venue.rician_k_db = limits.least_rician_k_db;
    venue.echo_delay_m = limits.echo_delay_m;
    venue.shared_excess_m = limits.shared_excess_m;
  }
}

constexpr double kGuestsShare = 0.12;
constexpr double kWifiShare = 0.1;

std::string signal_class(const Venue& venue) {
  constexpr std::array kEdgesDbhz{-20, 10, 15, 20, 30, 70};
  const double middle = (venue.cn0_dbhz.low + venue.cn0_dbhz.high) / 2;
  const auto* above = std::upper_bound(kEdgesDbhz.begin() + 1, kEdgesDbhz.end() - 1, middle);
  return fmt::format("signal {:02} to {} dB-Hz", std::max(0, above[-1]), above[0]);
}

}  // namespace

std::string systems_kind(gnss::SystemSet systems) { return fmt::format("systems: {}", systems.size()); }

std::vector<std::string> kinds_of(const Scenario& scenario) {
  const Venue& venue = scenario.venues.front();
  std::vector<std::string> kinds{"shape " + venue.name.substr(0, venue.name.find_first_of("0123456789")),
                                 signal_class(venue), systems_kind(scenario.systems)};
  if (venue.sky_blocked_deg.low != venue.sky_blocked_deg.high) kinds.emplace_back("with a blocked sky");
  if (has_rooms(scenario)) kinds.emplace_back(kRoomsKind);
  if (venue.walking == 0) kinds.emplace_back("with nobody walking");
  if (scenario.link.range_m < 100) kinds.emplace_back("with links under 100 m");
  if (!scenario.ranging.timestamps) kinds.emplace_back("with distances alone");
  if (scenario.ranging.errors == world::RangingErrorKind::kWifi)
    kinds.emplace_back("with Wi-Fi ranging errors");
  if (venue.guests > 0) kinds.emplace_back("with guests");
  if (venue.anchors > 0) kinds.emplace_back("with anchors");
  if (scenario.link.multicast) kinds.emplace_back("with multicast");
  if (!scenario.assist.follows) kinds.emplace_back(kDaemonKind);
  const world::EnvelopeLimits limits = world::envelope_limits(scenario.systems);
  if (venue.rician_k_db == limits.least_rician_k_db && venue.echo_delay_m == limits.echo_delay_m &&
      venue.shared_excess_m == limits.shared_excess_m) {
    kinds.emplace_back("with the worst echoes");
  }
  std::ranges::move(riders_day_kinds(scenario), std::back_inserter(kinds));
  return kinds;
}

Scenario random_scenario(std::uint64_t seed, int size, std::span<const world::EventKind> focus,
                         gnss::SystemSet systems) {
  Dice dice(world::Key(seed).with("sweep"));
  Scenario scenario;
  scenario.seed = seed;
  scenario.systems = systems;
  scenario.sample_rate_hz = world::usual_sample_rate_hz(scenario);
  const world::EnvelopeLimits limits = world::envelope_limits(systems);

  const auto shape = static_cast<Shape>(dice.pick({34, 15, 17, 10, 13, 8, 3}));
  const double usual_devices = shape == kInterchange ? dice.uniform(90, 200) : dice.uniform(8, 70);
  const double shrink = std::min(1.0, std::sqrt(static_cast<double>(size) / kDefaultSize));
  const int devices = std::max(1, static_cast<int>(usual_devices * shrink));
  // Small clusters run longer, but not so long that they alone make the totals.
  const double typical_devices = std::sqrt(devices * 42 * shrink);
  scenario.duration_s = std::clamp(std::round(size / typical_devices), kShortestS, 3600.0);

  scenario.venues = draw_venues(dice, limits, shape, devices);
  draw_place_and_time(dice, scenario);
  draw_hardware(dice, limits, scenario);
  if (dice.chance(0.12)) go_to_corner(limits, scenario);
  scenario.events = focus.empty() ? random_events(dice, scenario) : focused_events(dice, scenario, focus);
  if (dice.chance(0.5)) {
    if (dice.chance(kOtherLimitsShare)) use_daemon_limits(scenario);
  } else {
    draw_daemon_inputs(dice, scenario);
    if (focus.empty()) draw_outage(dice, scenario);
  }
  Dice riders_dice(world::Key(seed).with("rider's day"));
  if (riders_dice.chance(kRidersDayShare) || std::ranges::count(focus, world::EventKind::kTransfer) > 0)
    draw_riders_day(riders_dice, scenario);
  if (Dice cpu_dice(world::Key(seed).with("slow cpu"));
      !scenario.events.empty() && cpu_dice.chance(kSlowCpuShare))
    add_near_others(cpu_dice, world::EventKind::kSlowCpu, scenario);
  if (Dice storm_dice(world::Key(seed).with("storm"));
      !scenario.events.empty() && storm_dice.chance(kStormShare))
    add_near_others(storm_dice, world::EventKind::kStorm, scenario);
  if (Dice anchor_dice(world::Key(seed).with("anchors"));
      anchor_dice.chance(kAnchorsShare) || std::ranges::any_of(scenario.events, world::draws_anchors)) {
    place_anchors(anchor_dice, scenario);
    if (focus.empty()) add_anchor_faults(anchor_dice, scenario);
  }
  if (Dice guest_dice(world::Key(seed).with("guests")); guest_dice.chance(kGuestsShare)) {
    for (Venue& venue : scenario.venues)
      venue.guests = guest_dice.integer(1, 1 + static_cast<int>(venue.devices.high) / 2);
  }
  if (Dice rooms_dice(world::Key(seed).with("rooms")); focus.empty() && rooms_dice.chance(kRoomsShare))
    divide_into_rooms(rooms_dice, scenario);
  if (Dice lift_dice(world::Key(seed).with("lift")); focus.empty() && lift_dice.chance(kLiftShare))
    add_lift(lift_dice, scenario);
  if (Dice barometer_dice(world::Key(seed).with("barometers"));
      focus.empty() && barometer_dice.chance(kFewBarometersShare))
    remove_barometers(barometer_dice, scenario);
  scenario.device.accelerometer = world::Key(seed).with("accelerometer").chance(kAccelerometerShare);
  if (Dice hop_dice(world::Key(seed).with("hops")); scenario.device.accelerometer && focus.empty())
    draw_short_hops(hop_dice, scenario);
  if (world::Key(seed).with("wifi ranging").chance(kWifiShare))
    scenario.ranging.errors = world::RangingErrorKind::kWifi;
  return scenario;
}

}  // namespace canopy::sweep
