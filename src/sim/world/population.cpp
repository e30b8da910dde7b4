#include "world/population.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "world/draws.h"
#include "world/meetings.h"

namespace canopy::world {
namespace {

constexpr double kForever = std::numeric_limits<double>::infinity();
constexpr double kCrowdEntryS = 5;

Site place_site(const Scenario& scenario, const Venue& venue, int copy) {
  const int columns = static_cast<int>(std::ceil(std::sqrt(venue.copies)));
  const int rows = (venue.copies + columns - 1) / columns;
  const int row = copy / columns;
  const Vec3 enu(venue.east_m + (copy % columns - (columns - 1) / 2.0) * venue.spacing_m,
                 venue.north_m + (row - (rows - 1) / 2.0) * venue.spacing_m, 0);
  Site site;
  site.name = venue.copies == 1 ? venue.name : fmt::format("{}.{}", venue.name, copy);
  site.plan_m = enu.head<2>();
  site.centre = gnss::to_geodetic(gnss::to_ecef(scenario.origin) +
                                  gnss::enu_from_ecef(scenario.origin).transpose() * enu);
  site.centre.height_m = scenario.origin.height_m + venue.height_m;
  site.centre_ecef = gnss::to_ecef(site.centre);
  site.enu_from_ecef = gnss::enu_from_ecef(site.centre);
  return site;
}

// Each place in the venue is held by one device after another, each for an exponential time.
void add_residents(const Scenario& scenario, const Site& site, bool are_guests,
                   std::vector<Member>& members) {
  const Venue& venue = scenario.venues[site.venue];
  const Key key = Key(scenario.seed).with(are_guests ? "guests" : "residents").with(site.index);
  const int places =
      are_guests ? venue.guests : static_cast<int>(key.uniform({venue.devices.low, venue.devices.high + 1}));
  for (int place = 0; place < places; ++place) {
    Random random(key.with(place));
    for (double enter_s = 0; enter_s < scenario.duration_s; enter_s = members.back().leave_s) {
      const double leave_s =
          venue.churn_per_min > 0 ? enter_s + random.exponential(60 / venue.churn_per_min) : kForever;
      members.push_back({0, site.index, enter_s, leave_s, {}});
      members.back().guest = are_guests;
    }
  }
}

void add_crowds(const Scenario& scenario, const Site& site, std::vector<Member>& members) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (event.kind != EventKind::kCrowd || !event.applies_to(scenario.venues[site.venue])) continue;
    Random random(Key(scenario.seed).with("crowd").with(index).with(site.index));
    for (int k = 0; k < event.devices; ++k) {
      const double enter_s = event.at_s + random.uniform(0, kCrowdEntryS);
      if (enter_s >= scenario.duration_s) continue;
      members.push_back({0, site.index, enter_s, enter_s + event.for_s, {static_cast<std::uint16_t>(index)}});
    }
  }
}

void add_members(const Scenario& scenario, Site& site, std::vector<Member>& all) {
  site.first_member = all.size();
  for (const bool are_guests : {false, true}) add_residents(scenario, site, are_guests, all);
  add_crowds(scenario, site, all);
  site.end_member = all.size();
  const std::span<Member> members = std::span(all).subspan(site.first_member);
  // Guests come last, so that the receivers of a first venue are the same with and without them.
  std::ranges::stable_sort(members, {},
                           [](const Member& member) { return std::pair(member.guest, member.enter_s); });
  auto id = static_cast<DeviceId>(site.first_member + 1);
  for (Member& member : members) {
    member.id = id++;
    if (member.leave_s >= scenario.duration_s) member.leave_s = kForever;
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

int Member::site_at(double time_s) const {
  int found = site;
  for (const Move& move : moves) {
    if (move.arrival_s <= time_s) found = move.site;
  }
  return found;
}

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
  if (scenario.owners) {
    population.id_step = 0;
    for (std::size_t k = 0; k < population.members.size(); ++k)
      population.members[k].id = scenario.owners->ids.at(k);
  }
  for (Member& member : population.members) {
    member.used =
        !member.guest && Key(scenario.seed).with("used").with(member.id).chance(scenario.device.used);
    // One draw serves both, since a device that reaches the operator can also fetch a navigation file.
    const double online = Key(scenario.seed).with("online").with(member.id).uniform();
    member.has_ephemerides = online < scenario.device.ephemerides;
    member.gets_bulletins = online < scenario.bulletin.reach;
  }
  draw_events(scenario, population);
  find_meetings(scenario, population);
  population.groups = find_groups(population.sites);
  population.drawn.resize(scenario.events.size());
  for (const Member& member : population.members) {
    for (const int event : member.events) population.drawn[event].push_back(member.id);
  }
  return population;
}

int most_at_once(const Population& population, std::span<const DeviceId> devices) {
  std::vector<std::pair<double, int>> changes;
  for (const DeviceId id : devices) {
    changes.emplace_back(population.member(id).enter_s, 1);
    changes.emplace_back(population.member(id).leave_s, -1);
  }
  std::ranges::sort(changes);
  int present = 0;
  int most = 0;
  for (const auto& [time_s, change] : changes) most = std::max(most, present += change);
  return most;
}

}  // namespace canopy::world
