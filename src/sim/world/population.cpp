#include "world/population.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <numeric>

namespace canopy::world {
namespace {

constexpr double kForever = std::numeric_limits<double>::infinity();
constexpr double kCrowdEntryS = 5;

bool applies(const Event& event, const Venue& venue) {
  return event.venue.empty() || event.venue == venue.name;
}

Site place_site(const Scenario& scenario, const Venue& venue, int copy) {
  const int columns = static_cast<int>(std::ceil(std::sqrt(venue.copies)));
  const int rows = (venue.copies + columns - 1) / columns;
  const int row = copy / columns;
  const Vec3 enu(venue.east_m + (copy % columns - (columns - 1) / 2.0) * venue.spacing_m,
                 venue.north_m + (row - (rows - 1) / 2.0) * venue.spacing_m, 0);
  Site site;
  site.name = venue.copies == 1 ? venue.name : fmt::format("{}.{}", venue.name, copy);
  site.centre = gnss::to_geodetic(gnss::to_ecef(scenario.origin) +
                                  gnss::enu_from_ecef(scenario.origin).transpose() * enu);
  site.centre.height_m = scenario.origin.height_m + venue.height_m;
  site.centre_ecef = gnss::to_ecef(site.centre);
  site.enu_from_ecef = gnss::enu_from_ecef(site.centre);
  return site;
}

// Each place in the venue is held by one device after another, each for an exponential time.
void add_residents(const Scenario& scenario, const Site& site, std::vector<Member>& members) {
  const Venue& venue = scenario.venues[site.venue];
  const Key key = Key(scenario.seed).with("residents").with(site.index);
  const auto places = static_cast<int>(key.uniform({venue.devices.low, venue.devices.high + 1}));
  for (int place = 0; place < places; ++place) {
    Random random(key.with(place));
    for (double enter_s = 0; enter_s < scenario.duration_s; enter_s = members.back().leave_s) {
      const double leave_s =
          venue.churn_per_min > 0 ? enter_s + random.exponential(60 / venue.churn_per_min) : kForever;
      members.push_back({0, site.index, enter_s, leave_s, {}});
    }
  }
}

void add_crowds(const Scenario& scenario, const Site& site, std::vector<Member>& members) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (event.kind != EventKind::kCrowd || !applies(event, scenario.venues[site.venue])) continue;
    Random random(Key(scenario.seed).with("crowd").with(index).with(site.index));
    for (int k = 0; k < event.devices; ++k) {
      const double enter_s = event.at_s + random.uniform(0, kCrowdEntryS);
      if (enter_s >= scenario.duration_s) continue;
      members.push_back({0, site.index, enter_s, enter_s + event.for_s, {static_cast<std::uint16_t>(index)}});
    }
  }
}

bool draws_newcomers(EventKind kind) {
  return kind != EventKind::kKill && kind != EventKind::kPause && kind != EventKind::kClockJump;
}

void draw_event(const Scenario& scenario, std::uint16_t index, std::span<Member> members) {
  const Event& event = scenario.events[index];
  const Key key = Key(scenario.seed).with("event").with(index);
  std::vector<std::pair<double, Member*>> present;
  for (Member& member : members) {
    const double lot = key.with(member.id).uniform();
    if (member.present(event.at_s)) {
      present.emplace_back(lot, &member);
    } else if (event.active(member.enter_s) && draws_newcomers(event.kind) && lot < event.share) {
      member.events.push_back(index);
    }
  }
  std::ranges::sort(present);
  const auto count = std::max<std::size_t>(1, std::lround(event.share * static_cast<double>(present.size())));
  present.resize(std::min(count, present.size()));
  for (const auto& [lot, member] : present) member->events.push_back(index);
}

void add_members(const Scenario& scenario, Site& site, std::vector<Member>& all) {
  site.first_member = all.size();
  add_residents(scenario, site, all);
  add_crowds(scenario, site, all);
  site.end_member = all.size();
  const std::span<Member> members = std::span(all).subspan(site.first_member);
  std::ranges::stable_sort(members, {}, &Member::enter_s);
  auto id = static_cast<DeviceId>(site.first_member + 1);
  for (Member& member : members) {
    member.id = id++;
    if (member.leave_s >= scenario.duration_s) member.leave_s = kForever;
  }
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (event.kind != EventKind::kCrowd && event.at_s < scenario.duration_s &&
        applies(event, scenario.venues[site.venue])) {
      draw_event(scenario, static_cast<std::uint16_t>(index), members);
    }
  }
  for (Member& member : members) {
    std::ranges::sort(member.events, {},
                      [&](int index) { return std::pair(scenario.events[index].at_s, index); });
  }
}

// Each id is drawn from its own stretch of all ids, so they keep their order.
void spread_ids(const Scenario& scenario, Population& population) {
  const Key key = Key(scenario.seed).with("ids");
  const auto step =
      static_cast<DeviceId>(std::numeric_limits<DeviceId>::max() / (population.members.size() + 1));
  population.id_step = step;
  for (Member& member : population.members)
    member.id = member.id * step - static_cast<DeviceId>(key.with(member.id).bits() % step);
}

// How far from its site's centre a device of this venue can ever be, plus half the longest link.
double reach_m(const Scenario& scenario, const Venue& venue) {
  double range_m = std::max(scenario.link.range_m, scenario.ranging.range_m.value_or(0));
  double carried_m = 0;
  for (const Event& event : scenario.events) {
    range_m = std::max(range_m, event.link.range_m.value_or(0));
    if (event.kind == EventKind::kCarry && applies(event, venue)) {
      carried_m += std::abs(event.speed_m_s) * std::min(event.for_s, scenario.duration_s);
    }
  }
  const double tilt_allowance_m = 1;  // the floors of two sites are not quite parallel
  return std::hypot(venue.radius_m, (venue.floors - 1) * kFloorM) + carried_m + range_m / 2 +
         tilt_allowance_m;
}

// Sweeps from west to east, so that only sites in one strip are compared.
void find_nearby(const Scenario& scenario, std::vector<Site>& sites) {
  std::vector<double> reach;
  reach.reserve(scenario.venues.size());
  for (const Venue& venue : scenario.venues) reach.push_back(reach_m(scenario, venue));
  const Vec3 east = gnss::enu_from_ecef(scenario.origin).row(0);
  const auto west_edge_m = [&](int site) {
    return east.dot(sites[site].centre_ecef) - reach[sites[site].venue];
  };
  std::vector<int> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, west_edge_m);
  for (std::size_t i = 0; i < order.size(); ++i) {
    Site& a = sites[order[i]];
    a.nearby.push_back(a.index);
    const double east_edge_m = west_edge_m(a.index) + 2 * reach[a.venue];
    for (std::size_t j = i + 1; j < order.size() && west_edge_m(order[j]) <= east_edge_m; ++j) {
      Site& b = sites[order[j]];
      if ((a.centre_ecef - b.centre_ecef).norm() > reach[a.venue] + reach[b.venue]) continue;
      a.nearby.push_back(b.index);
      b.nearby.push_back(a.index);
    }
  }
  for (Site& site : sites) std::ranges::sort(site.nearby);
}

std::vector<std::vector<int>> find_groups(std::vector<Site>& sites) {
  std::vector<std::vector<int>> groups;
  std::vector<bool> placed(sites.size());
  for (const Site& first : sites) {
    if (placed[first.index]) continue;
    std::vector<int> group{first.index};
    placed[first.index] = true;
    for (std::size_t k = 0; k < group.size(); ++k) {
      sites[group[k]].group = static_cast<int>(groups.size());
      for (const int other : sites[group[k]].nearby) {
        if (!placed[other]) group.push_back(other);
        placed[other] = true;
      }
    }
    std::ranges::sort(group);
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace

Population populate(const Scenario& scenario) {
  Population population;
  for (std::size_t venue = 0; venue < scenario.venues.size(); ++venue) {
    for (int copy = 0; copy < scenario.venues[venue].copies; ++copy) {
      Site site = place_site(scenario, scenario.venues[venue], copy);
      site.index = static_cast<int>(population.sites.size());
      site.venue = static_cast<int>(venue);
      add_members(scenario, site, population.members);
      population.sites.push_back(std::move(site));
    }
  }
  if (scenario.sparse_ids) spread_ids(scenario, population);
  find_nearby(scenario, population.sites);
  population.groups = find_groups(population.sites);
  population.drawn.resize(scenario.events.size());
  for (const Member& member : population.members) {
    for (const int event : member.events) population.drawn[event].push_back(member.id);
  }
  return population;
}

}  // namespace canopy::world
