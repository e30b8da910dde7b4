#include "realtime/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "realtime/districts.h"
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
  void add(const world::Population& population, int site, double site_cost, int shift) {
    cost += site_cost;
    shift_costs[shift] += site_cost;
    for (const world::Member& member : population.members_at(site)) devices.push_back(member.id);
  }
};

void sort_by_entry(const world::Population& population, std::vector<DeviceId>& devices) {
  std::ranges::stable_sort(devices, {}, [&](DeviceId id) { return population.member(id).enter_s; });
}

std::vector<double> costs_of_groups(const world::Population& population, std::span<const double> costs) {
  std::vector<double> group_costs(population.groups.size());
  for (const world::Site& site : population.sites) group_costs[site.group] += costs[site.index];
  return group_costs;
}

// Teams for the groups that are too large for one, with their sites. They have the first machines.
std::vector<Team> teams_of_large_groups(const world::Population& population, std::span<const double> costs,
                                        const std::vector<int>& sites, int machines) {
  if (sites.empty()) return {};
  double cost = 0;
  for (const int site : sites) cost += costs[site];
  const auto due = static_cast<int>(std::lround(machines * cost / std::reduce(costs.begin(), costs.end())));
  std::vector<Team> teams;
  int first_machine = 0;
  for (const District& district :
       divide(population, costs, {sites, machines - due < District::kLeastMachines ? machines : due})) {
    Team& team = teams.emplace_back(Team{first_machine, district.machines});
    for (const int site : district.sites) team.add(population, site, costs[site], 0);
    first_machine += district.machines;
  }
  return teams;
}

// Shares out the machines that are in no team yet.
void add_empty_teams(int machines, std::vector<Team>& teams) {
  const int first = teams.empty() ? 0 : teams.back().first_machine + teams.back().machines;
  const int left = machines - first;
  const int count = (left + Placement::kMaxTeam - 1) / Placement::kMaxTeam;
  for (int k = 0; k < count; ++k)
    teams.push_back({first + k * left / count, (k + 1) * left / count - k * left / count});
}

}  // namespace

// Each group that a team can hold goes to the team with the least load, and to that team's emptiest shift.
// The small ones come last, and even out what the large ones left.
Placement::Placement(const world::Population& population, int machines, bool stagger)
    : population_(population), machines_(population.members.size()), shifts_(population.groups.size()) {
  const std::vector<double> costs = site_costs(population);
  const double most_load = kMostOfShare * std::reduce(costs.begin(), costs.end()) / machines;
  const std::vector<double> group_costs = costs_of_groups(population, costs);
  const double mean_team = machines / std::ceil(static_cast<double>(machines) / kMaxTeam);
  std::vector<int> small_groups;
  std::vector<int> sites_of_large;
  for (int group = 0; group < std::ssize(group_costs); ++group) {
    if (group_costs[group] > most_load * mean_team) {
      std::ranges::copy(population.groups[group], std::back_inserter(sites_of_large));
    } else {
      small_groups.push_back(group);
    }
  }
  std::vector<Team> teams = teams_of_large_groups(population, costs, sites_of_large, machines);
  add_empty_teams(machines, teams);
  std::ranges::stable_sort(small_groups, std::greater(), [&](int group) { return group_costs[group]; });
  const auto least_loaded = [&] { return &*std::ranges::min_element(teams, {}, &Team::load); };
  for (const int group : small_groups) {
    Team* team = least_loaded();
    if (stagger) shifts_[group] = std::ranges::min_element(team->shift_costs) - team->shift_costs.begin();
    for (const int site : population.groups[group]) {
      if (team->cost + costs[site] > most_load * team->machines) team = least_loaded();
      team->add(population, site, costs[site], shifts_[group]);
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

std::set<int> Placement::sites_near(int machine) const {
  std::set<int> sites;
  for (const DeviceId id : devices_on(machine)) {
    const std::vector<int>& nearby = population_.sites[population_.member(id).site].nearby;
    sites.insert(nearby.begin(), nearby.end());
  }
  return sites;
}

std::vector<int> Placement::partners_of(int machine) const {
  std::set<int> partners;
  for (const int site : sites_near(machine)) {
    for (const world::Member& member : population_.members_at(site)) partners.insert(machine_of(member.id));
  }
  partners.erase(machine);
  return {partners.begin(), partners.end()};
}

}  // namespace canopy::realtime
