#include "world/ionosphere.h"

#include <algorithm>
#include <set>

#include "gnss/atmosphere.h"

namespace canopy::world {

Ionosphere::Ionosphere(const Scenario& scenario)
    : courses_{course_of(scenario, scenario.ionosphere.extra_m, &IonosphereChange::extra_m),
               course_of(scenario, scenario.ionosphere.east_m_deg, &IonosphereChange::east_m_deg),
               course_of(scenario, scenario.ionosphere.north_m_deg, &IonosphereChange::north_m_deg)} {}

// Of the storms that set a value, the latest to begin gives its goal. Each move starts where the last one has
// got to, so overlapping storms are no faster than one.
Ionosphere::Course Ionosphere::course_of(const Scenario& scenario, double calm,
                                         std::optional<double> IonosphereChange::*key) {
  std::vector<const Event*> storms;
  std::set<double> edges_s;
  for (const Event& event : scenario.events) {
    if (event.kind != EventKind::kStorm || !(event.ionosphere.*key)) continue;
    storms.push_back(&event);
    edges_s.insert({event.at_s, event.end_s()});
  }
  std::ranges::stable_sort(storms, {}, &Event::at_s);
  const auto goal_of = [&](const Event* storm) {
    return storm != nullptr ? *(storm->ionosphere.*key) : calm;
  };

  Course course{calm};
  const Event* last = nullptr;
  for (const double edge_s : edges_s) {
    const Event* next = nullptr;
    for (const Event* storm : storms) next = storm->active(edge_s) ? storm : next;
    if (next == last) continue;
    const Event& cause = last == nullptr || (next != nullptr && next->at_s == edge_s) ? *next : *last;
    const double from = course.at(edge_s);
    const double to = goal_of(next);
    // A storm that ends before its peak falls as fast as it rose, and so for less time.
    const double whole = std::max(std::abs(goal_of(&cause) - to), std::abs(from - to));
    const double for_s = whole > 0 ? cause.rise_s * std::abs(from - to) / whole : 0;
    course.moves.push_back({edge_s, for_s, from, to, cause.rise_s});
    last = next;
  }
  return course;
}

double Ionosphere::Course::at(double time_s) const {
  const auto later = std::ranges::upper_bound(moves, time_s, {}, &Move::at_s);
  if (later == moves.begin()) return first;
  const Move& move = later[-1];
  const double since_s = time_s - move.at_s;
  return since_s < move.for_s ? std::lerp(move.from, move.to, since_s / move.for_s) : move.to;
}

Vec3 Ionosphere::at(double time_s) const {
  return {courses_[0].at(time_s), courses_[1].at(time_s), courses_[2].at(time_s)};
}

double Ionosphere::extra_delay_m(const Vec3& direction_enu, double time_s) const {
  const auto [offset_deg, obliquity] = gnss::pierce_point(direction_enu);
  const Vec3 now = at(time_s);
  return obliquity * (now[0] + offset_deg.dot(Vec2(now[1], now[2])));
}

bool Ionosphere::moves_faster_than(double rise_s, Interval span_s) const {
  return std::ranges::any_of(courses_, [&](const Course& course) {
    return std::ranges::any_of(course.moves, [&](const Move& move) {
      return move.rise_s < rise_s && move.from != move.to && move.at_s <= span_s.high &&
             move.at_s + move.for_s >= span_s.low;
    });
  });
}

}  // namespace canopy::world
