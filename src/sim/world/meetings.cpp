#include "world/meetings.h"

#include <Eigen/Geometry>
#include <map>
#include <numeric>
#include <set>

#include "world/rides.h"

namespace canopy::world {
namespace {

using Box = Eigen::AlignedBox3d;

// A meeting's ends are found to a second, or to this share of a longer run.
constexpr double kFinestShare = 1.0 / 256;
// The floors of two sites are not quite parallel.
constexpr double kTiltAllowanceM = 1;

double extent_m(const Venue& venue) { return std::hypot(venue.radius_m, (venue.floors - 1) * kFloorM); }

double longest_link_m(const Scenario& scenario) {
  double range_m = std::max(scenario.link.range_m, scenario.ranging.range_m.value_or(0));
  for (const Event& event : scenario.events) range_m = std::max(range_m, event.link.range_m.value_or(0));
  return range_m;
}

// Where a site's devices can be, on the axes of the scenario's origin: rides carry the site's centre along,
// and each device walks about that.
class Whereabouts {
 public:
  Whereabouts(const Scenario& scenario, const Population& population, const Site& site, const Mat3& axes)
      : centre_(axes * site.centre_ecef),
        from_site_(axes * site.enu_from_ecef.transpose()),
        walk_m_(extent_m(scenario.venues[site.venue])) {
    for (const Member& member : population.members_at(site.index)) {
      for (const Move& move : member.moves)
        walk_m_ = std::max(walk_m_, move.centre.norm() + extent_m(scenario.venues[move.venue]));
      std::vector<const Event*> rides;
      for (const int index : member.events) {
        if (scenario.events[index].kind == EventKind::kCarry) rides.push_back(&scenario.events[index]);
      }
      journeys_.insert(std::move(rides));
    }
    if (journeys_.empty()) journeys_.emplace();
  }

  double walk_m() const { return walk_m_ + kTiltAllowanceM; }

  // A ride never turns back, so its two ends bound it.
  Box centres(Interval time_s) const {
    Box all;
    for (const std::vector<const Event*>& rides : journeys_) {
      Box box(centre_);
      for (const Event* ride : rides) {
        const Vec3 first = from_site_ * carried(*ride, time_s.low).position;
        const Vec3 last = from_site_ * carried(*ride, time_s.high).position;
        box = Box(box.min() + first.cwiseMin(last), box.max() + first.cwiseMax(last));
      }
      all.extend(box);
    }
    return all;
  }

 private:
  Vec3 centre_;
  Mat3 from_site_;
  double walk_m_;
  std::set<std::vector<const Event*>> journeys_;
};

struct Pair {
  const Whereabouts& a;
  const Whereabouts& b;
  double link_m;
  double finest_s;

  // The first or the last time within `time_s` at which two of their devices may be in range.
  std::optional<double> edge_s(Interval time_s, bool last) const {
    const Box of_a = a.centres(time_s);
    const Box of_b = b.centres(time_s);
    if (of_a.exteriorDistance(of_b) > a.walk_m() + b.walk_m() + link_m) return {};
    if (time_s.high - time_s.low <= finest_s) return last ? time_s.high : time_s.low;
    const double middle_s = std::midpoint(time_s.low, time_s.high);
    Interval nearer{time_s.low, middle_s};
    Interval further{middle_s, time_s.high};
    if (last) std::swap(nearer, further);
    const std::optional<double> found_s = edge_s(nearer, last);
    return found_s ? found_s : edge_s(further, last);
  }
};

}  // namespace

// Sweeps from west to east, so that only sites in one strip are compared.
void find_meetings(const Scenario& scenario, Population& population) {
  // The last answers are made after the run's end.
  constexpr double kAfterS = 5;
  const Interval run_s{0, scenario.duration_s + kAfterS};
  const double link_m = longest_link_m(scenario);
  const double finest_s = std::max(1.0, run_s.high * kFinestShare);
  const Mat3 axes = gnss::enu_from_ecef(scenario.origin);
  std::vector<Whereabouts> places;
  std::vector<Box> reach;
  for (const Site& site : population.sites) {
    const Whereabouts& place = places.emplace_back(scenario, population, site, axes);
    const Box centres = place.centres(run_s);
    const Vec3 margin = Vec3::Constant(place.walk_m() + link_m / 2);
    reach.emplace_back(centres.min() - margin, centres.max() + margin);
  }
  std::vector<int> order(places.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](int site) { return reach[site].min().x(); });
  std::vector<std::map<int, Interval>> meetings(places.size());
  for (auto a = order.begin(); a != order.end(); ++a) {
    for (auto b = a; b != order.end() && reach[*b].min().x() <= reach[*a].max().x(); ++b) {
      if (!reach[*a].intersects(reach[*b])) continue;
      const Pair pair{places[*a], places[*b], link_m, finest_s};
      if (const std::optional<double> first_s = pair.edge_s(run_s, false))
        meetings[*a][*b] = meetings[*b][*a] = {*first_s, pair.edge_s(run_s, true).value_or(run_s.high)};
    }
  }
  for (Site& site : population.sites) {
    for (const auto& [other, time_s] : meetings[site.index]) {
      site.nearby.push_back(other);
      site.meetings.push_back(time_s);
    }
  }
}

}  // namespace canopy::world
