#include "realtime/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

namespace canopy::realtime {
namespace {

double first_devices(const world::Population& population, int site) {
  const auto count = std::ranges::count(population.members_at(site), 0.0, &world::Member::enter_s);
  return std::max(1.0, static_cast<double>(count));
}

void sort_by_entry(const world::Population& population, std::vector<DeviceId>& devices) {
  std::ranges::stable_sort(devices, {}, [&](DeviceId id) { return population.member(id).enter_s; });
}

// A device in a large venue costs more, and a venue's copies follow one another. Steps of the golden ratio
// spread any such run of groups evenly over the teams.
std::vector<int> spread_order(std::size_t groups) {
  std::vector<int> order(groups);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [](int group) { return std::fmod(group * std::numbers::phi, 1.0); });
  return order;
}

}  // namespace

Placement::Placement(const world::Population& population, int machines)
    : population_(population), machines_(population.members.size()) {
  const int teams = std::clamp<int>(std::ssize(population.sites), 1, (machines + kMaxTeam - 1) / kMaxTeam);
  const auto first_machine = [&](int team) { return team * machines / teams; };
  double total = 0;
  for (const world::Site& site : population.sites) total += first_devices(population, site.index);

  std::vector<std::vector<DeviceId>> devices(teams);
  double before = 0;
  int team = 0;
  for (const int group : spread_order(population.groups.size())) {
    for (const int site : population.groups[group]) {
      const double size = first_devices(population, site);
      while (team + 1 < teams && (before + size / 2) / total * machines >= first_machine(team + 1)) ++team;
      for (const world::Member& member : population.members_at(site)) devices[team].push_back(member.id);
      before += size;
    }
  }
  for (team = 0; team < teams; ++team) {
    deal(std::move(devices[team]), first_machine(team), first_machine(team + 1) - first_machine(team));
  }
}

// Each goes to the machine that has fewest just then, and ties go round in turn.
void Placement::deal(std::vector<DeviceId> devices, int first_machine, int count) {
  sort_by_entry(population_, devices);
  std::vector<int> load(count);
  std::multimap<double, int> departures;
  int last = count - 1;
  for (const DeviceId id : devices) {
    const world::Member& member = population_.member(id);
    for (; !departures.empty() && departures.begin()->first <= member.enter_s;
         departures.erase(departures.begin())) {
      --load[departures.begin()->second];
    }
    const int least = std::ranges::min(load);
    do {
      last = (last + 1) % count;
    } while (load[last] != least);
    ++load[last];
    departures.emplace(member.leave_s, last);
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
