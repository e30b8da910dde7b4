#include "world/transfer.h"

#include <algorithm>
#include <limits>

#include "world/rides.h"

namespace canopy::world {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kClimbMS = 0.44;  // as on the quickest stairs within a venue

Key walk_key(const Scenario& scenario, const Member& member) {
  return Key(scenario.seed).with("device").with(member.id).with("trajectory");
}

// Whether the ride takes the whole venue along, as a train's does. Only a group's first event has a share.
bool moves_venue(const Scenario& scenario, const Event& carry, const Venue& venue) {
  const Event* first = &carry;
  for (const Event& other : scenario.events) {
    if (!carry.group.empty() && other.group == carry.group &&
        std::pair(other.at_s, &other) < std::pair(first->at_s, first))
      first = &other;
  }
  return first->share == 1 && first->kind != EventKind::kCrowd &&
         (first->venue.empty() || first->venue == venue.name);
}

const Site& nearest_copy(const Scenario& scenario, std::span<const Site> sites, const std::string& venue,
                         const Vec3& ecef) {
  return *std::ranges::min_element(sites, {}, [&](const Site& site) {
    return scenario.venues[site.venue].name == venue ? (site.centre_ecef - ecef).norm() : kNever;
  });
}

// The share of the straight way at which it is inside the venue's rim, and within half a floor of its floors.
// Both ends are relative to the venue's centre, and `to` is in the venue.
double share_at_entry(const Venue& venue, const Vec3& from, const Vec3& to) {
  const Vec3 way = to - from;
  double share = 0;
  if (const double outside = from.head<2>().squaredNorm() - square(venue.radius_m); outside > 0) {
    const double along = -from.head<2>().dot(way.head<2>());
    share =
        outside / (along + std::sqrt(std::max(0.0, square(along) - way.head<2>().squaredNorm() * outside)));
  }
  const double nearest_m = std::clamp(from.z(), -kFloorM / 2, (venue.floors - 0.5) * kFloorM);
  return nearest_m == from.z() ? share : std::max(share, (nearest_m - from.z()) / way.z());
}

}  // namespace

Trajectory walk_of(const Scenario& scenario, std::span<const Site> sites, const Member& member, double to_s) {
  const Key key = walk_key(scenario, member);
  Trajectory walk(key, scenario.venues[sites[member.site].venue], member.enter_s, to_s);
  for (std::size_t k = 0; k < member.moves.size(); ++k)
    walk.follow(member.moves[k], key.with("after move").with(k), scenario.venues[member.moves[k].venue],
                to_s);
  return walk;
}

void add_move(const Scenario& scenario, std::span<const Site> sites, int transfer, Member& member) {
  const Event& event = scenario.events[transfer];
  const Venue& venue = *std::ranges::find(scenario.venues, event.to, &Venue::name);
  Move move;
  move.start_s =
      std::max({event.at_s, member.enter_s, member.moves.empty() ? 0 : member.moves.back().start_s});

  // Nobody steps on or off a moving vehicle, so the walk waits for the rides that move only one of the two.
  Vec3 own_m = Vec3::Zero();
  Vec3 venues_m = Vec3::Zero();
  for (int index = 0; index < std::ssize(scenario.events); ++index) {
    const Event& ride = scenario.events[index];
    if (ride.kind != EventKind::kCarry || std::pair(ride.at_s, index) > std::pair(event.at_s, transfer))
      continue;
    const bool is_aboard = std::ranges::count(member.events, index) > 0;
    if (is_aboard == moves_venue(scenario, ride, venue)) continue;
    const double stopped_s = ride.end_s() + ramp_s(ride);
    move.start_s = std::max(move.start_s, stopped_s);
    (is_aboard ? own_m : venues_m) += carried(ride, stopped_s).position;
  }
  if (move.start_s >= std::min(member.leave_s, scenario.duration_s)) return;

  const Site& home = sites[member.site];
  const Vec3 here = walk_of(scenario, sites, member, move.start_s).at(move.start_s).position;
  const Site& site = nearest_copy(scenario, sites, event.to, home.to_ecef(here + own_m - venues_m));
  Random random(walk_key(scenario, member).with("move").with(transfer));
  move.site = site.index;
  move.venue = site.venue;
  move.centre = home.centre_of(site) + venues_m - own_m;
  move.floor = random.integer(0, venue.floors - 1);
  move.goal = move.centre + random_point(random, venue, move.floor);

  // It takes the event's time, if a walker can.
  const Vec3 way = move.goal - here;
  const double walk_s =
      std::max(std::clamp(event.for_s, way.norm() / kWalkingSpeedMS.high, way.norm() / kWalkingSpeedMS.low),
               std::abs(way.z()) / kClimbMS);
  move.speed_m_s = walk_s > 0 ? way.norm() / walk_s : kWalkingSpeedMS.low;
  move.arrival_s = move.start_s + walk_s * share_at_entry(venue, here - move.centre, move.goal - move.centre);
  if (!member.moves.empty() && member.moves.back().arrival_s > move.start_s)
    member.moves.back().arrival_s = kNever;
  member.moves.push_back(move);
}

}  // namespace canopy::world
