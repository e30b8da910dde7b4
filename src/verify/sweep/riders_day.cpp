#include "sweep/riders_day.h"

#include <Eigen/Geometry>
#include <algorithm>

#include "world/envelope.h"

namespace canopy::sweep {
namespace {

using world::Event;
using world::EventKind;
using world::Scenario;
using world::Venue;

template <typename T>
T& any_of(Dice& dice, std::vector<T>& all) {
  return all[dice.integer(0, static_cast<int>(all.size()) - 1)];
}

// The venues turn with the rides, so that a ride which was aimed at a venue still meets it. Some rides then
// go their own way.
void draw_headings(Dice& dice, Scenario& scenario) {
  const double turn_deg = dice.integer(0, 359);
  for (Venue& venue : scenario.venues) {
    const Vec2 place = Eigen::Rotation2Dd(-turn_deg * kRadPerDeg) * Vec2(venue.east_m, venue.north_m);
    venue.east_m = std::round(place.x());
    venue.north_m = std::round(place.y());
  }
  const bool are_parallel = dice.chance(0.6);
  for (Event& event : scenario.events) {
    if (event.kind == EventKind::kCarry)
      event.heading_deg =
          event.heading_deg.value_or(world::kEastDeg) + (are_parallel ? turn_deg : dice.integer(0, 359));
  }
}

// A neighbour of the venue that a walker can reach within a run: beside it, or above or below.
Venue draw_wing(Dice& dice, const Scenario& scenario, Venue venue) {
  const world::EnvelopeLimits limits = world::envelope_limits(scenario.systems);
  venue.name = "wing";
  const double away_m = dice.uniform(0, std::min(venue.radius_m, 60.0));
  const double bearing = dice.uniform(0, 2 * kPi);
  venue.east_m += std::round(away_m * std::cos(bearing));
  venue.north_m += std::round(away_m * std::sin(bearing));
  if (dice.chance(0.3)) venue.height_m += dice.signed_scale(3, 15);
  venue.radius_m = dice.uniform(0.2 * venue.radius_m, venue.radius_m);
  venue.floors = 1;
  venue.devices.low = venue.devices.high = dice.integer(0, 3);
  const double low_dbhz = std::clamp(venue.cn0_dbhz.low + dice.integer(-15, 25), -10.0, 45.0);
  venue.cn0_dbhz = {low_dbhz, low_dbhz + 5};
  venue.rician_k_db = dice.up_to_limit(3, 12, limits.least_rician_k_db);
  venue.echo_delay_m = dice.up_to_limit(15, 2, limits.echo_delay_m);
  venue.shared_excess_m = dice.up_to_limit(3, 0, limits.shared_excess_m);
  const double from_deg = dice.integer(0, 359);
  venue.sky_blocked_deg = {from_deg, from_deg + (dice.chance(0.4) ? dice.integer(30, 190) : 0)};
  return venue;
}

void draw_transfer(Dice& dice, Scenario& scenario) {
  if (std::ssize(scenario.events) == world::kMaxEvents) return;
  Event transfer;
  transfer.kind = EventKind::kTransfer;
  transfer.at_s = dice.uniform(0, 0.6 * scenario.duration_s);
  transfer.for_s = dice.scale(2, 50);
  transfer.share = dice.chance(0.25) ? 1 : dice.uniform(0.05, 0.9);
  const Venue from = any_of(dice, scenario.venues);
  transfer.venue = from.name;
  transfer.to = any_of(dice, scenario.venues).name;
  if (transfer.to == from.name)
    transfer.to = scenario.venues.emplace_back(draw_wing(dice, scenario, from)).name;
  const auto is_later = [&](const Event& event) { return event.at_s > transfer.at_s; };
  scenario.events.insert(std::ranges::find_if(scenario.events, is_later), transfer);
}

// Several faults fall on the same few devices. A fault that makes its devices unsound has a share that the
// envelope covers, so it may lead a group but does not follow one.
void draw_group(Dice& dice, Scenario& scenario) {
  if (scenario.events.empty()) return;
  Event& first = any_of(dice, scenario.events);
  first.group = "party";
  for (Event& event : scenario.events) {
    if (event.at_s > first.at_s && event.kind != EventKind::kCrowd && !world::corrupts(event) &&
        dice.chance(0.5))
      event.group = first.group;
  }
}

}  // namespace

void draw_riders_day(Dice& dice, Scenario& scenario) {
  if (dice.chance(0.4)) scenario.device.used = dice.chance(0.4) ? 1 : dice.uniform(0.1, 0.9);
  if (dice.chance(0.3)) scenario.ranging.partners = dice.integer(2, 12);
  if (dice.chance(0.7)) draw_headings(dice, scenario);
  if (dice.chance(0.6)) draw_transfer(dice, scenario);
  if (dice.chance(0.5)) draw_group(dice, scenario);
}

void draw_short_hops(Dice& dice, world::Scenario& scenario) {
  constexpr int kMostHops = 8;
  if (std::ranges::count(scenario.events, world::EventKind::kCarry, &world::Event::kind) > 0 ||
      std::ssize(scenario.events) + kMostHops > world::kMaxEvents || !dice.chance(0.3))
    return;
  world::Event hop;
  hop.kind = world::EventKind::kCarry;
  hop.group = "hops";
  hop.share = dice.uniform(0.05, 0.6);
  hop.at_s = dice.uniform(0.4, 0.8) * scenario.duration_s;
  hop.for_s = dice.uniform(0.02, 0.09);
  hop.speed_m_s = dice.signed_scale(30, 100);
  for (int left = dice.integer(2, kMostHops); left > 0; --left, hop.at_s += 0.1)
    scenario.events.push_back(hop);
}

std::vector<std::string> riders_day_kinds(const Scenario& scenario) {
  std::vector<std::string> kinds;
  if (scenario.device.used > 0) kinds.emplace_back("with used devices");
  if (scenario.ranging.partners) kinds.emplace_back("with few ranging partners");
  if (std::ranges::count(scenario.events, EventKind::kTransfer, &Event::kind) > 0)
    kinds.emplace_back("with a transfer");
  return kinds;
}

}  // namespace canopy::sweep
