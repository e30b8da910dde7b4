#include "realtime/placement.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>

#include "realtime/site_cost.h"

namespace canopy::realtime {
namespace {

// Sites that hear each other stay in one team, which saves partners, until it has this much of its share.
constexpr double kMostOfShare = 1.05;

struct Team {
  int first_machine = 0;
  int machines = 0;
  double cost = 0;
  std::array<double, Placement::kShifts> shift_costs{};
  std::vector<DeviceId> devices{};

  double load() const { return cost / machines; }
};

void sort_by_entry(const world::Population& population, std::vector<DeviceId>& devices) {
  std::ranges::stable_sort(devices, {}, [&](DeviceId id) { return population.member(id).enter_s; });
}

// A site lies on one team, so teams are fewer and larger if the costliest site is more than a team's share.
std::vector<Team> form_teams(int machines, double costliest_share) {
  const int wanted = (machines + Placement::kMaxTeam - 1) / Placement::kMaxTeam;
  const auto count = static_cast<int>(std::min<double>(wanted, kMostOfShare / costliest_share));
  std::vector<Team> teams(count);
  for (int k = 0; k < count; ++k) {
    teams[k].first_machine = k * machines / count;
    teams[k].machines = (k + 1) * machines / count - teams[k].first_machine;
  }
  return teams;
}

std::vector<int> costliest_groups_first(const world::Population& population, std::span<const double> costs) {
  std::vector<double> group_costs(population.groups.size());
  for (const world::Site& site : population.sites) group_costs[site.group] += costs[site.index];
  std::vector<int> order(group_costs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](int group) { return group_costs[group]; });
  return order;
}

}  // namespace

// Each group goes to the team with the least load, and to that team's emptiest shift. The small ones come
// last, and even out what the large ones left.
Placement::Placement(const world::Population& population, int machines, bool stagger)
    : population_(population), machines_(population.members.size()), shifts_(population.groups.size()) {
  const std::vector<double> costs = site_costs(population);
  const double total = std::reduce(costs.begin(), costs.end());
  std::vector<Team> teams = form_teams(machines, std::ranges::max(costs) / total);
  const auto least_loaded = [&] { return &*std::ranges::min_element(teams, {}, &Team::load); };
  for (const int group : costliest_groups_first(population, costs)) {
    Team* team = least_loaded();
    if (stagger) shifts_[group] = std::ranges::min_element(team->shift_costs) - team->shift_costs.begin();
    for (const int site : population.groups[group]) {
      if (team->cost + costs[site] > kMostOfShare * total * team->machines / machines) team = least_loaded();
      team->cost += costs[site];
      team->shift_costs[shifts_[group]] += costs[site];
      for (const world::Member& member : population.members_at(site)) team->devices.push_back(member.id);
    }
  }
  for (Team& team : teams) deal(std::move(team.devices), team.first_machine, team.machines);
}

// Each goes to the machine that has fewest of its shift just then, and of those to the one with fewest in
// all. Ties go round in turn.
void Placement::deal(std::vector<DeviceId> devices, int first_machine, int count) {
  sort_by_entry(population_, devices);
  std::vector<std::array<int, kShifts>> present(count);
  std::multimap<double, int*> departures;
  int last = count - 1;
  for (const DeviceId id : devices) {
    const world::Member& member = population_.member(id);
    for (; !departures.empty() && departures.begin()->first <= member.enter_s;
         departures.erase(departures.begin())) {
      --*departures.begin()->second;
    }
    const int shift = shift_of(id);
    const auto load = [&](const std::array<int, kShifts>& counts) {
      return std::pair(counts[shift], std::reduce(counts.begin(), counts.end()));
    };
    const auto least = load(std::ranges::min(present, {}, load));
    do {
      last = (last + 1) % count;
    } while (load(present[last]) != least);
    ++present[last][shift];
    departures.emplace(member.leave_s, &present[last][shift]);
    machines_[population_.index_of(id)] = first_machine + last;
  }
}

std::vector<DeviceId> Placement::devices_on(int machine) const {
  std::vector<DeviceId> devices;
  for (const world::Member& member : population_.members) {
    if (machine_of(member.id) == machine) devices.push_back(member.id);
  }
  sort_by_entry(population_, devices);
  return devices;
}

std::vector<int> Placement::partners_of(int machine) const {
  std::set<int> sites;
  for (const DeviceId id : devices_on(machine)) {
    const std::vector<int>& nearby = population_.sites[population_.member(id).site].nearby;
    sites.insert(nearby.begin(), nearby.end());
  }
  std::set<int> partners;
  for (const int site : sites) {
    for (const world::Member& member : population_.members_at(site)) partners.insert(machine_of(member.id));
  }
  partners.erase(machine);
  return {partners.begin(), partners.end()};
}

}  // namespace canopy::realtime
