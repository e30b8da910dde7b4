#include "world/trajectory.h"

#include <algorithm>

#include "world/population.h"

namespace canopy::world {
namespace {

constexpr Interval kStairSpeedMS{0.5, 0.9};
constexpr double kStairRunM = 9;
constexpr double kMeanWalkS = 30;  // between one stop or change of mind and the next
constexpr double kMeanStopS = 6;
constexpr double kStopChance = 0.5;
constexpr double kTurnChance = 0.3;
constexpr double kStairChance = 0.15;
constexpr double kShortestLegS = 0.5;

// At most `limit_m` of the way from `from` to `to`.
Vec3 towards(const Vec3& from, const Vec3& to, double limit_m) {
  const double distance_m = (to - from).norm();
  return distance_m <= limit_m ? to : Vec3(from + (to - from) * (limit_m / distance_m));
}

}  // namespace

Vec3 random_point(Random& random, const Venue& venue, int floor) {
  const double distance_m = venue.radius_m * std::sqrt(random.uniform());
  const double angle = random.angle_rad();
  return {distance_m * std::cos(angle), distance_m * std::sin(angle), floor * kFloorM};
}

Trajectory::Trajectory(Key key, const Venue& venue, double from_s, double to_s) {
  Random random(key);
  const int floor = random.integer(0, venue.floors - 1);
  legs_.push_back({from_s, {random_point(random, venue, floor), Vec3::Zero()}});
  roam(random, venue, Vec3::Zero(), floor, to_s);
}

void Trajectory::follow(const Move& move, Key key, const Venue& venue, double to_s) {
  const Vec3 here = at(move.start_s).position;
  std::erase_if(legs_, [&](const Leg& leg) { return leg.from_s >= move.start_s; });
  legs_.push_back({move.start_s, {here, Vec3::Zero()}});
  move_to(move.goal, move.speed_m_s);
  Random random(key);
  roam(random, venue, move.centre, move.floor, to_s);
}

void Trajectory::roam(Random& random, const Venue& venue, const Vec3& centre, int floor, double to_s) {
  if (!random.chance(venue.walking)) return;

  Vec3 goal = centre + random_point(random, venue, floor);
  while (legs_.back().from_s <= to_s) {
    const double speed_m_s = random.next().uniform(kWalkingSpeedMS);
    move_to(towards(legs_.back().start.position, goal, speed_m_s * random.exponential(kMeanWalkS)),
            speed_m_s);
    const Vec3 here = legs_.back().start.position;
    if (random.chance(kStopChance)) stand(random.exponential(kMeanStopS));
    if (here == goal || random.chance(kTurnChance)) {
      goal = centre + random_point(random, venue, floor);
      goal.z() = here.z();
    }
    if (venue.floors > 1 && random.chance(kStairChance)) {
      const bool up = floor == 0 || (floor + 1 < venue.floors && random.chance(0.5));
      floor += up ? 1 : -1;
      Vec3 landing = towards(here, goal, kStairRunM);
      landing.z() = goal.z() = centre.z() + floor * kFloorM;
      move_to(landing, random.next().uniform(kStairSpeedMS));
    }
  }
}

void Trajectory::stand(double for_s) { legs_.push_back({legs_.back().from_s + for_s, legs_.back().start}); }

void Trajectory::move_to(const Vec3& place, double speed_m_s) {
  Leg& leg = legs_.back();
  const Vec3 step = place - leg.start.position;
  const double duration_s = std::max(step.norm() / speed_m_s, kShortestLegS);
  leg.start.velocity = step / duration_s;
  legs_.push_back({leg.from_s + duration_s, {place, Vec3::Zero()}});
}

Motion Trajectory::at(double time_s) const {
  const auto after = std::ranges::upper_bound(legs_, time_s, {}, &Leg::from_s);
  if (after == legs_.begin()) return {after->start.position, Vec3::Zero()};
  const Leg& leg = *(after - 1);
  return {leg.start.position + leg.start.velocity * (time_s - leg.from_s), leg.start.velocity};
}

}  // namespace canopy::world
